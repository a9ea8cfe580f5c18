import hushcount.cli.plan.*;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import java.util.*;

/** Errors and minute-to-minute swings of listed keys. Arguments: seed, then audience sizes. */
public class Stability {
    static final class Sums {
        final Releases releases;
        // Index 0 is count and 1 is estimate.
        final double[] error = new double[2], step = new double[2], worstStep = new double[2];
        final UsefulShare[] useful = {new UsefulShare(), new UsefulShare()};
        double raw, steps;

        Sums(Releases releases) {
            this.releases = releases;
        }

        void add(KeyDay key) {
            int first = releases.mayList(key) ? releases.publish(key) : 1440;
            if (first == 1440) return;
            long[][] read = {releases.counts(), releases.estimates(key, first)};
            long[][] aim = {key.counted(0), key.raw()};
            for (int c = 0; c < 2; c++) {
                useful[c].add(key, first, read[c]);
                for (int m = first; m < 1440; m++) {
                    error[c] += Math.abs(read[c][m] - key.raw()[m]);
                    raw += key.raw()[m] / 2.0;
                    if (m == first) continue;
                    double swing = read[c][m] - read[c][m - 1] - (aim[c][m] - aim[c][m - 1]);
                    step[c] += swing * swing;
                    steps += 0.5;
                    worstStep[c] = Math.max(worstStep[c], Math.abs(swing));
                }
            }
        }

        Sums merge(Sums other) {
            for (int c = 0; c < 2; c++) {
                error[c] += other.error[c];
                step[c] += other.step[c];
                worstStep[c] = Math.max(worstStep[c], other.worstStep[c]);
                useful[c].merge(other.useful[c]);
            }
            raw += other.raw;
            steps += other.steps;
            return this;
        }
    }

    public static void main(String[] args) {
        long seed = Long.parseLong(args[0]);
        int noises = Integer.getInteger("noises", 8);
        Parameters parameters = Integer.getInteger("points") == null
                ? Parameters.DEFAULT
                : Parameters.DEFAULT.withCaps(new Caps(Integer.getInteger("points"), 4, 0, Repeats.SPACED));
        // The demo's kind of day: a small catalogue, so that even a small audience makes large keys.
        Shape shape = Boolean.getBoolean("hits") ? new Shape(1, 50, 0.9, 6, 2000, 12, 1.5, 0.1, 0.01, Shape.Turns.NATURAL) : Shape.REALISTIC;
        for (String size : List.of(args).subList(1, args.length)) {
            Population day = new GeneratedPopulation(new Model(shape.withListeners(Integer.parseInt(size)), seed));
            List<Trial> trials = new ArrayList<>();
            for (int noise = 0; noise < noises; noise++) trials.add(new Trial(parameters, day, 100 * seed + noise));
            Simulation simulation = new Simulation(day, 1, trials);
            Sums all = trials.stream()
                    .flatMap(trial -> simulation.forEachKey(() -> new Sums(new Releases(simulation, trial)), Sums::add).stream())
                    .reduce(Sums::merge)
                    .orElseThrow();
            for (int c = 0; c < 2; c++) {
                System.out.printf(
                        "%9s %-8s error %5.1f%%  swing RMS %5.0f worst %6.0f  useful %.3f%%%n",
                        size, c == 0 ? "count" : "estimate", 100 * all.error[c] / all.raw,
                        Math.sqrt(all.step[c] / all.steps), all.worstStep[c],
                        100 * all.useful[c].of(simulation) / noises);
            }
        }
    }
}
