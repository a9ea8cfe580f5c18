package hushcount.cli.plan;

import hushcount.formats.Minutes;
import hushcount.generator.Model;
import hushcount.privacy.Calibration;
import hushcount.privacy.Parameters;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures a generated day that is too large to simulate whole. Regions share neither listeners nor keys, so one of each
 * range of sizes is simulated, with as many listeners as the range's smallest has. Its counts are multiplied to stand for
 * each region of the range. That multiplies their chance too, so the figures err low, where a {@link Projection}'s err high.
 */
public final class RegionByRegion {
    private static final int MINUTES = Minutes.PER_DAY;

    /** The regions that one stands for are at most so many times the size that is simulated, or its own limit is met. */
    private static final double RANGE = 3;

    private final int trial;
    private final Parameters parameters;
    private final UsefulShare estimates = new UsefulShare();
    private final UsefulShare counts = new UsefulShare();
    private final long[] raw = new long[MINUTES];
    private final long[] counted = new long[MINUTES];
    private double listed;

    private RegionByRegion(int trial, Parameters parameters) {
        this.trial = trial;
        this.parameters = parameters;
    }

    /** By setting. No region is simulated with more than about {@code mostEvents}. */
    public static List<Forecast> measure(Model model, double mostEvents, List<Calibration> settings, long seed) {
        int[] sizes = new int[model.shape().regions()];
        IntStream.range(0, model.shape().listeners()).forEach(listener -> sizes[model.regionOf(listener)]++);
        int most = Math.clamp((long) (mostEvents / model.shape().eventsPerListener()), 1, Integer.MAX_VALUE);
        List<RegionByRegion> scores = IntStream.range(0, settings.size())
                .mapToObj(trial -> new RegionByRegion(trial, settings.get(trial).parameters()))
                .toList();
        for (int first = 0, end; first < sizes.length; first = end) {
            end = endOfRange(sizes, first, most);
            int[] range = Arrays.copyOfRange(sizes, first, end);
            int size = Math.clamp(Arrays.stream(range).min().orElseThrow(), 1, most);
            RegionSample sample = new RegionSample(model, listenersOf(model, first), size, settings, seed);
            scores.parallelStream()
                    .forEach(score -> Arrays.stream(range).forEach(each -> score.add(sample, (double) each / size)));
        }
        return scores.stream().map(RegionByRegion::forecast).toList();
    }

    /** The generator numbers its regions from the largest down. */
    private static int endOfRange(int[] sizes, int first, int most) {
        int end = first + 1;
        while (end < sizes.length && sizes[end] >= Math.min(most, sizes[first] / RANGE)) {
            end++;
        }
        return end;
    }

    private static int[] listenersOf(Model model, int region) {
        return IntStream.range(0, model.shape().listeners())
                .filter(listener -> model.regionOf(listener) == region)
                .toArray();
    }

    private void add(RegionSample sample, double scale) {
        int rawColumn = sample.trials().size();
        addTo(raw, sample.total(rawColumn, scale));
        addTo(counted, sample.total(trial, scale));
        Releases releases = new Releases(sample.trials().get(trial), scale);
        for (int position = 0; position < sample.keys().size(); position++) {
            RegionSample.Key key = sample.keys().get(position);
            long[] exact = sample.total(position, trial, scale);
            int first = releases.mayList(exact[MINUTES - 1]) ? releases.publish(key.key(), exact) : MINUTES;
            if (first < MINUTES) {
                long[] ofKey = sample.total(position, rawColumn, scale);
                counts.add(ofKey, key.weight(), first, releases.counts());
                estimates.add(ofKey, key.weight(), first, releases.estimates(0, first));
                listed += key.weight();
            }
        }
    }

    private static void addTo(long[] sum, long[] part) {
        Arrays.setAll(sum, minute -> sum[minute] + part[minute]);
    }

    private Forecast forecast() {
        return Forecast.of(parameters, raw, counted, estimates, counts, Math.round(listed));
    }
}
