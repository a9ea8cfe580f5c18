import hushcount.cli.plan.GeneratedPopulation;
import hushcount.cli.plan.KeyDay;
import hushcount.cli.plan.Releases;
import hushcount.cli.plan.Simulation;
import hushcount.cli.plan.Trial;
import hushcount.cli.plan.UsefulShare;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.estimate.Estimator;
import hushcount.privacy.Parameters;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Scores ways to list yesterday's keys on a second day, with and without yesterday as a prior for the estimate. */
public class Thresholds {
    static final int MINUTES = 1440;
    static final int READ_AT = 1375;

    static final double NEVER = 99;

    /**
     * Thresholds in standard deviations: for yesterday's large keys, its other listed ones, listed tracks in listed regions, and all keys.
     *
     * @param spread of the prior, relative to it; 0 for none
     */
    record Variant(double large, double listed, double crossed, double any, double spread) {}

    record Yesterday(Map<Long, Long> counts, Set<Long> listed, long large, long[] byRegion, Parameters next) {}

    public static void main(String[] args) {
        Shape shape = (args[0].equals("albums") ? Shape.ALBUMS : Shape.PLAYLISTS).withListeners(10_000_000);
        Model model = new Model(shape, 1);
        Yesterday yesterday = yesterday(model);
        Set<Long> tracks = yesterday.listed.stream().map(key -> key >> 8).collect(Collectors.toSet());
        Set<Long> regions = yesterday.listed.stream().map(key -> key & 255).collect(Collectors.toSet());
        System.out.printf("%d keys, %d tracks, %d regions%n", yesterday.listed.size(), tracks.size(), regions.size());
        List<Variant> variants = new ArrayList<>();
        for (double spread : new double[] {0, 0.1}) {
            for (double[] z : new double[][] {
                {NEVER, NEVER, NEVER, NEVER}, {5.5, NEVER, NEVER, NEVER}, {5.5, 7.5, NEVER, NEVER}, {5.5, 6.5, NEVER, NEVER},
                {5.5, 8.5, 9.5, NEVER}, {5.5, 7.5, 8.5, NEVER}, {5.5, 7.5, 8.5, 8.5}, {5.5, 7, 9.5, NEVER}, {6.5, 7.5, 9.5, NEVER},
                {5.5, 6.5, 7.5, NEVER}, {4.5, 5.5, 6.5, NEVER}, {8.5, 8.5, 8.5, 8.5}, {6.5, 6.5, 6.5, 6.5}
            }) {
                variants.add(new Variant(z[0], z[1], z[2], z[3], spread));
            }
        }
        var population = new GeneratedPopulation(model.onDay(1));
        Trial trial = new Trial(yesterday.next, population, 2);
        Simulation today = new Simulation(population, 1, List.of(trial));
        long[][] pace = new long[today.groups()][];
        Arrays.setAll(pace, region -> today.counted(0, region));
        double[] stddev = new double[MINUTES];
        Arrays.setAll(stddev, minute -> trial.plan().calibration().stddev(0, minute));
        System.out.println("noise at 31, 63, 95, 511, 735, 1375: "
                + Arrays.stream(new int[] {31, 63, 95, 511, 735, 1375}).mapToObj(m -> (int) stddev[m]).toList());
        List<Long> hits = population.model().hits().stream()
                .map(hit -> GeneratedPopulation.key(hit.track(), 0))
                .toList();
        record Scores(Releases releases, List<UsefulShare> shares) {}
        List<Scores> all = today.forEachKey(
                () -> new Scores(
                        new Releases(today, trial),
                        variants.stream().map(_ -> new UsefulShare()).toList()),
                (scores, key) -> {
                    if (key.total() < 150) {
                        return;
                    }
                    int usual = scores.releases.publish(key);
                    long[] counts = scores.releases.counts().clone();
                    if (hits.contains(key.key())) {
                        long start = Arrays.stream(key.raw()).filter(count -> count == 0).count();
                        StringBuilder line = new StringBuilder("hit: " + (usual - start));
                        for (double z : new double[] {2, 3, 4, 5, 6}) {
                            line.append(" | z %.0f: %d, every minute %d".formatted(z,
                                    first(counts, stddev, z, false, (int) start) - start,
                                    first(counts, stddev, z, true, (int) start) - start));
                        }
                        System.out.println(line);
                    }
                    long before = yesterday.counts.getOrDefault(key.key(), 0L);
                    boolean wasListed = yesterday.listed.contains(key.key());
                    boolean crossed = tracks.contains(key.key() >> 8) && regions.contains(key.key() & 255);
                    double spread = -1;
                    long[] estimates = null;
                    for (int i = 0; i < variants.size(); i++) {
                        Variant variant = variants.get(i);
                        double z = wasListed ? (before >= yesterday.large ? variant.large : variant.listed) : crossed ? variant.crossed : variant.any;
                        int listed = Math.min(usual, first(counts, stddev, z, false, 0));
                        if (listed == MINUTES) {
                            continue;
                        }
                        if (variant.spread != spread) {
                            spread = variant.spread;
                            double share = crossed && before > 200 ? (double) before / yesterday.byRegion[key.group()] : 0;
                            pull(counts, scores.releases.counts(), stddev, share, pace[key.group()], spread);
                            estimates = scores.releases.estimates(key, 0);
                        }
                        scores.shares.get(i).add(key, listed, estimates);
                    }
                });
        for (int i = 0; i < variants.size(); i++) {
            int index = i;
            UsefulShare share = all.stream().map(each -> each.shares.get(index)).reduce(UsefulShare::merge).orElseThrow();
            System.out.printf("%s %.2f (%.1f)%n", variants.get(i), 100 * share.of(today), 100 * share.rightShare());
        }
    }

