package hushcount.server.read;

import hushcount.privacy.Estimator;
import hushcount.privacy.Estimator.Trend;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Tallies;
import hushcount.server.cluster.Refusal;
import hushcount.server.config.Minutes;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.counter.query.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A look-up within one day. On a day with estimates it also fetches the anchor minutes and the tallies. */
final class DayLookUp {
    private static final int OF_ALL = 0;

    private final Release release;
    private final List<byte[]> keys;
    private final boolean estimates;
    private final int[] minutes;
    /** For each of the minutes, its position among those asked of the keys, and its anchor's or -1. */
    private final int[] positions;

    private final int[] anchorPositions;
    /** For each key, its group's number. Group n has tallies 2n and 2n + 1. */
    private final int[] groups;

    private final Fetch ofKeys;
    private final Fetch ofTallies;

    private record Fetch(int keys, List<Integer> minutes, CompletableFuture<List<KeyCounts>> found) {
        static final Fetch NOTHING = new Fetch(0, List.of(), CompletableFuture.completedFuture(List.of()));

        /** Negative for a minute that was not asked for. */
        int position(int minute) {
            return Math.max(-1, Collections.binarySearch(minutes, minute));
        }
    }

    DayLookUp(CounterReader counters, Release release, List<byte[]> keys, int[] minutes) {
        this(counters, release, keys, minutes, true);
    }

    /** Fetches only the tallies, for {@link Answer#estimate(int, Row)}. */
    static DayLookUp ofRows(CounterReader counters, Release release, List<Row> rows) {
        return new DayLookUp(
                counters, release, rows.stream().map(Row::key).toList(), new int[] {release.minute()}, false);
    }

    private DayLookUp(CounterReader counters, Release release, List<byte[]> keys, int[] minutes, boolean withCounts) {
        this.release = release;
        this.keys = keys;
        this.minutes = minutes;
        estimates = release.parameters().estimation().enabled();
        List<byte[]> tallies = new ArrayList<>();
        groups = estimates ? addTallies(tallies) : new int[0];
        int[] keyMinutes = with(minutes, DayLookUp::anchor);
        int[] tallyMinutes = with(keyMinutes, DayLookUp::earlierAnchor);
        if ((long) tallies.size() * tallyMinutes.length + (long) keys.size() * keyMinutes.length
                > CounterReader.MOST_VALUES) {
            throw new Refusal(
                    413, "The keys fall into too many groups for one request's estimates. Ask for fewer keys.");
        }
        ofKeys = withCounts ? fetch(counters, keys, keyMinutes) : Fetch.NOTHING;
        ofTallies = estimates ? fetch(counters, tallies, tallyMinutes) : Fetch.NOTHING;
        positions = Arrays.stream(minutes).map(ofKeys::position).toArray();
        anchorPositions = Arrays.stream(minutes)
                .map(minute -> ofKeys.position(anchor(minute)))
                .toArray();
    }

    int keysAsked() {
        return ofKeys.keys + ofTallies.keys;
    }

    long valuesAsked() {
        return (long) ofKeys.keys * ofKeys.minutes.size() + (long) ofTallies.keys * ofTallies.minutes.size();
    }

    Answer await() {
        return new Answer(Waiting.awaitCounters(ofKeys.found), Waiting.awaitCounters(ofTallies.found));
    }

    private Fetch fetch(CounterReader counters, List<byte[]> asked, int[] at) {
        return new Fetch(
                asked.size(),
                Arrays.stream(at).boxed().toList(),
                counters.lookUp(release.topology(), release.day(), asked, at));
    }

    /** Adds, on a day with estimates, an anchor for each of the request's minutes. */
    private int[] with(int[] some, IntUnaryOperator anchorOf) {
        int firstMinute = release.view().schedule().firstMinute();
        return IntStream.concat(
                        Arrays.stream(some),
                        Arrays.stream(minutes).map(anchorOf).filter(anchor -> estimates && anchor >= firstMinute))
                .sorted()
                .distinct()
                .toArray();
    }

    private static int anchor(int minute) {
        return minute - Minutes.ofDay(minute) + Estimator.anchor(Minutes.ofDay(minute));
    }

    private static int earlierAnchor(int minute) {
        return minute - Minutes.ofDay(minute) + Estimator.earlierAnchor(Minutes.ofDay(minute));
    }

    private int[] addTallies(List<byte[]> tallies) {
        Parameters parameters = release.parameters();
        Map<List<String>, Integer> numbers = new LinkedHashMap<>(Map.of(List.of(), OF_ALL));
        int[] byKey = keys.stream()
                .mapToInt(key -> numbers.computeIfAbsent(Tallies.groupOf(parameters, key), _ -> numbers.size()))
                .toArray();
        numbers.keySet().forEach(group -> tallies.addAll(Tallies.keys(group)));
        return byKey;
    }

    /** Keys and minutes are given by their positions in the request. */
    final class Answer {
        private final List<KeyCounts> counts;
        private final List<KeyCounts> tallies;
        private final List<Estimator> estimators;
        /** By minute, then by group. */
        private final List<List<Trend>> trends;

        private Answer(List<KeyCounts> counts, List<KeyCounts> tallies) {
            this.tallies = tallies;
            this.counts = counts;
            estimators = Arrays.stream(minutes)
                    .filter(_ -> estimates)
                    .mapToObj(minute -> new Estimator(release.calibration(), Minutes.ofDay(minute)))
                    .toList();
            trends =
                    IntStream.range(0, estimators.size()).mapToObj(this::trends).toList();
        }

        KeyCounts counts(int key) {
            return counts.get(key).select(positions);
        }

        @Nullable
        Long estimate(int key, int minute) {
            KeyCounts values = counts.get(key);
            if (!estimates || !values.hasCount(positions[minute])) {
                return null;
            }
            Long atAnchor = values.hasCount(anchorPositions[minute]) ? values.count(anchorPositions[minute]) : null;
            return estimate(key, minute, atAnchor, values.count(positions[minute]));
        }

        long estimate(int key, Row row) {
            boolean anchored =
                    anchor(release.minute()) >= release.view().schedule().firstMinute();
            return estimate(key, 0, anchored ? row.atAnchor() : null, row.count());
        }

        private long estimate(int key, int minute, @Nullable Long atAnchor, long count) {
            Trend trend = trends.get(minute).get(groups[key]);
            return atAnchor == null
                    ? Estimator.scaleUp((double) count, trend)
                    : estimators.get(minute).estimate(KeyCodec.keyIndex(keys.get(key), 0), atAnchor, count, trend);
        }

        private List<Trend> trends(int minute) {
            Estimator estimator = estimators.get(minute);
            Trend ofAll = estimator.ofAll(reading(0, minute), reading(1, minute));
            List<Trend> byGroup = new ArrayList<>(List.of(ofAll));
            for (int tally = 2; tally < tallies.size(); tally += 2) {
                byGroup.add(estimator.ofGroup(reading(tally, minute), reading(tally + 1, minute), ofAll));
            }
            return byGroup;
        }

        private Estimator.Reading reading(int tally, int minute) {
            int now = minutes[minute];
            return new Estimator.Reading(
                    tallyAt(tally, earlierAnchor(now)), tallyAt(tally, anchor(now)), tallyAt(tally, now));
        }

        /** Nothing was counted before the cluster's first minute. */
        private long tallyAt(int tally, int minute) {
            int position = ofTallies.position(minute);
            return position < 0 ? 0 : tallies.get(tally).count(position);
        }
    }
}
