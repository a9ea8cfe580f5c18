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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A look-up within one day. On a day with estimates it also fetches the anchor minutes and the tallies. */
final class DayLookUp {
    private static final int OF_ALL = 0;

    private final Release release;
    private final List<byte[]> keys;
    private final boolean estimates;
    private final int[] minutes;
    private final int[] minutesAsked;
    /** For each of the minutes, its position among those asked, and its anchor's or -1. */
    private final int[] positions;

    private final int[] anchorPositions;
    /** For each key, its group's number. Group n has tallies 2n and 2n + 1, which are asked for after the keys. */
    private final int[] groups;

    private final int keysAsked;
    private final CompletableFuture<List<KeyCounts>> found;

    DayLookUp(CounterReader counters, Release release, List<byte[]> keys, int[] minutes) {
        this.release = release;
        this.keys = keys;
        this.minutes = minutes;
        estimates = release.parameters().estimation().enabled();
        int[] anchors = Arrays.stream(minutes)
                .map(minute -> minute - Minutes.ofDay(minute) + Estimator.anchor(Minutes.ofDay(minute)))
                .toArray();
        int firstMinute = release.view().schedule().firstMinute();
        minutesAsked = IntStream.concat(
                        Arrays.stream(minutes),
                        Arrays.stream(anchors).filter(anchor -> estimates && anchor >= firstMinute))
                .sorted()
                .distinct()
                .toArray();
        positions = positionsOf(minutes);
        anchorPositions = positionsOf(anchors);
        List<byte[]> asked = new ArrayList<>(keys);
        groups = estimates ? addTallies(asked) : new int[0];
        keysAsked = asked.size();
        if ((long) keysAsked * minutesAsked.length > CounterReader.MOST_VALUES) {
            throw new Refusal(
                    413, "The keys fall into too many groups for one request's estimates. Ask for fewer keys.");
        }
        found = counters.lookUp(release.topology(), release.day(), asked, minutesAsked);
    }

    int keysAsked() {
        return keysAsked;
    }

    int minutesAsked() {
        return minutesAsked.length;
    }

    Answer await() {
        return new Answer(Waiting.awaitCounters(found));
    }

    private int[] positionsOf(int[] some) {
        return Arrays.stream(some)
                .map(minute -> Math.max(-1, Arrays.binarySearch(minutesAsked, minute)))
                .toArray();
    }

    private int[] addTallies(List<byte[]> asked) {
        Parameters parameters = release.parameters();
        Map<List<String>, Integer> numbers = new LinkedHashMap<>(Map.of(List.of(), OF_ALL));
        int[] ofKeys = keys.stream()
                .mapToInt(key -> numbers.computeIfAbsent(Tallies.groupOf(parameters, key), _ -> numbers.size()))
                .toArray();
        numbers.keySet().forEach(group -> asked.addAll(Tallies.keys(group)));
        return ofKeys;
    }

    /** Keys and minutes are given by their positions in the request. */
    final class Answer {
        private final List<KeyCounts> counts;
        private final List<Estimator> estimators;
        /** By minute, then by group. */
        private final List<List<Trend>> trends;

        private Answer(List<KeyCounts> counts) {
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
            Trend trend = trends.get(minute).get(groups[key]);
            return values.hasCount(anchorPositions[minute])
                    ? estimators.get(minute).estimate(KeyCodec.keyIndex(keys.get(key), 0), reading(key, minute), trend)
                    : Estimator.scaleUp((double) values.count(positions[minute]), trend);
        }

        private List<Trend> trends(int minute) {
            Estimator estimator = estimators.get(minute);
            Trend ofAll = estimator.ofAll(reading(keys.size(), minute), reading(keys.size() + 1, minute));
            List<Trend> byGroup = new ArrayList<>(List.of(ofAll));
            for (int tally = keys.size() + 2; tally < keysAsked; tally += 2) {
                byGroup.add(estimator.ofGroup(reading(tally, minute), reading(tally + 1, minute), ofAll));
            }
            return byGroup;
        }

        /** Nothing was counted before the cluster's first minute. */
        private Estimator.Reading reading(int asked, int minute) {
            KeyCounts values = counts.get(asked);
            int anchor = anchorPositions[minute];
            return new Estimator.Reading(anchor < 0 ? 0 : values.count(anchor), values.count(positions[minute]));
        }
    }
}