    static int first(long[] counts, double[] stddev, double z, boolean everyMinute, int from) {
        for (int minute = from; minute < MINUTES; minute++) {
            if ((everyMinute || minute % 32 == 31) && counts[minute] >= z * stddev[minute]) {
                return minute;
            }
        }
        return MINUTES;
    }

    /** Moves each span's counts towards yesterday's share of the region, unless the anchor is 3 deviations from it. */
    static void pull(long[] counts, long[] pulled, double[] stddev, double share, long[] region, double spread) {
        for (int minute = 0; minute < MINUTES; minute++) {
            int anchor = Estimator.anchor(minute);
            double expected = share * region[anchor];
            double noise = stddev[anchor] * stddev[anchor];
            double doubt = spread * spread * expected * expected * MINUTES / (anchor + 1) + 2 * expected;
            double gap = counts[anchor] - expected;
            double weight = Math.max(doubt / (doubt + noise), 1 - 9 * noise / (gap * gap));
            pulled[minute] = counts[minute] - (share == 0 || spread == 0 ? 0 : Math.round((1 - weight) * gap));
        }
    }

    static Yesterday yesterday(Model model) {
        var population = new GeneratedPopulation(model);
        Trial trial = new Trial(Parameters.DEFAULT, population, 1);
        Simulation day = new Simulation(population, 1, List.of(trial));
        Map<Long, Long> counts = new ConcurrentHashMap<>();
        Set<Long> listed = ConcurrentHashMap.newKeySet();
        day.forEachKey(() -> new Releases(day, trial), (Releases releases, KeyDay key) -> {
            if (key.total() >= 150) {
                if (releases.publish(key) <= READ_AT) {
                    listed.add(key.key());
                }
                counts.put(key.key(), releases.counts()[READ_AT]);
            }
        });
        long[] byRegion = new long[day.groups()];
        Arrays.setAll(byRegion, region -> day.counted(0, region)[READ_AT]);
        return new Yesterday(counts, listed, 45 * trial.plan().calibration().floor(0), byRegion, trial.dayAfter(1));
    }
}
