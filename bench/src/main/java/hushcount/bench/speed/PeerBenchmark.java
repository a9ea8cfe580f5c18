package hushcount.bench.speed;

import hushcount.bench.Figures;
import hushcount.bench.speed.ClusterTrial.Route;
import hushcount.bench.speed.Workload.Kind;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
        name = "peer",
        description = "hushcount and a Flink job in turn, on the same events and cores. Takes about 7 minutes.")
public final class PeerBenchmark implements Callable<Integer> {
    enum Case {
        HUSHCOUNT(""),
        FLINK("flink_"),
        CAPPED("capped_"),
        HTTP("http_"),
        HEAVY("heavy_"),
        FLINK_HEAVY("flink_heavy_"),
        FLINK_CAPPED("flink_capped_"),
        FLINK_KAFKA("flink_kafka_");

        private final String prefix;

        Case(String prefix) {
            this.prefix = prefix;
        }
    }

    @Mixin
    private SpeedOptions options = new SpeedOptions();

    @Option(names = "--minutes", description = "Measured minutes of each case.")
    private int minutes = 1;

    @Option(names = "--cases", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<Case> cases = List.of(Case.HUSHCOUNT, Case.FLINK, Case.CAPPED, Case.HTTP);

    @Option(names = "--flink-parallelism", description = "Tasks for each of the job's two keyed steps.")
    private int parallelism = Math.ceilDiv(SpeedOptions.CORES, 2);

    @Option(names = "--flink-java", split = " ", description = "The options of Flink's JVM.")
    private List<String> flinkJava = List.of(
            "-XX:+UseParallelGC",
            "-XX:+UseTransparentHugePages",
            "-XX:+UseCompactObjectHeaders",
            "-XX:InitialRAMPercentage=25",
            "-XX:MaxRAMPercentage=25");

    @Override
    public Integer call() throws IOException, InterruptedException {
        Figures figures = new Figures();
        Figures details = new Figures();
        for (Case which : cases) {
            String name = which.name().toLowerCase(Locale.ROOT);
            System.err.println("Running the case " + name + ".");
            JsonNode result = run(which);
            System.err.println(result);
            figures.put(
                            which.prefix + "events_per_cpu_s",
                            result.required("events_per_cpu_s").asLong())
                    .put(which.prefix + "max_lag_s", result.required("max_lag_s"));
            details.put(name, result);
        }
        figures.put("offered_per_s", options.workload(minutes).eventsPerSecond())
                .put("cores", SpeedOptions.CORES)
                .put("cases", details)
                .print();
        return ExitCode.OK;
    }

    private JsonNode run(Case which) throws IOException, InterruptedException {
        Workload workload = options.workload(minutes);
        return switch (which) {
            case HUSHCOUNT -> hushcount(workload, Route.JAVA_CLIENT);
            case CAPPED -> hushcount(workload.with(Kind.MOSTLY_CAPPED), Route.JAVA_CLIENT);
            case HEAVY -> hushcount(workload.with(Kind.HEAVY), Route.JAVA_CLIENT);
            case HTTP -> hushcount(workload, Route.HTTP);
            case FLINK -> flink(workload, false);
            case FLINK_CAPPED -> flink(workload.with(Kind.MOSTLY_CAPPED), false);
            case FLINK_HEAVY -> flink(workload.with(Kind.HEAVY), false);
            case FLINK_KAFKA -> flink(workload, true);
        };
    }

    private JsonNode hushcount(Workload workload, Route route) throws IOException, InterruptedException {
        try (ClusterTrial trial = ClusterTrial.start(options, workload)) {
            return trial.measure(route).json();
        }
    }

    private JsonNode flink(Workload workload, boolean kafka) throws IOException, InterruptedException {
        Path scratch = Files.createTempDirectory("hushcount-flink-");
        try {
            return new FlinkOrder(workload, kafka, parallelism, scratch.toString()).run(flinkJava);
        } finally {
            Directories.deleteTree(scratch);
        }
    }
}
