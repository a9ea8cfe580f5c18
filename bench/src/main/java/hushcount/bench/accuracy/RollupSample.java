package hushcount.bench.accuracy;

import hushcount.generator.Discography;
import hushcount.generator.ListenerDay;
import hushcount.generator.Model;
import hushcount.generator.Release;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.privacy.WatchList;
import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.PlayHistory;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Puts a sample of a generated day's listeners through the product's caps for the rollups by artist, label and album, and the watch list. */
final class RollupSample {
    /** The question's album comes out at 05:00, and its saves are read at noon. */
    static final int MINUTES_OF_SAVES = 7 * 60;

    /** Shorter releases are no albums. */
    private static final int LEAST_ALBUM_TRACKS = 8;

    private static final int LISTENERS_IN_TASK = 50;

    /** Some events, before and after the caps. */
    record Events(LongAdder listeners, LongAdder raw, LongAdder counted) {
        Events() {
            this(new LongAdder(), new LongAdder(), new LongAdder());
        }

        static Events sumOf(Stream<Events> all) {
            Events sum = new Events();
            all.forEach(part -> {
                sum.listeners.add(part.listeners.sum());
                sum.raw.add(part.raw.sum());
                sum.counted.add(part.counted.sum());
            });
            return sum;
        }

        void add(boolean isCounted) {
            raw.increment();
            counted.add(isCounted ? 1 : 0);
        }

        double kept() {
            return counted.doubleValue() / raw.doubleValue();
        }
    }

    final Map<Integer, Events> byArtist = new ConcurrentHashMap<>();
    final Map<Integer, Events> byLabel = new ConcurrentHashMap<>();

    /** Of the day's new albums.  */
    final Events albumSaves = new Events();

    /** By the minutes since the release: first plays of the day's new albums' tracks. */
    final List<Events> firstPlays =
            Stream.generate(Events::new).limit(WatchList.MINUTES).toList();

    final int artists;
    final int labels;
    final int albums;
    final int watched;

    private final Model model;
    private final Discography discography;
    private final Calibration calibration;
    private final Map<Integer, Release> releases;

    RollupSample(Model model, int day, Calibration calibration, int[] listeners) {
        this.model = model.onDay(day);
        this.calibration = calibration;
        discography = model.discography().orElseThrow();
        releases = discography.releases(day).stream().collect(Collectors.toMap(Release::album, release -> release));
        artists = rollupWith("artist");
        labels = rollupWith("label");
        albums = rollupWith("album");
        watched = rollupWith(WatchList.FIELD);
        IntStream.range(0, Math.ceilDiv(listeners.length, LISTENERS_IN_TASK))
                .parallel()
                .forEach(task -> {
                    Listener listener = new Listener();
                    Arrays.stream(listeners, task * LISTENERS_IN_TASK, listeners.length)
                            .limit(LISTENERS_IN_TASK)
                            .forEach(listener::play);
                });
    }

    private int rollupWith(String field) {
        List<KeySpec> keys = calibration.parameters().keys();
        return IntStream.range(0, keys.size())
                .filter(index -> keys.get(index).standsAlone()
                        && keys.get(index).fields().contains(field))
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("the settings need an hourly or daily rollup by " + field));
    }

    /** One listener at a time. */
    private final class Listener {
        private final ListenerDay day = new ListenerDay(model);
        private final Admission admission = new Admission(calibration);
        private final Map<Long, PlayHistory> histories = new HashMap<>();
        private final Map<Long, Integer> asked = new HashMap<>();

        void play(int listener) {
            Arrays.fill(admission.capStates, 0);
            histories.clear();
            asked.clear();
            IntStream.range(0, day.load(listener)).forEach(this::judge);
        }

        private void judge(int event) {
            int track = day.track(event);
            addTo(byArtist, artists, discography.artistOf(track), event);
            if (discography.guestOf(track) != Discography.NO_GUEST) {
                addTo(byArtist, artists, discography.guestOf(track), event);
            }
            addTo(byLabel, labels, discography.labelOf(track), event);
            boolean countsForAlbum = passes(albums, event) && counts(albums, discography.albumOf(track), event);
            Release release = releases.get(discography.albumOf(track));
            if (release != null) {
                judgeNew(release, track, event, countsForAlbum);
            }
        }

        private void judgeNew(Release release, int track, int event, boolean countsForAlbum) {
            int minutesOut = day.minuteOfDay(event) - release.minute();
            boolean isAlbum = release.tracks() >= LEAST_ALBUM_TRACKS;
            if (minutesOut < WatchList.MINUTES && asked.merge(keyOf(watched, track), 1, Integer::sum) == 1) {
                (isAlbum ? firstPlays.get(minutesOut) : new Events()).add(counts(watched, track, event));
            }
            if (isAlbum && minutesOut < MINUTES_OF_SAVES && passes(albums, event)) {
                albumSaves.add(countsForAlbum);
            }
        }

        private void addTo(Map<Integer, Events> byKey, int keyIndex, int key, int event) {
            if (passes(keyIndex, event)) {
                Events events = byKey.computeIfAbsent(key, _ -> new Events());
                int plays = asked.merge(keyOf(keyIndex, key), 1, Integer::sum);
                events.listeners.add(plays == 1 ? 1 : 0);
                events.add(counts(keyIndex, key, event));
            }
        }

        private boolean passes(int keyIndex, int event) {
            return calibration
                    .parameters()
                    .keys()
                    .get(keyIndex)
                    .rule()
                    .allows("type", day.type(event).text());
        }

        private boolean counts(int keyIndex, int key, int event) {
            int minute = day.minuteOfDay(event);
            PlayHistory history = histories.computeIfAbsent(keyOf(keyIndex, key), _ -> new PlayHistory());
            admission.setPlays(keyIndex, history, minute, 0);
            boolean counts = admission.countOn(1 << keyIndex, minute, 0) != 0;
            if (counts) {
                history.add(minute);
            }
            return counts;
        }

        private static long keyOf(int keyIndex, int key) {
            return (long) key * Parameters.MAX_KEYS + keyIndex;
        }
    }
}
