package hushcount.privacy.estimate;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.privacy.Activity;
import hushcount.privacy.Additions;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.Fixtures;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Tallies;
import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.PlayHistory;
import hushcount.privacy.estimate.filter.Estimators;
import hushcount.privacy.noise.Publisher;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Uneven listeners who play steadily all day, through the real caps, tallies and noise. A sample of them stands for the
 * audience. A key has a fixed share of everyone's events, all day or in some hours.
 */
public final class SimulatedDay {
    private static final PlayHistory NO_PLAYS = new PlayHistory();
    private static final int SAMPLE = 4000;
    private static final double KEY_SHARE = 0.001;
    private static final double ACTIVITY_SPREAD = 0.7;
    private static final double SPREAD_OF_ALIKE = 0.1;

    private final long[] all = new long[MINUTES];
    private final long[] counted = new long[MINUTES];
    private final long[] allLooped = new long[MINUTES];
    private final long[] countedLooped = new long[MINUTES];
    private final long[] noted = new long[MINUTES];
    private final long[] notedLooped = new long[MINUTES];
    private final Additions additions = new Additions();
    private final Calibration calibration;
    private final double scale;
    private final Publisher publisher;
    private final long[] raw;
    private final long[] counts;
    private Estimator estimator;
    /** Those of which {@link #estimator} reads the tallies. */
    private List<SimulatedDay> group = List.of(this);

    private final Map<List<SimulatedDay>, long[]> notesByGroup = new HashMap<>();

    /** When listeners play, in minutes of the day. */
    record Hours(int start, int pauseStart, int pauseEnd, int end) {
        static Hours between(int start, int end) {
            return new Hours(start, end, end, end);
        }
    }

    public SimulatedDay(Calibration calibration, int meanEvents, double listeners) {
        this(calibration, meanEvents, listeners, SAMPLE);
    }

    public SimulatedDay(Calibration calibration, int meanEvents, double listeners, int sample) {
        this(calibration, meanEvents, listeners, sample, 0, 0, 0);
    }

    /**
     * @param draw decides the listeners and the noise
     * @param bots so many more of the sample play one key in a loop
     */
    SimulatedDay(Calibration calibration, int meanEvents, double listeners, int sample, int draw, int bots, int loops) {
        this(calibration, meanEvents, listeners, sample, draw, bots, loops, 0);
    }

    /** @param hitShare each listener gives about this share of its events to one key, the one that bots loop */
    SimulatedDay(
            Calibration calibration,
            int meanEvents,
            double listeners,
            int sample,
            int draw,
            int bots,
            int loops,
            double hitShare) {
        this(
                calibration,
                meanEvents,
                listeners,
                sample,
                draw,
                bots,
                loops,
                hitShare,
                Hours.between(0, MINUTES),
                ACTIVITY_SPREAD);
    }

    /** Nobody plays before the minute, as on a cluster's first day. */
    static SimulatedDay beginningAt(
            int firstPlayed, Calibration calibration, int meanEvents, double listeners, int draw) {
        return playedBetween(firstPlayed, MINUTES, calibration, meanEvents, listeners, draw);
    }

    /** Listeners play only from the first of these minutes until the second. */
    static SimulatedDay playedBetween(
            int start, int end, Calibration calibration, int meanEvents, double listeners, int draw) {
        return playedIn(Hours.between(start, end), calibration, meanEvents, listeners, draw, 0);
    }

    static SimulatedDay playedIn(
            Hours hours, Calibration calibration, int meanEvents, double listeners, int draw, double hitShare) {
        return new SimulatedDay(
                calibration, meanEvents, listeners, SAMPLE, draw, 0, 0, hitShare, hours, ACTIVITY_SPREAD);
    }

    /** All play at nearly the same pace, so they run out of points together. */
    static SimulatedDay ofAlikeListeners(
            Hours hours, Calibration calibration, int meanEvents, double listeners, int draw) {
        return new SimulatedDay(calibration, meanEvents, listeners, SAMPLE, draw, 0, 0, 0, hours, SPREAD_OF_ALIKE);
    }

    /** Nobody plays from this minute on. */
    static SimulatedDay endingAt(int end, Calibration calibration, int meanEvents, double listeners, int draw) {
        return playedBetween(0, end, calibration, meanEvents, listeners, draw);
    }

