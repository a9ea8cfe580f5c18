package hushcount.bench.accuracy;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.cli.plan.KeyDay;
import hushcount.privacy.Accountant;
import hushcount.privacy.Normal;
import hushcount.privacy.adaptive.KnownKeys;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One setting of a baseline. Each gets the benefit of the doubt: the exact privacy curve, a threshold that covers only
 * one listener's keys, and no floor below which keys are ignored.
 */
public final class Baseline {
    private static final double GAUSSIAN_DELTA = 0.5;

    private final String name;
    private final EventCap cap;
    private final BaselineNoise noise;
    private final double countScale;
    /** 0 if keys are selected by their noisy counts. */
    private final double selectionScale;

    private final double[] thresholds;
    private final double z;
    private final double leastStddev;

    private Baseline(
            String name, EventCap cap, BaselineNoise noise, double countScale, double selectionScale, double delta) {
        this.name = name;
        this.cap = cap;
        this.noise = noise;
        this.countScale = countScale;
        this.selectionScale = selectionScale;
        z = Normal.inverseTail(delta / ((double) cap.events() * MINUTES));
        double scale = listingScale();
        int contribution = selectionScale > 0 ? 1 : cap.perKey();
        thresholds = IntStream.range(0, MINUTES)
                .mapToDouble(minute -> contribution + z * scale * noise.stddev(minute))
                .toArray();
        leastStddev = IntStream.range(0, MINUTES)
                .mapToDouble(minute -> scale * noise.stddev(minute))
                .min()
                .orElseThrow();
    }

    /** One mechanism gives the counts, and keys are selected by those same counts. */
    public static Baseline single(BaselineNoise noise, EventCap cap, double epsilon, double delta) {
        double scale = Accountant.multiplier(epsilon, GAUSSIAN_DELTA * delta) * cap.sensitivity();
        return new Baseline(cap.toString(), cap, noise, scale, 0, (1 - GAUSSIAN_DELTA) * delta);
    }

    /** DP-SQLP: half of epsilon for a tree over distinct listeners that selects keys, half for a tree of counts. */
    public static Baseline sqlpAsPublished(int events, double epsilon, double delta) {
        EventCap cap = new EventCap(events, events);
        double multiplier = Accountant.multiplier(epsilon / 2, delta / 3);
        return new Baseline(
                cap.toString(),
                cap,
                BaselineNoise.HONAKER,
                multiplier * events,
                multiplier * Math.sqrt(events),
                delta / 3);
    }

    /** DP-SQLP with a cap per key, and both trees accounted as one Gaussian mechanism. */
    public static Baseline sqlpTuned(EventCap cap, double selectionShare, double epsilon, double delta) {
        return sqlpTuned(cap, selectionShare, epsilon, delta, 1);
    }

    /** The same for so many times the audience, which is simulated as that much less noise. */
    static Baseline sqlpTuned(EventCap cap, double selectionShare, double epsilon, double delta, double timesAudience) {
        double multiplier = Accountant.multiplier(epsilon, GAUSSIAN_DELTA * delta) / timesAudience;
        return new Baseline(
                cap + ", selection share " + selectionShare,
                cap,
                BaselineNoise.HONAKER,
                multiplier * cap.sensitivity() / Math.sqrt(1 - selectionShare),
                multiplier * Math.sqrt(cap.events() / selectionShare),
                (1 - GAUSSIAN_DELTA) * delta);
    }

    public EventCap cap() {
        return cap;
    }

    public BaselineNoise noise() {
        return noise;
    }

    /** False if listing the key would take noise of more than this many standard deviations. */
    public boolean mayList(KeyDay key, @Nullable Double known, double peak) {
        return key.total() >= (z - peak) * leastStddev
                || (known != null && key.total() >= (known - peak) * leastStddev * countScale / listingScale());
    }

    private double listingScale() {
        return selectionScale > 0 ? selectionScale : countScale;
    }

    /**
     * Returns the minute from which the key is listed, or 1440, and fills {@code reported} from there on.
     *
     * @param known the threshold of its noisy count as a known key, in standard deviations; null if it is none
     * @param bounding the index of {@link #cap} in the simulation
     */
    public int report(
            KeyDay key,
            int bounding,
            @Nullable Double known,
            double[] countNoise,
            double[] selectionNoise,
            long[] reported) {
        boolean twoTrees = selectionScale > 0;
        long[] selected = twoTrees ? key.listeners(bounding) : key.counted(bounding);
        double[] noiseOnSelected = twoTrees ? selectionNoise : countNoise;
        double scale = listingScale();
        int first = 0;
        while (first < MINUTES
                && (selected[first] == 0 || selected[first] + scale * noiseOnSelected[first] < thresholds[first])) {
            first++;
        }
        for (int test = KnownKeys.nextTest(0); known != null && test < first; test = KnownKeys.nextTest(test + 1)) {
            if (key.counted(bounding)[test] + countScale * countNoise[test]
                    >= known * countScale * noise.stddev(test)) {
                first = test;
            }
        }
        if (first < MINUTES) {
            long[] counts = key.counted(bounding);
            for (int minute = first; minute < MINUTES; minute++) {
                reported[minute] = counts[minute] + Math.round(countScale * countNoise[minute]);
            }
        }
        return first;
    }

    @Override
    public String toString() {
        return name;
    }
}
