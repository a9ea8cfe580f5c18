package hushcount.cli.plan;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.privacy.Calibration;
import hushcount.privacy.Estimator;
import hushcount.privacy.Estimator.Reading;
import hushcount.privacy.Estimator.Trend;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Publisher;
import hushcount.privacy.Tallies;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** What analysts would read of a trial's keys, from the product's own noise, listing and estimates. One per thread. */
public final class Releases {
    private final TallySource tallySource;
    private final Simulation simulation;
    private final int bounding;
    private final Calibration calibration;
    private final Publisher publisher;
    private final long[] thresholds;
    private final long leastListable;
    private final List<Estimator> estimators;
    /** By group, made when first needed, and last over everyone. */
    private final Trend[][] trends;

    private final long[] counts = new long[MINUTES];
    private final long[] estimates = new long[MINUTES];
    private int readableFrom;

    /** Gives exact running tallies as {@link Trial#tally} does, in a new array. */
    interface TallySource {
        long[] tally(int firstGroup, int endGroup, int outcome, double scale);
    }

    public Releases(Simulation simulation, Trial trial) {
        this(simulation, trial, trial::tally);
    }

    Releases(Simulation simulation, Trial trial, TallySource tallySource) {
        this.simulation = simulation;
        this.tallySource = tallySource;
        bounding = simulation.indexOf(trial);
        calibration = trial.plan().calibration();
        publisher = new Publisher(trial.plan());
        thresholds = IntStream.range(0, MINUTES)
                .mapToLong(minute -> calibration.threshold(0, minute))
                .toArray();
        leastListable = IntStream.range(0, MINUTES)
                .mapToLong(minute -> thresholds[minute] - (long) (5 * calibration.stddev(0, minute)))
                .min()
                .orElseThrow();
        estimators = IntStream.range(0, MINUTES)
                .mapToObj(minute -> new Estimator(calibration, minute))
                .toList();
        trends = new Trend[simulation.groups() + 1][0];
    }

    /** False if listing the key would take noise of five standard deviations. */
    public boolean mayList(KeyDay key) {
        return mayList(key.total());
    }

    boolean mayList(long total) {
        return total >= leastListable;
    }

    /** Publishes the key's day, and returns the minute from which it is listed, or 1440. */
    public int publish(KeyDay key) {
        return publish(key.key(), key.counted(bounding));
    }

    int publish(long key, long[] exact) {
        int listed = publishAndList(key, exact);
        readableFrom = calibration.parameters().lookups() == Lookups.ANY ? 0 : listed;
        return listed;
    }

    private int publishAndList(long key, long[] exact) {
        byte[] name = KeyCodec.encode(0, List.of(Long.toString(key)));
        System.arraycopy(exact, 0, counts, 0, MINUTES);
        publisher.publishSeries(name, 0, name.length, 0, MINUTES - 1, counts);
        for (int minute = 0; minute < MINUTES; minute++) {
            if (counts[minute] >= thresholds[minute]
                    && publisher.firstListed(name, 0, name.length, minute, minute, exact[minute]) == minute) {
                return minute;
            }
        }
        return MINUTES;
    }

    /** By minute, the counts of the key last published. */
    public long[] counts() {
        return counts;
    }

    /** By minute from {@code first} on, the estimates of the key last published; its counts if there are none. */
    public long[] estimates(KeyDay key, int first) {
        if (!calibration.parameters().estimation().enabled()) {
            return counts;
        }
        boolean grouped = !calibration.parameters().estimation().by().isEmpty();
        Trend[] trend = trends(grouped ? key.group() : simulation.groups());
        for (int minute = first; minute < MINUTES; minute++) {
            estimates[minute] = Estimator.anchor(minute) < readableFrom
                    ? Estimator.scaleUp((double) counts[minute], trend[minute])
                    : estimators
                            .get(minute)
                            .estimate(0, counts[Estimator.anchor(minute)], counts[minute], trend[minute]);
        }
        return estimates;
    }

    private Trend[] trends(int group) {
        if (trends[group].length == 0) {
            boolean all = group == simulation.groups();
            List<byte[]> keys = Tallies.keys(all ? List.of() : List.of(Integer.toString(group)));
            long[][] tallies = new long[2][];
            for (int outcome = 0; outcome < 2; outcome++) {
                tallies[outcome] =
                        tallySource.tally(all ? 0 : group, all ? group : group + 1, outcome, simulation.scale());
                publisher.publishSeries(
                        keys.get(outcome), 0, keys.get(outcome).length, 0, MINUTES - 1, tallies[outcome]);
            }
            Trend[] found = new Trend[MINUTES];
            Arrays.setAll(found, minute -> {
                Reading counted = reading(tallies[0], minute);
                Reading capped = reading(tallies[1], minute);
                Estimator estimator = estimators.get(minute);
                return all
                        ? estimator.ofAll(counted, capped)
                        : estimator.ofGroup(counted, capped, trends(simulation.groups())[minute]);
            });
            trends[group] = found;
        }
        return trends[group];
    }

    private static Reading reading(long[] series, int minute) {
        return new Reading(series[Estimator.earlierAnchor(minute)], series[Estimator.anchor(minute)], series[minute]);
    }
}
