package hushcount.bench.accuracy;

import hushcount.bench.Figures;
import hushcount.bench.accuracy.RollupSample.Events;
import hushcount.cli.plan.PlanCommand;
import hushcount.generator.CatalogueLines;
import hushcount.generator.EventText;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Calibration;
import hushcount.privacy.Interval;
import hushcount.privacy.KeptShare;
import hushcount.privacy.Tree;
import hushcount.privacy.estimate.DailyEstimator;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/**
 * Checks the short cut of {@link QuestionsBenchmark} key by key: one heavy day goes through it and through {@code hushcount replay}. If
 * both count the same events, each published count differs from the simulated one by its noise alone.
 */
@Command(
        name = "replayed-rollups",
        description = "Compares the simulated rollups by artist and label with a real replay of the same day.")
public final class ReplayedRollupsBenchmark implements Callable<Integer> {
    /** In standard deviations. A key this far over the threshold is listed whatever its noise, so listing selects nothing. */
    private static final double SURELY_LISTED = 4;

    private static final int LAST_MINUTE = Tree.MINUTES - 1;

    @Option(names = "--config", description = "The settings. Their kept shares are measured anew, on seed 1.")
    private Path config = Path.of("examples/tidewell.toml");

    @Option(names = "--listeners", description = "Listeners in the day.")
    private int listeners = 4000;

    @Option(names = "--seed", description = "Decides the day. A replay draws its own noise.")
    private long seed = 7;

    @Option(
            names = "--epsilon",
            description =
                    "At the settings' own, so few listeners would list few keys, and their tallies would tell nothing.")
    private double epsilon = 200;

    private record Key(Events simulated, JsonNode row) {
        long read(String column) {
            return row.required(column).longValue();
        }

        double errorOf(String column) {
            return (double) read(column) / simulated.raw().doubleValue() - 1;
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        int day = Math.toIntExact(Replay.FIRST_DAY.toEpochDay());
        Model model = new Model(Shape.TIDEWELL_FANS.withListeners(listeners), seed).onDay(day);
        try (Replay replay = new Replay()) {
            Path measured = measureKeptShares(replay.file("settings.toml"));
            Settings settings = SettingsToml.parse(Files.readString(measured));
            Calibration calibration = Calibration.of(settings.watch().addTo(settings.privacy(), "track"));
            RollupSample sample = new RollupSample(
                    model, day, calibration, IntStream.range(0, listeners).toArray());
            Path catalogue = replay.file("catalogue.csv");
            try (Writer lines = Files.newBufferedWriter(catalogue)) {
                new CatalogueLines(model, day, day).writeTo(lines);
            }
            replay.run(
                    List.of(model),
                    new EventText(model)::trackId,
                    "--config=" + measured,
                    "--catalogue=" + catalogue,
                    "--every=1d");
            new Figures()
                    .put("artists", compare(calibration, sample.artists, sample.byArtist, byNumber(replay, "artist")))
                    .put("labels", compare(calibration, sample.labels, sample.byLabel, byNumber(replay, "label")))
                    .print();
        }
        return 0;
    }

    /** As an operator would, since a table of another audience gives no estimates. */
    private Path measureKeptShares(Path measured) {
        int exitCode = new CommandLine(new PlanCommand())
                .execute(
                        "--shape=tidewell-fans",
                        "--listeners=" + listeners,
                        "--sample=60M",
                        "--epsilon=" + epsilon,
                        "--config=" + config,
                        "--ask=artist:21k:7d:10%",
                        "--ask=label:214k:7d:10%",
                        "--measure-only",
                        "--write-config=" + measured);
        if (exitCode != 0) {
            throw new IllegalStateException("plan ended with exit code " + exitCode);
        }
        return measured;
    }

    /** A generated catalogue has names such as "Artist 7". */
    private static Map<Integer, JsonNode> byNumber(Replay replay, String field) throws IOException {
        return replay.rowsOf(field, 0).stream()
                .collect(Collectors.toMap(
                        row -> Integer.parseInt(row.required(field).asString().substring(field.length() + 1)),
                        row -> row));
    }

    private static Figures compare(
            Calibration calibration, int keyIndex, Map<Integer, Events> simulated, Map<Integer, JsonNode> rows) {
        double stddev = calibration.stddev(keyIndex, LAST_MINUTE);
        double least = (double) calibration.threshold(keyIndex, LAST_MINUTE) + SURELY_LISTED * stddev;
        List<Key> keys = new ArrayList<>();
        simulated.forEach((number, events) -> {
            if (events.counted().doubleValue() >= least) {
                JsonNode row = rows.get(number);
                if (row == null) {
                    throw new IllegalStateException(
                            "the replay does not list key " + number + " of rollup " + keyIndex);
                }
                keys.add(new Key(events, row));
            }
        });
        List<KeptShare> table =
                calibration.parameters().keys().get(keyIndex).rule().kept().rows();
        List<Key> estimated =
                keys.stream().filter(key -> key.row.hasNonNull("estimate")).toList();
        ToDoubleFunction<Key> deviations =
                key -> ((double) key.read("count") - key.simulated.counted().doubleValue()) / stddev;
        return new Figures()
                .put("keys", keys.size())
                .put("mean_deviations", mean(keys, deviations))
                .put("rms_deviations", Math.sqrt(mean(keys, key -> Math.pow(deviations.applyAsDouble(key), 2))))
                .put("estimates", estimated.size())
                .put(
                        "estimates_as_simulated",
                        estimated.stream()
                                .filter(key -> key.read("estimate")
                                        == DailyEstimator.of(table, Interval.ofRow(key.read("count"), stddev), 0, 1)
                                                .value())
                                .count())
                .put(
                        "inside_interval",
                        estimated.stream()
                                .filter(key -> key.errorOf("estimate_low") <= 0 && key.errorOf("estimate_high") >= 0)
                                .count())
                .put("bias_of_counts", mean(keys, key -> key.errorOf("count")))
                .put("bias_of_estimates", mean(estimated, key -> key.errorOf("estimate")));
    }

    private static double mean(List<Key> keys, ToDoubleFunction<Key> figure) {
        return keys.stream().mapToDouble(figure).average().orElse(0);
    }
}