    private SimulatedDay(
            Calibration calibration,
            int meanEvents,
            double listeners,
            int sample,
            int draw,
            int bots,
            int loops,
            double hitShare,
            Hours hours,
            double spread) {
        this.calibration = calibration;
        SplittableRandom random = new SplittableRandom(1 + draw);
        Admission admission = new Admission(calibration);
        for (int listener = 0; listener < sample; listener++) {
            Arrays.fill(admission.capStates, 0);
            long hash = random.nextLong();
            double gap = MINUTES / (meanEvents * Math.exp(spread * (random.nextGaussian() - spread / 2)));
            PlayHistory hits = new PlayHistory();
            for (double time = hours.start + random.nextDouble(gap); time < hours.end; time += gap) {
                int minute = (int) time;
                if (minute >= hours.pauseStart && minute < hours.pauseEnd) {
                    continue;
                }
                boolean hit = hitShare > 0 && random.nextDouble() < hitShare;
                admission.setPlays(0, hit ? hits : NO_PLAYS, minute, 0);
                (hit ? allLooped : all)[minute]++;
                long id = random.nextLong();
                if (additions.offer(admission, minute, id, hash) != 0) {
                    (hit ? countedLooped : counted)[minute]++;
                    if (hit) {
                        hits.add(minute);
                    }
                } else if (additions.notes(admission, 0, id)) {
                    (hit ? notedLooped : noted)[minute]++;
                }
            }
        }
        for (int bot = 0; bot < bots; bot++) {
            Arrays.fill(admission.capStates, 0);
            PlayHistory hits = new PlayHistory();
            long hash = random.nextLong();
            for (long play = 0; play < loops; play++) {
                int minute = (int) (play * MINUTES / loops);
                allLooped[minute]++;
                admission.setPlays(0, hits, minute, 0);
                long id = random.nextLong();
                if (additions.offer(admission, minute, id, hash) != 0) {
                    countedLooped[minute]++;
                    hits.add(minute);
                } else if (additions.notes(admission, 0, id)) {
                    notedLooped[minute]++;
                }
            }
        }
        publisher = new Publisher(new DayPlan(Fixtures.DAY + draw, calibration, Fixtures.SECRET));
        scale = listeners / sample;
        raw = running(all, scale * KEY_SHARE);
        counts = Fixtures.published(publisher, Fixtures.key(1), running(counted, scale * KEY_SHARE));
        estimator = everyones(List.of(this));
    }

    /** From the tallies and the activity of these audiences together. */
    private Estimator everyones(List<SimulatedDay> audiences) {
        long[][] activity = published(Activity.keys(), audiences, added -> added.activity);
        List<Integer> levels = HeavyListening.levels(calibration.parameters());
        return Estimators.ofEveryone(
                calibration,
                0,
                0,
                tallies(List.of(), audiences),
                (position, minute) -> activity[levels.get(position)][minute]);
    }

    private Estimator.Published tallies(List<String> values, List<SimulatedDay> audiences) {
        long[][] tiers =
                published(Tallies.keys(calibration.parameters(), 0, values), audiences, added -> added.tallies);
        return (tier, minute) -> tiers[tier][minute];
    }

    private long[][] published(List<byte[]> keys, List<SimulatedDay> audiences, Function<Additions, long[][]> byKey) {
        long[][] values = new long[keys.size()][MINUTES];
        for (int position = 0; position < keys.size(); position++) {
            long[] sum = values[position];
            for (SimulatedDay audience : audiences) {
                long[] own = running(byKey.apply(audience.additions)[position], audience.scale);
                Arrays.setAll(sum, minute -> sum[minute] + own[minute]);
            }
            Fixtures.published(publisher, keys.get(position), sum);
        }
        return values;
    }

    private long notesOfGroup(int minute) {
        return notesByGroup
                .computeIfAbsent(
                        group,
                        _ -> published(List.of(RefusedListeners.keyOfGroup(0, List.of())), group, added ->
                                new long[][] {added.noted})[0])[minute];
    }

    static long[] running(long[] byMinute, double scale) {
        long[] totals = byMinute.clone();
        Arrays.parallelPrefix(totals, Long::sum);
        return Arrays.stream(totals)
                .map(total -> Math.round(scale * (double) total))
                .toArray();
    }

    /** From now on, the tallies hold that audience's events too. */
    SimulatedDay joinedBy(SimulatedDay others) {
        group = List.of(this, others);
        estimator = everyones(group);
        return this;
    }

    /** From now on, this audience is one region, and the other is everyone else. */
    SimulatedDay asRegionBeside(SimulatedDay rest) {
        estimator = everyones(List.of(this, rest)).ofGroup(tallies(List.of("SE"), List.of(this)));
        return this;
    }

