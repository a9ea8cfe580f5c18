package hushcount.privacy;

import static hushcount.privacy.Tree.MINUTES;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Uneven listeners who play steadily all day, through the real caps, tallies and noise. A sample of them stands for the
 * audience. A key has a fixed share of everyone's events, all day or in some hours.
 */
final class SimulatedDay {
    private static final int SAMPLE = 4000;
    private static final double KEY_SHARE = 0.001;
    private static final double ACTIVITY_SPREAD = 0.7;

    private final long[] all = new long[MINUTES];
    private final long[] counted = new long[MINUTES];
    private final long[] allLooped = new long[MINUTES];
    private final long[] countedLooped = new long[MINUTES];
    private final double scale;
    private final Publisher publisher;
    private final long[] raw;
    private final long[] counts;
    private final Estimator estimator;

    SimulatedDay(Calibration calibration, int meanEvents, double listeners) {
        this(calibration, meanEvents, listeners, SAMPLE);
    }

    SimulatedDay(Calibration calibration, int meanEvents, double listeners, int sample) {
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
        List<byte[]> tallyKeys = Tallies.keys(calibration.parameters(), 0, List.of());
        Additions additions = new Additions();
        long[][] tallies = Arrays.copyOf(additions.tallies, tallyKeys.size());
        long[][] activity = additions.activity;
        SplittableRandom random = new SplittableRandom(1 + draw);
        Admission admission = new Admission(calibration);
        for (int listener = 0; listener < sample; listener++) {
            Arrays.fill(admission.capStates, 0);
            long hash = random.nextLong();
            double gap =
                    MINUTES / (meanEvents * Math.exp(ACTIVITY_SPREAD * (random.nextGaussian() - ACTIVITY_SPREAD / 2)));
            admission.keyStates[0] = 0;
            var hitState = admission.keyStates[0];
            for (double time = random.nextDouble(gap); time < MINUTES; time += gap) {
                int minute = (int) time;
                boolean hit = hitShare > 0 && random.nextDouble() < hitShare;
                admission.keyStates[0] = hit ? hitState : 0;
                (hit ? allLooped : all)[minute]++;
                (hit ? countedLooped : counted)[minute] += additions.offer(admission, minute, random.nextLong(), hash);
                hitState = hit ? admission.keyStates[0] : hitState;
            }
        }
        for (int bot = 0; bot < bots; bot++) {
            Arrays.fill(admission.capStates, 0);
            admission.keyStates[0] = 0;
            long hash = random.nextLong();
            for (long play = 0; play < loops; play++) {
                int minute = (int) (play * MINUTES / loops);
                allLooped[minute]++;
                countedLooped[minute] += additions.offer(admission, minute, random.nextLong(), hash);
            }
        }
        publisher = new Publisher(new DayPlan(Fixtures.DAY + draw, calibration, Fixtures.SECRET));
        scale = listeners / sample;
        raw = running(all, scale * KEY_SHARE);
        counts = Fixtures.published(publisher, Fixtures.key(1), running(counted, scale * KEY_SHARE));
        Arrays.setAll(
                tallies, tier -> Fixtures.published(publisher, tallyKeys.get(tier), running(tallies[tier], scale)));
        Arrays.setAll(
                activity,
                level -> Fixtures.published(publisher, Activity.keys().get(level), running(activity[level], scale)));
        List<Integer> levels = HeavyListening.levels(calibration.parameters());
        estimator = new Estimator(
                calibration,
                0,
                (tier, minute) -> tallies[tier][minute],
                (position, minute) -> activity[levels.get(position)][minute]);
    }

    private static long[] running(long[] byMinute, double scale) {
        long[] totals = byMinute.clone();
        Arrays.parallelPrefix(totals, Long::sum);
        return Arrays.stream(totals)
                .map(total -> Math.round(scale * (double) total))
                .toArray();
    }

    long raw(int minute) {
        return raw[minute];
    }

    Estimate total(int minute) {
        return estimator.total(minute, Waypoints.of(minute, at -> counts[at]), counts[minute]);
    }

    record Reading(long raw, Estimate estimate) {}

    /** One key's running totals. */
    final class Track {
        private final long[] raws;
        private final long[] values;

        private Track(long[] raws, long[] exact) {
            this(2, raws, exact);
        }

        private Track(int key, long[] raws, long[] exact) {
            this.raws = raws;
            values = Fixtures.published(publisher, Fixtures.key(key), exact);
        }

        Reading at(int minute) {
            return new Reading(
                    raws[minute], estimator.total(minute, Waypoints.of(minute, at -> values[at]), values[minute]));
        }

        Reading between(int since, int minute) {
            return new Reading(
                    raws[minute] - raws[since],
                    estimator.change(
                            since, minute, values[since], Waypoints.of(minute, at -> values[at]), values[minute]));
        }
    }

    /** A key that has this share of the events from one hour up to another, and no others. */
    Track playedOnly(int fromHour, int toHour, double share) {
        Function<long[], long[]> ofKey = events -> running(
                IntStream.range(0, MINUTES)
                        .mapToLong(at -> at / 60 >= fromHour && at / 60 < toHour ? events[at] : 0)
                        .toArray(),
                scale * share);
        return new Track(ofKey.apply(all), ofKey.apply(counted));
    }

    Reading playedOnly(int fromHour, int toHour, double share, int minute) {
        return playedOnly(fromHour, toHour, share).at(minute);
    }

    /** Keys that nobody played, each with noise of its own. */
    List<Track> unplayed(int keys) {
        return IntStream.range(0, keys)
                .mapToObj(key -> new Track(3 + key, new long[MINUTES], new long[MINUTES]))
                .toList();
    }

    Track looped() {
        return new Track(running(allLooped, scale), running(countedLooped, scale));
    }

    Estimate change(int since, int minute) {
        return estimator.change(since, minute, counts[since], Waypoints.of(minute, at -> counts[at]), counts[minute]);
    }
}
