package hushcount.bench.accuracy;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.Main;
import hushcount.formats.Json;
import hushcount.generator.ListenerDay;
import hushcount.generator.Model;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Puts generated days through {@code hushcount replay}, in a process of its own, and reads what it wrote. */
final class Replay implements AutoCloseable {
    static final LocalDate FIRST_DAY = LocalDate.of(2026, 3, 2);

    private final Path work;
    private final Path releases;

    Replay() throws IOException {
        work = Files.createTempDirectory("hushcount-replayed");
        releases = work.resolve("releases");
    }

    /** A place for an input, which is deleted with the rest. */
    Path file(String name) {
        return work.resolve(name);
    }

    /** The days follow each other from {@link #FIRST_DAY}. Each event is dated when it arrives. */
    void run(List<Model> days, IntFunction<String> trackIds, String... options)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + work,
                "-Dhushcount.root=" + System.getProperty("hushcount.root")));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
        command.addAll(List.of("replay", "-", "--test", "--time-unit=ms", "--out=" + releases));
        command.addAll(List.of("--from=" + FIRST_DAY, "--to=" + FIRST_DAY.plusDays(days.size() - 1L)));
        command.addAll(List.of(options));
        Process replay = new ProcessBuilder(command)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.INHERIT)
                .start();
        try (Writer events = replay.outputWriter(UTF_8)) {
            events.write("event_id,user,track,region,type,time\n");
            for (int day = 0; day < days.size(); day++) {
                write(days.get(day), day, trackIds, events);
            }
        }
        if (replay.waitFor() != 0) {
            throw new IOException("the replay ended with exit code " + replay.exitValue());
        }
    }

    private static void write(Model model, int day, IntFunction<String> trackIds, Writer out) throws IOException {
        long midnight =
                FIRST_DAY.plusDays(day).atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
        ListenerDay events = new ListenerDay(model);
        for (int listener = 0; listener < model.shape().listeners(); listener++) {
            int size = events.load(listener);
            for (int event = 0; event < size; event++) {
                out.write(day + "-" + listener + "-" + event + "," + listener + ","
                        + trackIds.apply(events.track(event))
                        + "," + events.region() + "," + events.type(event).text() + ","
                        + (midnight + events.millisOfDay(event)) + "\n");
            }
        }
    }

    /** The main key's rows in one of the written releases, which are numbered from 0. */
    List<JsonNode> rowsOf(int release) throws IOException {
        return rowsIn(releases, release);
    }

    /** The same for the rollup that has this field. */
    List<JsonNode> rowsOf(String field, int release) throws IOException {
        return rowsIn(namedWith(releases, field).getFirst(), release);
    }

    private static List<JsonNode> rowsIn(Path folder, int release) throws IOException {
        return Files.readAllLines(namedWith(folder, ".ndjson").get(release)).stream()
                .map(Json.MAPPER::readTree)
                .toList();
    }

    private static List<Path> namedWith(Path folder, String part) throws IOException {
        try (Stream<Path> all = Files.list(folder)) {
            return all.filter(each -> each.getFileName().toString().contains(part))
                    .sorted()
                    .toList();
        }
    }

    /** As the cluster chose them. */
    JsonNode capsOf(int day) {
        return Json.MAPPER
                .readTree(releases.resolve("replay.json"))
                .required("days")
                .required(day)
                .required("caps");
    }

    @Override
    public void close() throws IOException {
        Directories.deleteTree(work);
    }
}