    Estimator estimator() {
        return estimator;
    }

    public long raw(int minute) {
        return raw[minute];
    }

    public Estimate total(int minute) {
        return estimator.total(minute, waypoints(minute, counts), counts[minute]);
    }

    private Waypoints waypoints(int minute, long[] values) {
        return Waypoints.of(Estimators.waypointMinutes(calibration.versions(), minute), at -> values[at]);
    }

    public record Reading(long raw, Estimate estimate) {}

    /** One key's running totals. */
    final class Track {
        private final long[] raws;
        private final long[] values;
        /** Null on a day without refused listeners. */
        private final long[] notes;

        private final RefusedCrowd crowd = new RefusedCrowd(calibration, 0);

        private Track(int key, long[] raws, long[] exact, long[] exactNotes) {
            notes = RefusedListeners.areNotedFor(calibration.parameters(), 0)
                    ? Fixtures.published(publisher, RefusedListeners.keyOf(Fixtures.key(key)), exactNotes)
                    : null;
            this.raws = raws;
            values = Fixtures.published(publisher, Fixtures.key(key), exact);
        }

        Reading at(int minute) {
            Estimate total = estimator.total(minute, waypoints(minute, values), values[minute]);
            return new Reading(
                    raws[minute], notes == null ? total : crowd.total(total, values[minute], minute, notes()));
        }

        private RefusedCrowd.Notes notes() {
            return new RefusedCrowd.Notes(at -> notes[at], at -> crowd.usualRate(estimator, notesOfGroup(at), at));
        }

        Reading between(int since, int minute) {
            Estimate change = estimator.change(since, minute, values[since], waypoints(minute, values), values[minute]);
            return new Reading(
                    raws[minute] - raws[since],
                    notes == null
                            ? change
                            : crowd.change(
                                    change,
                                    () -> at(minute).estimate(),
                                    values[since],
                                    values[minute],
                                    since,
                                    minute,
                                    notes()));
        }
    }

    /** A key that has this share of the events from one hour up to another, and no others. */
    Track playedOnly(int fromHour, int toHour, double share) {
        return playedInMinutes(60 * fromHour, 60 * toHour, share);
    }

    Track playedInMinutes(int from, int to, double share) {
        return playedInMinutes(2, from, to, share);
    }

    /** So many of those, each with noise of its own. */
    List<Track> manyPlayedOnly(int keys, int fromHour, int toHour, double share) {
        return IntStream.range(0, keys)
                .mapToObj(key -> playedInMinutes(3 + key, 60 * fromHour, 60 * toHour, share))
                .toList();
    }

    private Track playedInMinutes(int key, int from, int to, double share) {
        Function<long[], long[]> ofKey = events -> running(
                IntStream.range(0, MINUTES)
                        .mapToLong(at -> at >= from && at < to ? events[at] : 0)
                        .toArray(),
                scale * share);
        return new Track(key, ofKey.apply(all), ofKey.apply(counted), ofKey.apply(noted));
    }

    public Reading playedOnly(int fromHour, int toHour, double share, int minute) {
        return playedOnly(fromHour, toHour, share).at(minute);
    }

    /** Keys that nobody played, each with noise of its own. */
    List<Track> unplayed(int keys) {
        return IntStream.range(0, keys)
                .mapToObj(key -> new Track(3 + key, new long[MINUTES], new long[MINUTES], new long[MINUTES]))
                .toList();
    }

    /** The key that this audience's listeners loop, with a share of an ordinary audience's events on top. It is read in that audience's day. */
    Track loopedAmong(SimulatedDay others, double share) {
        BiFunction<long[], long[], long[]> both = (own, theirs) -> {
            long[] sum = running(own, scale);
            long[] added = running(theirs, others.scale * share);
            Arrays.setAll(sum, minute -> sum[minute] + added[minute]);
            return sum;
        };
        return others.joinedBy(this)
        .new Track(
                2,
                both.apply(allLooped, others.all),
                both.apply(countedLooped, others.counted),
                both.apply(notedLooped, others.noted));
    }

    Track looped() {
        return loopedBy(1);
    }

    /** Where listeners repeat different keys, the one that this share of them repeats. */
    Track loopedBy(double share) {
        return new Track(
                2,
                running(allLooped, scale * share),
                running(countedLooped, scale * share),
                running(notedLooped, scale * share));
    }

    public Estimate change(int since, int minute) {
        return estimator.change(since, minute, counts[since], waypoints(minute, counts), counts[minute]);
    }
}
