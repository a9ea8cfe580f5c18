package hushcount.bench.accuracy;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.bench.Figures;
import hushcount.cli.plan.Simulation;
import hushcount.cli.plan.UsefulShare;
import hushcount.privacy.Parameters;
import hushcount.privacy.estimate.older.HalvesEstimator;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds each baseline's best setting on the very day that it is scored on, which favours the baselines. */
final class BaselineSearch {
    private static final double EPSILON = Parameters.DEFAULT.epsilon();
    private static final double DELTA = Parameters.DEFAULT.delta();
    private static final double USUAL_TIMES_AUDIENCE = 4;
    private static final double MOST_TIMES_AUDIENCE = 32;
    private static final List<Double> SELECTION_SHARES = List.of(0.3, 0.4, 0.5, 0.6);
    private static final List<Double> SHARES_BESIDE_KNOWN_KEYS = List.of(0.03, 0.1, 0.3);
    private static final List<EventCap> WITH_PER_KEY = Stream.of(
                    caps(1, 12, 24, 40),
                    caps(2, 64),
                    caps(4, 160, 200, 256),
                    caps(5, 256),
                    caps(6, 160, 200, 256),
                    caps(8, 128, 160, 200, 256, 320),
                    caps(12, 160, 200, 256, 320),
                    caps(16, 256))
            .flatMap(caps -> caps)
            .toList();
    private static final List<EventCap> AS_PUBLISHED =
            Stream.of(80, 128, 200).map(events -> new EventCap(events, events)).toList();

    /** The boundings that the simulation must have. */
    static final List<EventCap> CAPS =
            Stream.concat(WITH_PER_KEY.stream(), AS_PUBLISHED.stream()).toList();

    /** A baseline's best setting and its useful share. */
    record Best(Baseline baseline, double usefulShare) {
        Figures figures() {
            return new Figures().put("useful_share", usefulShare).put("setting", baseline.toString());
        }
    }

    private final Simulation simulation;
    private final long seed;
    private final int step;

    /** Scores one minute in each step. */
    BaselineSearch(Simulation simulation, long seed, int step) {
        this.step = step;
        this.simulation = simulation;
        this.seed = seed;
    }

    private static Stream<EventCap> caps(int perKey, int... events) {
        return Arrays.stream(events).mapToObj(each -> new EventCap(each, perKey));
    }

    Best single(BaselineNoise noise) {
        return best(
                WITH_PER_KEY.stream()
                        .map(cap -> Baseline.single(noise, cap, EPSILON, DELTA))
                        .toList(),
                false,
                Map.of());
    }

    Best sqlpAsPublished() {
        return best(
                AS_PUBLISHED.stream()
                        .map(cap -> Baseline.sqlpAsPublished(cap.events(), EPSILON, DELTA))
                        .toList(),
                false,
                Map.of());
    }

    Best sqlpTuned() {
        return best(tunings(SELECTION_SHARES, 1), false, Map.of());
    }

    /**
     * How many times the audience a tuned DP-SQLP needs for this useful share. Its share grows by a nearly fixed step with each
     * doubling, so it is tuned at the powers of two on either side.
     */
    double timesAudienceFor(double usefulShare) {
        double near = USUAL_TIMES_AUDIENCE;
        double atNear = sqlpTunedFor(near);
        double factor = atNear < usefulShare ? 2 : 0.5;
        double atFar = sqlpTunedFor(near * factor);
        while ((atFar < usefulShare) == (atNear < usefulShare)) {
            if (Math.max(near, 1 / near) > MOST_TIMES_AUDIENCE) {
                return Double.NaN;
            }
            near *= factor;
            atNear = atFar;
            atFar = sqlpTunedFor(near * factor);
        }
        return near * Math.pow(factor, (usefulShare - atNear) / (atFar - atNear));
    }

    private double sqlpTunedFor(double timesAudience) {
        return best(tunings(SELECTION_SHARES, timesAudience), false, Map.of()).usefulShare();
    }

    /**
     * Tuned anew with hushcount's post-processing: its values are carried from the anchor minutes and scaled up, by each
     * region's exact figures and at no cost, and these keys are listed at their lower thresholds.
     */
    Best sqlpWithEstimates(Map<Long, Double> knownKeys) {
        return best(tunings(knownKeys.isEmpty() ? SELECTION_SHARES : SHARES_BESIDE_KNOWN_KEYS, 1), true, knownKeys);
    }

    private static List<Baseline> tunings(List<Double> selectionShares, double timesAudience) {
        return WITH_PER_KEY.stream()
                .flatMap(cap -> selectionShares.stream()
                        .map(share -> Baseline.sqlpTuned(cap, share, EPSILON, DELTA, timesAudience)))
                .toList();
    }

    private Best best(List<Baseline> settings, boolean estimates, Map<Long, Double> knownKeys) {
        long[][] raw = IntStream.range(0, simulation.groups())
                .mapToObj(simulation::raw)
                .toArray(long[][]::new);
        Map<EventCap, long[][]> counted =
                WITH_PER_KEY.stream().filter(_ -> estimates).collect(Collectors.toMap(cap -> cap, this::counted));
        record Scores(BaselineDay day, List<UsefulShare> shares) {}
        List<Scores> parts = simulation.forEachKey(
                () -> new Scores(
                        new BaselineDay(simulation, seed),
                        settings.stream().map(_ -> new UsefulShare(step)).toList()),
                (scores, key) -> {
                    Double known = knownKeys.get(key.key());
                    for (int index = 0; index < settings.size(); index++) {
                        int first = scores.day.report(settings.get(index), key, known);
                        if (first < MINUTES) {
                            long[] reported = scores.day.reported();
                            long[][] ofCap = counted.get(settings.get(index).cap());
                            if (ofCap != null) {
                                estimate(reported, first, raw[key.group()], ofCap[key.group()]);
                            }
                            scores.shares.get(index).add(key, first, reported);
                        }
                    }
                });
        return IntStream.range(0, settings.size())
                .mapToObj(index -> new Best(
                        settings.get(index),
                        parts.stream()
                                .map(part -> part.shares.get(index))
                                .reduce(UsefulShare::merge)
                                .orElseThrow()
                                .of(simulation)))
                .max(Comparator.comparingDouble(Best::usefulShare))
                .orElseThrow();
    }

    /** Goes backwards, so that each anchor is read before it is replaced. */
    private static void estimate(long[] reported, int first, long[] groupRaw, long[] groupCounted) {
        for (int minute = MINUTES - 1; minute >= first; minute--) {
            int from = HalvesEstimator.anchor(minute) < first ? minute : HalvesEstimator.anchor(minute);
            reported[minute] = Math.round((double) reported[from] * groupRaw[minute] / Math.max(1, groupCounted[from]));
        }
    }

    /** By group and minute. */
    private long[][] counted(EventCap cap) {
        return IntStream.range(0, simulation.groups())
                .mapToObj(group -> simulation.counted(simulation.indexOf(cap), group))
                .toArray(long[][]::new);
    }
}
