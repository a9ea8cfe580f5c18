package hushcount.bench.counter;

import static hushcount.bench.counter.LoneCounter.MIDNIGHT;

import hushcount.bench.Figures;
import hushcount.bench.Processes;
import hushcount.formats.Minutes;
import hushcount.privacy.noise.Publisher;
import hushcount.server.counter.file.KeyId;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Page;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Genesis.HashKey;
import hushcount.server.settings.Settings;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The defaults are one node's part of 300 million keys on 64 nodes. Run it under {@code taskset} for one core. */
@Command(name = "counter", description = "One node's counters through a day: rows, minutes, reads, restart, archive.")
public final class CounterBenchmark implements Callable<Integer> {
    private static final int CHUNK_ROWS = 25_000;
    private static final String COUNTING = "counter";
    private static final String SAVING = "counter-saver";
    private static final String MERGING = "counter-archives";
    private static final double NANOS_PER_MILLI = 1e6;
    private static final int MINUTES_BETWEEN_MERGES = 12;
    private static final int TIMED_MINUTES = 12;
    private static final int TIMED_LOOK_UPS = 5000;
    private static final Duration QUIET = Duration.ofSeconds(1);

    @Option(names = "--shards", description = "Counter shards on the node.")
    private int shards = 6;

    @Option(names = "--keys", description = "Keys at the end.")
    private int keys = 14_000_000;

    @Option(names = "--listed", description = "Keys that become listed.")
    private int listed = 100_000;

    @Option(names = "--minutes", description = "Minutes that have rows.")
    private int minutes = 35;

    @Option(names = "--rows", description = "Rows in each of them.")
    private int rowsPerMinute = 2_000_000;

    @Option(
            names = "--hours",
            split = ",",
            description = "Only compare a release's and a look-up's processor time at these hours, such as 3,23.")
    private List<Integer> hours = List.of();

    private final Figures figures = new Figures();
    private final SplittableRandom random = new SplittableRandom(2);

    private interface Work {
        void run() throws InterruptedException;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        HashKey key = new HashKey(1, 2);
        Genesis genesis = new Genesis("bench", key, key, key, shards, List.of(), Settings.DEFAULT, List.of(), null);
        Path directory = Files.createTempDirectory("hushcount-counter");
        try (LoneCounter counter = new LoneCounter(genesis, directory)) {
            Rows rows = new Rows(genesis, listed);
            if (!hours.isEmpty()) {
                compareHours(counter, rows);
                figures.print();
                return 0;
            }
            count(counter, rows);
            double keyCount = counter.gauge("hushcount_counter_keys");
            double tables = counter.gauge("hushcount_counter_off_heap_bytes");
            figures.put("keys", keyCount)
                    .put("ram_bytes_per_key", tables / keyCount)
                    .put("state_mib", (long) (tables + size(directory)) >> 20)
                    .put("log_bytes_per_row", (size(directory) - keyCount * KeyId.BYTES) / minutes / rowsPerMinute);
            check(counter, rows);
            read(counter, "");
            figures.put("restart_ms", millis(counter::restart));
            check(counter, rows);
            figures.put("rest_of_day_ms", millis(() -> counter.publishThrough(MIDNIGHT + Minutes.PER_DAY - 1)));
            figures.put("archive_ms", millis(() -> {
                while (counter.gauge("hushcount_counter_keys") > 0) {
                    Thread.sleep(20);
                }
            }));
            figures.put("archive_mib", size(directory) >> 20);
            check(counter, rows);
            read(counter, "archive_");
        } finally {
            Directories.deleteTree(directory);
        }
        figures.print();
        return 0;
    }

