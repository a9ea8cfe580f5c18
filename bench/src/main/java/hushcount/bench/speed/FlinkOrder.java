package hushcount.bench.speed;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * One run of a case that needs Flink or Kafka's brokers, which live in a module and a JVM of their own.
 *
 * @param parallelism tasks for each of the Flink job's keyed steps
 * @param nodes hushcount's nodes, and as many connectors
 */
public record FlinkOrder(Workload workload, Job job, int parallelism, int nodes, String scratch) {
    /** What takes the events, and from where. */
    public enum Job {
        FLINK_FROM_MEMORY,
        FLINK_FROM_KAFKA,
        FLINK_FROM_KAFKA_WITHOUT_DUPLICATES,
        HUSHCOUNT_FROM_KAFKA;

        public boolean fedByKafka() {
            return this != FLINK_FROM_MEMORY;
        }

        public boolean dropsDuplicates() {
            return this == FLINK_FROM_KAFKA_WITHOUT_DUPLICATES || this == HUSHCOUNT_FROM_KAFKA;
        }
    }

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
                "-Dhushcount.root=" + System.getProperty("hushcount.root"),
                "-Djava.io.tmpdir=" + scratch,
                "-cp",
                target + "/hushcount-flink.jar:" + target + "/lib/*",
                "hushcount.bench.flink." + (job == Job.HUSHCOUNT_FROM_KAFKA ? "ConnectorTrial" : "FlinkTrial"),
                Json.MAPPER.writeValueAsString(this)));
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
        List<String> lines = new String(process.getInputStream().readAllBytes(), UTF_8)
                .lines()
                .toList();
        if (process.waitFor() != 0) {
            throw new Failure("the trial ended with exit code " + process.exitValue());
        }
        return Json.MAPPER.readTree(lines.getLast());
    }
}
