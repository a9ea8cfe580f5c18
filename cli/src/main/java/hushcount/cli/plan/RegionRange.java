package hushcount.cli.plan;

import hushcount.generator.Model;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Regions of about one size, for which some listeners of the first stand.
 *
 * @param first the number of the first region
 * @param scales by region, how many of its listeners each of the sample's stands for
 */
record RegionRange(int first, Population sample, List<Double> scales) {
    /** A range's largest region is at most so many times its smallest. */
    private static final double WIDTH = 3;

    /** A sample has as many listeners as its range's smallest region, but no more than about {@code mostEvents}. */
    static List<RegionRange> of(Model model, double mostEvents) {
        int[] sizes = new int[model.shape().regions()];
        IntStream.range(0, model.shape().listeners()).forEach(listener -> sizes[model.regionOf(listener)]++);
        int most = Math.clamp((long) (mostEvents / model.shape().eventsPerListener()), 1, Integer.MAX_VALUE);
        List<RegionRange> ranges = new ArrayList<>();
        for (int first = 0;
                first < sizes.length;
                first += ranges.getLast().scales.size()) {
            // The generator numbers its regions from the largest down.
            double least = sizes[first] / WIDTH;
            int[] range = Arrays.stream(sizes, first, sizes.length)
                    .takeWhile(size -> size >= least)
                    .toArray();
            int size = Math.clamp(Arrays.stream(range).min().orElseThrow(), 1, most);
            ranges.add(new RegionRange(
                    first,
                    new Some(model, listenersOf(model, first), size),
                    Arrays.stream(range).mapToObj(each -> (double) each / size).toList()));
        }
        return ranges;
    }

    private static int[] listenersOf(Model model, int region) {
        return IntStream.range(0, model.shape().listeners())
                .filter(listener -> model.regionOf(listener) == region)
                .toArray();
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared for equality.
    private record Some(Model model, int[] among, int listeners) implements Population {
        @Override
        public int groups() {
            return 1;
        }

        @Override
        public int groupOf(long key) {
            return 0;
        }

        @Override
        public List<String> valuesOf(long key) {
            return new GeneratedPopulation(model).valuesOf(key);
        }

        @Override
        public Reader reader() {
            Reader all = new GeneratedPopulation(model).reader();
            return (listener, diary) -> all.read(among[(int) ((listener + 0.5) * among.length / listeners)], diary);
        }
    }
}