    /** Each minute is saved before the next one's rows come, since a release waits for that. */
    private void count(LoneCounter counter, Rows rows) throws InterruptedException {
        double newShare = Math.min(1, (double) keys / minutes / rowsPerMinute);
        Histogram chunks = new Histogram(3);
        Histogram ends = new Histogram(3);
        Histogram saves = new Histogram(3);
        long rowCpu = 0;
        long endCpu = 0;
        long started = serviceCpuNanos();
        for (int minute = MIDNIGHT; minute < MIDNIGHT + minutes; minute++) {
            long opened = cpuNanos(COUNTING);
            for (int sent = 0; sent < rowsPerMinute; sent += CHUNK_ROWS) {
                List<Slice> chunk = rows.chunk(CHUNK_ROWS, newShare);
                chunks.recordValue(nanos(() -> counter.send(chunk)));
            }
            int closing = minute;
            long sealed = cpuNanos(COUNTING);
            long unsaved = cpuNanos(SAVING);
            ends.recordValue(nanos(() -> counter.publishThrough(closing)));
            rowCpu += sealed - opened;
            endCpu = Math.max(endCpu, cpuNanos(COUNTING) - sealed);
            counter.awaitSaved();
            saves.recordValue(Math.max(0, cpuNanos(SAVING) - unsaved));
            if ((minute + 1 - MIDNIGHT) % MINUTES_BETWEEN_MERGES == 0) {
                awaitMerges();
            }
        }
        figures.put("row_all_in_cpu_ns", (double) (serviceCpuNanos() - started) / minutes / rowsPerMinute)
                .put("row_cpu_ns", (double) rowCpu / minutes / rowsPerMinute)
                .put("row_saving_cpu_ns", (double) cpuNanos(SAVING) / minutes / rowsPerMinute)
                .put("minute_end_cpu_ms_worst", endCpu / NANOS_PER_MILLI)
                .put("save_cpu_ms_median", saves.getValueAtPercentile(50) / NANOS_PER_MILLI)
                .put("save_cpu_ms_worst", saves.getMaxValue() / NANOS_PER_MILLI)
                .put("row_ns_median", chunks.getValueAtPercentile(50) / CHUNK_ROWS)
                .put("row_ns_mean", chunks.getMean() / CHUNK_ROWS)
                .put("chunk_ms_worst", chunks.getMaxValue() / NANOS_PER_MILLI)
                .put("minute_end_ms_median", ends.getValueAtPercentile(50) / NANOS_PER_MILLI)
                .put("minute_end_ms_worst", ends.getMaxValue() / NANOS_PER_MILLI);
    }

    /** Every minute has the same number of rows. The figures are medians over the minutes that follow each hour. */
    private void compareHours(LoneCounter counter, Rows rows) throws InterruptedException {
        double newShare = Math.min(1, keys / (60.0 * hours.getLast() + TIMED_MINUTES) / rowsPerMinute);
        int minute = MIDNIGHT;
        for (int hour : hours) {
            Histogram releases = new Histogram(3);
            Histogram lookUps = new Histogram(3);
            for (; releases.getTotalCount() < TIMED_MINUTES; minute++) {
                for (int sent = 0; sent < rowsPerMinute; sent += CHUNK_ROWS) {
                    counter.send(rows.chunk(CHUNK_ROWS, newShare));
                }
                long sealed = cpuNanos(COUNTING + "|" + SAVING);
                counter.publishThrough(minute);
                counter.awaitDurable();
                // The first hour's look-ups must not pay for the compiler.
                lookUps(counter, minute < MIDNIGHT + 60 * hours.getFirst() ? 500 : 0, 1, minute);
                if (minute >= MIDNIGHT + 60 * hour) {
                    releases.recordValue(Math.max(0, cpuNanos(COUNTING + "|" + SAVING) - sealed));
                    counter.awaitSaved();
                    awaitMerges();
                    long before = cpuNanos(".*");
                    lookUps(counter, TIMED_LOOK_UPS, 1, minute);
                    lookUps.recordValue(Math.max(0, cpuNanos(".*") - before) / TIMED_LOOK_UPS);
                }
            }
            check(counter, rows);
            figures.put("keys_at_" + hour, counter.gauge("hushcount_counter_keys"))
                    .put("release_cpu_ms_at_" + hour, releases.getValueAtPercentile(50) / NANOS_PER_MILLI)
                    .put("lookup_cpu_ms_at_" + hour, lookUps.getValueAtPercentile(50) / NANOS_PER_MILLI);
        }
    }

