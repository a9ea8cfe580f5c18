package hushcount.bench.accuracy;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.cli.plan.KeyDay;
import hushcount.cli.plan.Simulation;
import java.util.EnumMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What baselines report of one key after another. All share one draw of each kind of noise. One per thread. */
final class BaselineDay {
    /** In standard deviations. Keys that would need more to be listed are not worth a draw. */
    private static final double RAREST_PEAK = 5;

    private final Simulation simulation;
    private final long seed;
    private final Map<BaselineNoise, Draw> draws = new EnumMap<>(BaselineNoise.class);
    private final long[] reported = new long[MINUTES];

    BaselineDay(Simulation simulation, long seed) {
        this.simulation = simulation;
        this.seed = seed;
    }

    /** Returns the minute from which the key is listed, or 1440. From there on, {@link #reported} holds its values. */
    int report(Baseline baseline, KeyDay key, @Nullable Double known) {
        if (!baseline.mayList(key, known, RAREST_PEAK)) {
            return MINUTES;
        }
        Draw draw = draws.computeIfAbsent(baseline.noise(), Draw::new);
        draw.moveTo(key.key(), seed);
        return baseline.mayList(key, known, draw.peak)
                ? baseline.report(key, simulation.indexOf(baseline.cap()), known, draw.counts, draw.selection, reported)
                : MINUTES;
    }

    long[] reported() {
        return reported;
    }

    /** One key's noise of one kind. */
    private static final class Draw {
        private final BaselineNoise kind;
        private final double[] stddevs;
        private final double[] counts = new double[MINUTES];
        private final double[] selection = new double[MINUTES];
        private long key = -1;
        /** The highest of the noise, in standard deviations. */
        private double peak;

        Draw(BaselineNoise kind) {
            this.kind = kind;
            stddevs = IntStream.range(0, MINUTES).mapToDouble(kind::stddev).toArray();
        }

        void moveTo(long newKey, long seed) {
            if (newKey == key) {
                return;
            }
            key = newKey;
            SplittableRandom random = new SplittableRandom(seed << 48 ^ key).split();
            kind.draw(random, counts);
            kind.draw(random, selection);
            peak = 0;
            for (int minute = 0; minute < MINUTES; minute++) {
                peak = Math.max(peak, Math.max(counts[minute], selection[minute]) / stddevs[minute]);
            }
        }
    }
}
