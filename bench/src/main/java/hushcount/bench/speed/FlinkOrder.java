package hushcount.bench.speed;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** One run of the Flink job, which lives in its own module and JVM. */
public record FlinkOrder(Workload workload, boolean kafka, int parallelism, String scratch) {

    public static final String ERRORS_ONLY = "-Dlogback.configurationFile=errors-only.xml";

    /** Runs it, and returns the figures that it printed. */
    JsonNode run(List<String> javaOptions) throws IOException, InterruptedException {
        Path target = Path.of(System.getProperty("hushcount.root"), "bench/flink/target");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(javaOptions);
        command.addAll(List.of(
                "--sun-misc-unsafe-memory-access=allow",
                "--enable-native-access=ALL-UNNAMED",
                ERRORS_ONLY,
                "-Djava.io.tmpdir=" + scratch,
                "-cp",
                target + "/hushcount-flink.jar:" + target + "/lib/*",
                "hushcount.bench.flink.FlinkTrial",
                Json.MAPPER.writeValueAsString(this)));
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
        List<String> lines = new String(process.getInputStream().readAllBytes(), UTF_8)
                .lines()
                .toList();
        if (process.waitFor() != 0) {
            throw new Failure("the Flink job ended with exit code " + process.exitValue());
        }
        return Json.MAPPER.readTree(lines.getLast());
    }
}
