package hushcount.bench.ledger;

import static hushcount.bench.ledger.JudgingOnceBenchmark.DAY;

import hushcount.bench.Figures;
import hushcount.env.Environment;
import hushcount.server.ledger.files.Limits;
import hushcount.server.ledger.files.Reading;
import hushcount.server.ledger.files.ShardFiles;
import hushcount.server.ledger.files.SlotInfo;
import hushcount.server.ledger.slot.Slot;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What a node that has just started must do before it can judge. Run it under {@code taskset} for one core. */
@Command(name = "opening", description = "The time that a new process takes to open a ledger's slots from their files.")
public final class OpeningBenchmark implements Callable<Integer> {
    @Parameters(description = "A folder that `judging-once --keep` has left.")
    @SuppressWarnings("NullAway.Init") // The parser sets it.
    private Path folder;

    @Option(names = "--gigabytes", description = "Open the shard again and again, until its slots take so much memory.")
    private double gigabytes = 2;

    @Option(names = "--readers", description = "Threads that open slots.")
    private int readers = 2;

    /** Each round restores the snapshot anew, so nothing that an earlier one has read is kept in this process. */
    @Override
    public Integer call() throws Exception {
        List<Slot> slots = new ArrayList<>();
        List<Double> shardSeconds = new ArrayList<>();
        long start = System.nanoTime();
        long memoryBytes = 0;
        long readBytes = 0;
        long readCount = 0;
        try (var threads = Executors.newFixedThreadPool(readers)) {
            while (memoryBytes < gigabytes * 1e9) {
                try (var files = ShardFiles.restore(
                                Environment.SYSTEM,
                                folder.resolve("opened"),
                                folder.resolve("leader/snapshot"),
                                Limits.DEFAULT);
                        Reading reading = files.reading()) {
                    List<Future<Slot>> opening = new ArrayList<>();
                    for (SlotInfo slot : reading.slots(DAY)) {
                        opening.add(threads.submit(() -> reading.open(DAY, slot.range())));
                    }
                    for (Future<Slot> opened : opening) {
                        slots.add(opened.get());
                        memoryBytes += slots.getLast().bytes();
                    }
                    readBytes += files.traffic().readBytes();
                    readCount += files.traffic().reads();
                }
                shardSeconds.add(Math.round((System.nanoTime() - start) / 1e7) / 100.0);
            }
        }
        Duration processorTime =
                ProcessHandle.current().info().totalCpuDuration().orElseThrow();
        new Figures()
                .put("slots", slots.size())
                .put("memory_gigabytes", memoryBytes / 1e9)
                .put("read_gigabytes", readBytes / 1e9)
                .put("reads", readCount)
                .put("seconds_until_each_shard", shardSeconds)
                .put("process_seconds", ManagementFactory.getRuntimeMXBean().getUptime() / 1e3)
                .put("process_cpu_seconds", processorTime.toMillis() / 1e3)
                .print();
        return 0;
    }
}
