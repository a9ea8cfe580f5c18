package hushcount.bench.accuracy;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.cli.plan.KeyDay;
import hushcount.cli.plan.Simulation;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/** What baselines report of one key after another. All share one draw of each kind of noise. One per thread. */
final class BaselineDay {
    private final Simulation simulation;
    private final long seed;
    private final Map<BaselineNoise, double[][]> noises = new EnumMap<>(BaselineNoise.class);
    private final Map<BaselineNoise, Long> drawnFor = new EnumMap<>(BaselineNoise.class);
    private final long[] reported = new long[MINUTES];

    BaselineDay(Simulation simulation, long seed) {
        this.simulation = simulation;
        this.seed = seed;
    }

    /** Returns the minute from which the key is listed, or 1440. From there on, {@link #reported} holds its values. */
    int report(Baseline baseline, KeyDay key) {
        if (!baseline.mayList(key)) {
            return MINUTES;
        }
        double[][] noise = noises.computeIfAbsent(baseline.noise(), _ -> new double[2][MINUTES]);
        if (!Objects.equals(drawnFor.put(baseline.noise(), key.key()), key.key())) {
            SplittableRandom random = new SplittableRandom(seed << 48 ^ key.key()).split();
            baseline.noise().draw(random, noise[0]);
            baseline.noise().draw(random, noise[1]);
        }
        return baseline.report(key, simulation.indexOf(baseline.cap()), noise[0], noise[1], reported);
    }

    long[] reported() {
        return reported;
    }
}
