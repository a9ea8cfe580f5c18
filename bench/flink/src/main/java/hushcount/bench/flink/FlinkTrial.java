package hushcount.bench.flink;

import hushcount.bench.Processes;
import hushcount.bench.speed.FlinkOrder;
import hushcount.bench.speed.Window;
import hushcount.bench.speed.Workload;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.setup.Hosts;
import hushcount.formats.Json;
import hushcount.generator.Traffic;
import hushcount.generator.load.LoadDriver;
import hushcount.generator.load.Share;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.JobStatus;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;

/** Runs the job in this JVM, for one {@link FlinkOrder} given as JSON, and prints its figures. */
public final class FlinkTrial {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    /** The job reports that it runs before its tasks do. */
    private static final Duration SETTLING = Duration.ofSeconds(3);

    private FlinkTrial() {}

    public static void main(String[] args) {
        FlinkOrder order = Json.MAPPER.readValue(args[0], FlinkOrder.class);
        int exitCode = 0;
        try (Feed feed = order.job().fedByKafka() ? new KafkaFeed(Path.of(order.scratch())) : new DirectFeed()) {
            JobClient job = submit(order, feed);
            if (!Deadline.after(PATIENCE).await(() -> job.getJobStatus().join() == JobStatus.RUNNING)) {
                throw new Failure("the job did not start");
            }
            Deadline.sleep(SETTLING);
            measure(order.workload(), feed, order.job().dropsDuplicates());
            job.cancel().join();
        } catch (Exception e) {
            System.err.println("The Flink trial failed: " + Failure.describe(e));
            exitCode = 1;
        }
        System.exit(exitCode);
    }

    private static JobClient submit(FlinkOrder order, Feed feed) throws Exception {
        Map<String, String> settings = new HashMap<>(Map.of(
                "parallelism.default", String.valueOf(order.parallelism()),
                "pipeline.object-reuse", "true",
                "pipeline.generic-types", "false",
                "state.backend.type", "hashmap",
                "execution.checkpointing.mode", "EXACTLY_ONCE",
                // An exactly-once sink commits at checkpoints, so a release each minute needs one each minute.
                "execution.checkpointing.interval", "60 s",
                "execution.checkpointing.dir",
                        Path.of(order.scratch(), "checkpoints").toUri().toString(),
                "restart-strategy.type", "none",
                "heartbeat.timeout", "5 min",
                "io.tmp.dirs", order.scratch()));
        settings.put("taskmanager.memory.network.min", "512m");
        settings.put("taskmanager.memory.network.max", "512m");
        List.of("rest.bind-address", "jobmanager.bind-host", "taskmanager.bind-host")
                .forEach(name -> settings.put(name, Hosts.LOOPBACK));
        StreamExecutionEnvironment job =
                StreamExecutionEnvironment.createLocalEnvironment(Configuration.fromMap(settings));
        Calibration calibration = Calibration.of(order.workload().parameters());
        feed.source(job)
                .setParallelism(Math.ceilDiv(order.parallelism(), 4))
                .keyBy(Records::listener, Types.LONG)
                .filter(
                        order.job().dropsDuplicates()
                                ? new CapNewByListener(calibration)
                                : new CapByListener(calibration))
                .keyBy(Records::key, Types.STRING)
                .process(new CountByKey(new DayPlan(0, calibration, DaySecret.generate(new SecureRandom()))))
                .sinkTo(new DiscardingSink<>());
        return job.executeAsync("private counts");
    }

    private static void measure(Workload workload, Feed feed, boolean withIds) throws IOException {
        Instant begin = Instant.now();
        Traffic traffic = workload.traffic(begin);
        int threads = LoadDriver.threadsFor(workload.eventsPerSecond());
        try (LoadDriver driver =
                LoadDriver.start(traffic, Share.ALL, threads, begin, () -> feed.sender(traffic.model(), withIds))) {
            Window window = Window.measure(driver, workload, new Processes(feed.processes()));
            long taken = driver.score().acknowledged();
            long unread = taken - Meters.judged();
            if (!Deadline.after(PATIENCE).await(() -> Meters.judged() == taken)
                    || (workload.kind() == Workload.Kind.COUNTED && Meters.CAPPED.sum() > 0)) {
                throw new Failure("of %,d events the job counted %,d and capped %,d"
                        .formatted(taken, Meters.COUNTED.sum(), Meters.CAPPED.sum()));
            }
            window.figures()
                    .put("memory_mb", (window.serverBytes() + Processes.THIS.residentBytes()) >> 20)
                    .put("unread_at_end", unread)
                    .put("capped_share", Meters.CAPPED.doubleValue() / taken)
                    .put("released_rows", Meters.RELEASED_ROWS.sum())
                    .put("max_lag_s", Meters.LONGEST_LAG_MILLIS.get() / 1e3)
                    .print();
        }
    }
}
