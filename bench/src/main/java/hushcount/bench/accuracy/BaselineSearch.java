package hushcount.bench.accuracy;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.bench.Figures;
import hushcount.cli.plan.Simulation;
import hushcount.cli.plan.UsefulShare;
import hushcount.privacy.Parameters;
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
    private static final List<Double> SELECTION_SHARES = List.of(0.3, 0.4, 0.5, 0.6);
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

    BaselineSearch(Simulation simulation, long seed) {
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
                false);
    }

    Best sqlpAsPublished() {
        return best(
                AS_PUBLISHED.stream()
                        .map(cap -> Baseline.sqlpAsPublished(cap.events(), EPSILON, DELTA))
                        .toList(),
                false);
    }

    /** With {@code rescaled}, it is also told each region's exact ratio of raw to counted events, at no cost. */
    Best sqlpTuned(boolean rescaled) {
        return best(
                WITH_PER_KEY.stream()
                        .flatMap(cap ->
                                SELECTION_SHARES.stream().map(share -> Baseline.sqlpTuned(cap, share, EPSILON, DELTA)))
                        .toList(),
                rescaled);
    }

    private Best best(List<Baseline> settings, boolean rescaled) {
        Map<EventCap, double[][]> ratios =
                WITH_PER_KEY.stream().filter(_ -> rescaled).collect(Collectors.toMap(cap -> cap, this::ratios));
        record Scores(BaselineDay day, List<UsefulShare> shares) {}
        List<Scores> parts = simulation.forEachKey(
                () -> new Scores(
                        new BaselineDay(simulation, seed),
                        settings.stream().map(_ -> new UsefulShare()).toList()),
                (scores, key) -> {
                    for (int index = 0; index < settings.size(); index++) {
                        int first = scores.day.report(settings.get(index), key);
                        if (first < MINUTES) {
                            long[] reported = scores.day.reported();
                            double[][] ratio = ratios.get(settings.get(index).cap());
                            if (ratio != null) {
                                Arrays.setAll(
                                        reported, minute -> Math.round(reported[minute] * ratio[key.group()][minute]));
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

    /** By group and minute. */
    private double[][] ratios(EventCap cap) {
        return IntStream.range(0, simulation.groups())
                .mapToObj(group -> {
                    long[] raw = simulation.raw(group);
                    long[] counted = simulation.counted(simulation.indexOf(cap), group);
                    return IntStream.range(0, MINUTES)
                            .mapToDouble(minute -> (double) raw[minute] / Math.max(1, counted[minute]))
                            .toArray();
                })
                .toArray(double[][]::new);
    }
}