    /** On a real clock a node has a whole minute to merge runs in the background. This waits until that thread has gone quiet. */
    private static void awaitMerges() throws InterruptedException {
        long before;
        do {
            before = cpuNanos(MERGING);
            Thread.sleep(QUIET);
        } while (cpuNanos(MERGING) - before > 5 * NANOS_PER_MILLI);
    }

    /** Throws unless every sampled key reads as its exact count plus its noise. */
    private static void check(LoneCounter counter, Rows rows) {
        Publisher publisher = new Publisher(counter.plan());
        int last = counter.day().proof().minute();
        rows.sample().forEach((number, count) -> {
            byte[] key = Rows.key(number);
            long read = counter.service()
                    .reader()
                    .lookUp(counter.view().topology(), counter.day(), List.of(key), new int[] {last})
                    .join()
                    .getFirst()
                    .count(0);
            if (read != publisher.publish(key, 0, key.length, Minutes.ofDay(last), count)) {
                throw new IllegalStateException("key " + number + " has a wrong count");
            }
        });
    }

    private void read(LoneCounter counter, String prefix) throws InterruptedException {
        CounterReader reader = counter.service().reader();
        int last = counter.day().proof().minute();
        int[] day = IntStream.rangeClosed(MIDNIGHT, last).toArray();
        figures.put(
                        prefix + "lookup_ms_p99",
                        lookUps(counter, 5000, 1, last).getValueAtPercentile(99) / NANOS_PER_MILLI)
                .put(
                        prefix + "lookup_100k_ms_worst",
                        lookUps(counter, 3, 100_000, last).getMaxValue() / NANOS_PER_MILLI)
                .put(
                        prefix + "series_ms_p99",
                        lookUps(counter, 300, 1, day).getValueAtPercentile(99) / NANOS_PER_MILLI);
        long[] rows = {0};
        figures.put(prefix + "release_ms", millis(() -> {
            for (Page page = null;
                    page == null || !page.last();
                    rows[0] += page.rows().size()) {
                byte[] after = page == null ? new byte[0] : page.next();
                page = reader.listed(counter.view().topology(), counter.day(), last, KeyFilter.all(0), after)
                        .join();
            }
        }));
        figures.put(prefix + "release_rows", rows[0]);
    }

    /** A tenth of the keys were never played. */
    private Histogram lookUps(LoneCounter counter, int times, int size, int... at) throws InterruptedException {
        Histogram took = new Histogram(3);
        for (int i = 0; i < times; i++) {
            List<byte[]> asked =
                    random.ints(size, 0, keys + keys / 9).mapToObj(Rows::key).toList();
            took.recordValue(nanos(() -> counter.service()
                    .reader()
                    .lookUp(counter.view().topology(), counter.day(), asked, at)
                    .join()));
        }
        return took;
    }

    /** Of every thread but the one that makes the rows, so with checkpoints, merges, the compiler and the collector. */
    private static long serviceCpuNanos() {
        return Processes.THIS.cpu().toNanos()
                - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    /** Unlike elapsed time, a busy machine changes it little. */
    private static long cpuNanos(String threadNames) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        return Arrays.stream(threads.getThreadInfo(threads.getAllThreadIds()))
                .filter(thread -> thread != null && thread.getThreadName().matches(threadNames))
                .mapToLong(thread -> threads.getThreadCpuTime(thread.getThreadId()))
                .sum();
    }

    private static long size(Path directory) throws IOException {
        return Directories.filesUnder(directory).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    private static double millis(Work work) throws InterruptedException {
        return nanos(work) / NANOS_PER_MILLI;
    }

    private static long nanos(Work work) throws InterruptedException {
        long started = System.nanoTime();
        work.run();
        return System.nanoTime() - started;
    }
}
