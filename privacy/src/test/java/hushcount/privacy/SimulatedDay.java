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
    private final double scale;
    private final Publisher publisher;
    private final long[] raw;
    private final long[] counts;
    private final Estimator estimator;

    SimulatedDay(Calibration calibration, int meanEvents, double listeners) {
        this(calibration, meanEvents, listeners, SAMPLE);
    }

    SimulatedDay(Calibration calibration, int meanEvents, double listeners, int sample) {
        List<byte[]> tallyKeys = Tallies.keys(calibration.parameters(), 0, List.of());
        Additions additions = new Additions();
        long[][] tallies = Arrays.copyOf(additions.tallies, tallyKeys.size());
        long[][] activity = additions.activity;
        SplittableRandom random = new SplittableRandom(1);
        Admission admission = new Admission(calibration);
        for (int listener = 0; listener < sample; listener++) {
            Arrays.fill(admission.capStates, 0);
            long hash = random.nextLong();
            double gap =
                    MINUTES / (meanEvents * Math.exp(ACTIVITY_SPREAD * (random.nextGaussian() - ACTIVITY_SPREAD / 2)));
            for (double time = random.nextDouble(gap); time < MINUTES; time += gap) {
                int minute = (int) time;
                admission.keyStates[0] = 0;
                all[minute]++;
                counted[minute] += additions.offer(admission, minute, random.nextLong(), hash);
            }
        }
        publisher = new Publisher(new DayPlan(Fixtures.DAY, calibration, Fixtures.SECRET));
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

    /** A key that has this share of the events from one hour up to another, and no others. */
    Reading playedOnly(int fromHour, int toHour, double share, int minute) {
        Function<long[], long[]> ofKey = events -> running(
                IntStream.range(0, MINUTES)
                        .mapToLong(at -> at / 60 >= fromHour && at / 60 < toHour ? events[at] : 0)
                        .toArray(),
                scale * share);
        long[] values = Fixtures.published(publisher, Fixtures.key(2), ofKey.apply(counted));
        return new Reading(
                ofKey.apply(all)[minute],
                estimator.total(minute, Waypoints.of(minute, at -> values[at]), values[minute]));
    }

    Estimate change(int since, int minute) {
        return estimator.change(since, minute, counts[since], counts[minute]);
    }
}
