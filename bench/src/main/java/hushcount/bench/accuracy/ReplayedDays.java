package hushcount.bench.accuracy;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.bench.Figures;
import hushcount.cli.Main;
import hushcount.cli.plan.GeneratedPopulation;
import hushcount.cli.plan.KeyDay;
import hushcount.cli.plan.Simulation;
import hushcount.cli.plan.UsefulShare;
import hushcount.formats.Json;
import hushcount.generator.ListenerDay;
import hushcount.generator.Model;
import hushcount.privacy.Tree;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** What {@code hushcount replay} wrote for some generated days. */
record ReplayedDays(Path releases) {
    private static final LocalDate FIRST_DAY = LocalDate.of(2026, 3, 2);

    /** It shares no factor with the 32 minutes between anchors, so every phase of the noise is scored. */
    private static final int EVERY_MINUTES = 15;

    /** A listed key's estimate in one release. One that is null is -1, and an interval without an upper end has the largest. */
    private record Row(int minute, long estimate, long low, long high) {}

    /** Replays the model's first days at the default settings. Each event is dated when it arrives. */
    static ReplayedDays run(Model model, int days, double epsilon, Path work) throws IOException, InterruptedException {
        Path config = Files.writeString(work.resolve("settings.toml"), "privacy.epsilon = " + epsilon);
        Path releases = work.resolve("releases");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(
                "-Xmx1g",
                "--enable-native-access=ALL-UNNAMED",
                "-Dhushcount.root=" + System.getProperty("hushcount.root")));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
        command.addAll(List.of("replay", "-", "--test", "--time-unit=ms", "--config=" + config, "--out=" + releases));
        command.addAll(List.of(
                "--every=" + EVERY_MINUTES + "m", "--from=" + FIRST_DAY, "--to=" + FIRST_DAY.plusDays(days - 1L)));
        Process replay = new ProcessBuilder(command)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.INHERIT)
                .start();
        try (Writer events = replay.outputWriter(UTF_8)) {
            events.write("event_id,user,track,region,time\n");
            for (int day = 0; day < days; day++) {
                write(model, day, events);
            }
        }
        if (replay.waitFor() != 0) {
            throw new IOException("the replay ended with exit code " + replay.exitValue());
        }
        return new ReplayedDays(releases);
    }

    private static void write(Model model, int day, Writer out) throws IOException {
        long midnight =
                FIRST_DAY.plusDays(day).atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
        ListenerDay events = new ListenerDay(model.onDay(day));
        for (int listener = 0; listener < model.shape().listeners(); listener++) {
            int size = events.load(listener);
            for (int event = 0; event < size; event++) {
                out.write(day + "-" + listener + "-" + event + "," + listener + "," + events.track(event) + ","
                        + events.region() + "," + (midnight + events.millisOfDay(event)) + "\n");
            }
        }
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
        JsonNode plan = Json.MAPPER
                .readTree(releases.resolve("replay.json"))
                .required("days")
                .required(day);
        return new Figures()
                .put("useful_share", share.of(truth))
                .put("right_share", share.rightShare())
                .put("coverage", covered.doubleValue() / Math.max(1, rows.doubleValue()))
                .put("keys_listed", byKey.size())
                .put("caps", plan.required("caps"));
    }

    private Map<Long, List<Row>> read(int day) throws IOException {
        int releasesInDay = Tree.MINUTES / EVERY_MINUTES;
        List<Path> files;
        try (Stream<Path> all = Files.list(releases)) {
            files = all.filter(file -> file.toString().endsWith(".ndjson"))
                    .sorted()
                    .toList();
        }
        Map<Long, List<Row>> byKey = new HashMap<>();
        for (int release = 0; release < releasesInDay; release++) {
            for (String line : Files.readAllLines(files.get(day * releasesInDay + release))) {
                JsonNode row = Json.MAPPER.readTree(line);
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
