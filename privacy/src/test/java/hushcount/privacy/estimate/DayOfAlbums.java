package hushcount.privacy.estimate;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.privacy.Activity;
import hushcount.privacy.Additions;
import hushcount.privacy.Calibration;
import hushcount.privacy.Fixtures;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Tallies;
import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.PlayHistory;
import hushcount.privacy.estimate.SimulatedDay.Reading;
import hushcount.privacy.estimate.filter.Estimators;
import hushcount.privacy.noise.Publisher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * A release day as the first rollup sees it, through the real caps, tallies and noise. Listeners play single tracks of many artists.
 * Some also play a new album of 8 to 20 tracks, once or twice. The first keys are those albums' artists, and the others follow by size.
 */
final class DayOfAlbums {
    static final int RELEASES = 20;

    private static final int ROLLUP = 1;
    private static final int ARTISTS = 1000;
    private static final int LISTENERS = 100_000;
    private static final int MOST_SINGLES = 50;
    private static final double SHARE_OF_FANS = 0.1;
    private static final int TRACK_MINUTES = 3;

    private final long[][] raw = new long[ARTISTS][MINUTES];
    private final long[][] counted = new long[ARTISTS][MINUTES];
    private final Additions additions = new Additions(ROLLUP);
    private final SplittableRandom random;
    private final Calibration calibration;
    private final Publisher publisher;
    private final Estimator estimator;

    private record Play(int minute, int artist) {}

    DayOfAlbums(Parameters parameters, int seed) {
        this(Calibration.of(parameters), seed);
    }

    DayOfAlbums(Calibration calibration, int seed) {
        random = new SplittableRandom(seed);
        this.calibration = calibration;
        Parameters parameters = calibration.parameters();
        publisher = Fixtures.publisher(calibration);
        Admission admission = new Admission(calibration);
        int[] tracks = random.ints(RELEASES, 8, 21).toArray();
        for (int listener = 0; listener < LISTENERS; listener++) {
            judge(admission, playsOfListener(tracks));
        }
        long[][] tallies = published(Tallies.keys(parameters, ROLLUP, List.of()), additions.tallies);
        long[][] activity = published(Activity.keys(), additions.activity);
        List<Integer> levels = HeavyListening.levels(parameters);
        estimator = Estimators.ofEveryone(
                calibration,
                0,
                ROLLUP,
                (tier, at) -> tallies[tier][at],
                (place, at) -> activity[levels.get(place)][at]);
    }

    private List<Play> playsOfListener(int[] tracks) {
        List<Play> plays = new ArrayList<>();
        for (int left = random.nextInt(MOST_SINGLES); left >= 0; left--) {
            int rank = (int) ((ARTISTS - RELEASES) * Belief.square(random.nextDouble()));
            plays.add(new Play(random.nextInt(MINUTES), RELEASES + rank));
        }
        int release = random.nextInt(RELEASES);
        int passes = random.nextDouble() < SHARE_OF_FANS ? 1 + Math.min(1, random.nextInt(release + 1)) : 0;
        for (int pass = 0; pass < passes; pass++) {
            int start = random.nextInt(MINUTES - TRACK_MINUTES * tracks[release]);
            IntStream.range(0, tracks[release])
                    .forEach(track -> plays.add(new Play(start + TRACK_MINUTES * track, release)));
        }
        plays.sort(Comparator.comparingInt(Play::minute));
        return plays;
    }

    private void judge(Admission admission, List<Play> plays) {
        Arrays.fill(admission.capStates, 0);
        long listener = random.nextLong();
        PlayHistory unplayed = new PlayHistory();
        Map<Integer, PlayHistory> byArtist = new HashMap<>();
        for (Play play : plays) {
            PlayHistory earlier = byArtist.computeIfAbsent(play.artist, _ -> new PlayHistory());
            admission.setPlays(0, unplayed, play.minute, 0);
            admission.setPlays(ROLLUP, earlier, play.minute, 0);
            raw[play.artist][play.minute]++;
            if (additions.offer(admission, play.minute, random.nextLong(), listener) >> ROLLUP != 0) {
                counted[play.artist][play.minute]++;
                earlier.add(play.minute);
            }
        }
    }

    private long[][] published(List<byte[]> keys, long[][] byMinute) {
        return IntStream.range(0, keys.size())
                .mapToObj(key -> Fixtures.published(publisher, keys.get(key), SimulatedDay.running(byMinute[key], 1)))
                .toArray(long[][]::new);
    }

    List<Reading> totals(int minute) {
        return read((events, counts) ->
                new Reading(events[minute], estimator.total(minute, waypoints(minute, counts), counts[minute])));
    }

    List<Reading> changes(int since, int minute) {
        return read((events, counts) -> new Reading(
                events[minute] - events[since],
                estimator.change(since, minute, counts[since], waypoints(minute, counts), counts[minute])));
    }

    private Waypoints waypoints(int minute, long[] counts) {
        return Waypoints.of(Estimators.waypointMinutes(calibration.versions(), minute), at -> counts[at]);
    }

    private List<Reading> read(BiFunction<long[], long[], Reading> ofEventsAndCounts) {
        List<byte[]> keys = IntStream.range(0, ARTISTS)
                .mapToObj(artist -> KeyCodec.encode(ROLLUP, List.of("a" + artist)))
                .toList();
        long[][] counts = published(keys, counted);
        return IntStream.range(0, ARTISTS)
                .mapToObj(artist -> ofEventsAndCounts.apply(SimulatedDay.running(raw[artist], 1), counts[artist]))
                .toList();
    }
}
