package hushcount.server.read.figure;

import hushcount.formats.Minutes;
import hushcount.privacy.Interval;
import hushcount.privacy.KeptShare;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.PreferredKeys;
import hushcount.privacy.Prices;
import hushcount.privacy.Tallies;
import hushcount.privacy.Timetable;
import hushcount.privacy.estimate.AlbumListening;
import hushcount.privacy.estimate.DailyEstimator;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.Estimator;
import hushcount.privacy.estimate.Waypoints;
import hushcount.privacy.estimate.filter.Estimators;
import hushcount.server.read.figure.GroupEstimators.Group;
import hushcount.server.read.release.DayKeys;
import hushcount.server.read.release.Release;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns some keys' published counts of one day into figures. On a day with estimates it asks for their tallies, so its
 * figures can be had once the look-up has finished. Keys are given by their positions.
 */
public final class DayFigures {
    private static final int MOST_GROUPS = 500;

    /** Its tallies tell whether a daily rollup's kept shares fit the day. */
    private static final Group EVERYONE = new Group(0, List.of(), false);

    private record Noise(int keyIndex, int since, int minute) {}

    private final Release release;
    private final List<byte[]> keys;
    private final Prices prices;
    private final int midnight;
    private final Map<Noise, Double> stddevs = new HashMap<>();
    /** By key, and null for one of a rollup without estimates; empty on a day without estimates. */
    private final List<@Nullable Group> groups;

    private final GroupEstimators estimators;

    /** @param minutes those at which totals and changes start and end */
    public DayFigures(SteadyLookUp lookUp, Release release, List<byte[]> keys, int[] minutes) {
        this.release = release;
        this.keys = keys;
        prices = lookUp.pricesOf(release);
        midnight = Minutes.firstOf(Minutes.day(release.minute()));
        Parameters parameters = release.parameters();
        DayKeys day = release.keys();
        keys.forEach(key -> day.requireCounted(key, minutes));
        PreferredKeys.Filter preferences = release.calibration().preferences();
        Map<Group, Group> distinct = new LinkedHashMap<>();
        groups = keys.stream()
                .filter(_ -> parameters.estimation().enabled())
                .<@Nullable Group>map(key -> groupOf(key, preferences))
                .<@Nullable Group>map(group -> group == null ? null : distinct.computeIfAbsent(group, first -> first))
                .toList();
        estimators = lookUp.estimators(release, List.copyOf(distinct.keySet()), minutes);
    }

    private @Nullable Group groupOf(byte[] key, PreferredKeys.Filter preferences) {
        Parameters parameters = release.parameters();
        int keyIndex = KeyCodec.keyIndex(key, 0);
        if (parameters.hasTallies(keyIndex)) {
            return new Group(keyIndex, Tallies.groupOf(parameters, key), preferences.contains(key, 0, key.length));
        }
        return keptSharesOf(key).rows().isEmpty() ? null : EVERYONE;
    }

    private KeptShare.Table keptSharesOf(byte[] key) {
        return release.parameters().keys().get(KeyCodec.keyIndex(key, 0)).rule().kept();
    }

    /** The position after the longest run of keys, from a position on, whose groups' estimators can be held at once. */
    public static int endOfRun(Release release, List<byte[]> keys, int from) {
        Set<List<String>> groups = new HashSet<>();
        int to = keys.size() - from <= MOST_GROUPS ? keys.size() : from;
        while (to < keys.size() && groups.size() < MOST_GROUPS) {
            groups.add(Tallies.groupOf(release.parameters(), keys.get(to++)));
        }
        return to;
    }

    long heapBytes() {
        return estimators.heapBytes() + (long) Integer.BYTES * groups.size();
    }

    /** The minutes whose counts {@link #total} takes beside this one's. */
    IntStream waypointMinutes(int minute) {
        return groups.isEmpty()
                ? IntStream.empty()
                : IntStream.of(waypointMinutesOfDay(minute)).map(ofDay -> midnight + ofDay);
    }

    /** @param published by minute */
    Waypoints waypoints(int minute, IntFunction<@Nullable Long> published) {
        return groups.isEmpty()
                ? Waypoints.NONE
                : Waypoints.of(waypointMinutesOfDay(minute), ofDay -> published.apply(midnight + ofDay));
    }

    private int[] waypointMinutesOfDay(int minute) {
        return Estimators.waypointMinutes(release.parameters().versions(), minute - midnight);
    }

    public Figure total(int key, int minute, Waypoints waypoints, long count) {
        return figure(
                key,
                minute,
                Interval.ofRow(count, stddev(key, minute, minute)),
                estimator -> estimator.total(minute - midnight, waypoints, count));
    }

    public Figure change(int key, int since, int minute, long before, Waypoints waypoints, long count) {
        return figure(
                key,
                minute,
                Interval.ofChange(count - before, stddev(key, since, minute)),
                estimator -> estimator.change(since - midnight, minute - midnight, before, waypoints, count));
    }

    private Figure figure(int key, int minute, Interval published, Function<Estimator, Estimate> question) {
        Group group = groups.isEmpty() ? null : groups.get(key);
        if (group == null) {
            return new Figure(published, null);
        }
        KeptShare.Table kept = keptSharesOf(keys.get(key));
        if (!kept.rows().isEmpty()) {
            OptionalDouble change =
                    estimators.ask(group, everyone -> DailyEstimator.changeOfEvents(kept, everyone, minute - midnight));
            if (change.isEmpty()) {
                return new Figure(published, null);
            }
            double ofFans = AlbumListening.mostRatio(release.parameters(), KeyCodec.keyIndex(keys.get(key), 0));
            double allowedChange = release.parameters().versions().allowsForChangedEvents() ? change.getAsDouble() : 1;
            return new Figure(published, DailyEstimator.of(kept.rows(), published, ofFans, allowedChange));
        }
        return new Figure(
                published,
                estimators.ask(group, estimator -> question.apply(estimator.atPrice(prices.stepOf(keys.get(key))))));
    }

    /** Of a running total if the minutes are the same. Many keys share it, and it takes longer than all else. */
    private double stddev(int key, int since, int minute) {
        byte[] encoded = keys.get(key);
        Timetable own = release.calibration().timetable(Minutes.day(midnight), encoded, 0, encoded.length);
        if (own != null) {
            return release.calibration().scale(KeyCodec.keyIndex(encoded, 0))
                    * own.stddevOfChange(since == minute ? -1 : since - midnight, minute - midnight);
        }
        double atPriceOne = stddevs.computeIfAbsent(
                new Noise(KeyCodec.keyIndex(keys.get(key), 0), since - midnight, minute - midnight),
                noise -> noise.since == noise.minute
                        ? release.calibration().stddev(noise.keyIndex, noise.minute)
                        : release.calibration().stddevOfChange(noise.keyIndex, noise.since, noise.minute));
        return atPriceOne * Prices.noiseFactor(prices.stepOf(encoded));
    }
}
