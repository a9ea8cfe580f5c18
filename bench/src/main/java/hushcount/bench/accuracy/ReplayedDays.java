package hushcount.bench.accuracy;

import hushcount.bench.Figures;
import hushcount.cli.plan.GeneratedPopulation;
import hushcount.cli.plan.KeyDay;
import hushcount.cli.plan.Simulation;
import hushcount.cli.plan.UsefulShare;
import hushcount.generator.Model;
import hushcount.privacy.Tree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** What {@code hushcount replay} wrote for some generated days. */
record ReplayedDays(Replay replay) {
    /** It shares no factor with the 32 minutes between anchors, so every phase of the noise is scored. */
    private static final int EVERY_MINUTES = 15;

    /** A listed key's estimate in one release. One that is null is -1, and an interval without an upper end has the largest. */
    private record Row(int minute, long estimate, long low, long high) {}

    /** Replays the model's first days at the default settings. */
    static ReplayedDays run(Model model, int days, double epsilon, Replay replay)
            throws IOException, InterruptedException {
        Path config = Files.writeString(replay.file("settings.toml"), "privacy.epsilon = " + epsilon);
        replay.run(
                IntStream.range(0, days).mapToObj(model::onDay).toList(),
                Integer::toString,
                "--config=" + config,
                "--every=" + EVERY_MINUTES + "m");
        return new ReplayedDays(replay);
    }

    /** Holds a day's releases against the raw counts that its simulation has. */
    Figures score(int day, Simulation truth) throws IOException {
        Map<Long, List<Row>> byKey = read(day);
        LongAdder rows = new LongAdder();
        LongAdder covered = new LongAdder();
        UsefulShare share = truth
                .forEachKey(() -> new UsefulShare(EVERY_MINUTES), (UsefulShare sum, KeyDay key) -> {
                    List<Row> listed = byKey.get(key.key());
                    if (listed != null) {
                        long[] estimates = new long[Tree.MINUTES];
                        for (Row row : listed) {
                            long raw = key.raw()[row.minute];
                            estimates[row.minute] = row.estimate;
                            rows.add(key.weight());
                            covered.add(row.low <= raw && raw <= row.high ? key.weight() : 0);
                        }
                        sum.add(key, listed.getFirst().minute, estimates);
                    }
                })
                .stream()
                .reduce(UsefulShare::merge)
                .orElseThrow();
        return new Figures()
                .put("useful_share", share.of(truth))
                .put("right_share", share.rightShare())
                .put("coverage", covered.doubleValue() / Math.max(1, rows.doubleValue()))
                .put("keys_listed", byKey.size())
                .put("caps", replay.capsOf(day));
    }

    private Map<Long, List<Row>> read(int day) throws IOException {
        int releasesInDay = Tree.MINUTES / EVERY_MINUTES;
        Map<Long, List<Row>> byKey = new HashMap<>();
        for (int release = 0; release < releasesInDay; release++) {
            for (JsonNode row : replay.rowsOf(day * releasesInDay + release)) {
                long key = GeneratedPopulation.key(
                        row.required("track").asInt(), row.required("region").asInt());
                byKey.computeIfAbsent(key, _ -> new ArrayList<>())
                        .add(new Row(
                                (release + 1) * EVERY_MINUTES - 1,
                                row.required("estimate").longValueOpt().orElse(-1),
                                row.required("estimate_low").longValue(),
                                row.required("estimate_high").longValueOpt().orElse(Long.MAX_VALUE)));
            }
        }
        return byKey;
    }
}
