package hushcount.cli.replay;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.cli.read.Download;
import hushcount.cli.read.ReleaseWalk;
import hushcount.cli.send.Progress;
import hushcount.cli.send.Totals;
import hushcount.cli.send.Uploader;
import hushcount.privacy.KeySpec;
import hushcount.server.config.Minutes;
import hushcount.server.config.Role;
import hushcount.server.config.Settings;
import hushcount.server.read.format.RowFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Feeds sorted events to a one-node cluster on a test clock, and writes its releases. */
final class Replay {
    /** An early event counts in its own minute, so the clock need not stop at every minute. */
    private static final Duration EARLINESS = Duration.ofMinutes(30);

    /** A ledger holds 16 MiB of rows for future minutes, and then waits for a clock that only we move. */
    private static final long MOST_BYTES_AHEAD = 8 << 20;

    private static final int ROW_OVERHEAD_BYTES = 64;
    private static final int WRITERS = 4;
    private static final long EVENTS_WORTH_OPTIMIZING = 2_000_000;

    private final Spool spool;
    private final List<Spool.Minute> minutes;
    private final Days days;
    private final List<KeySpec> keys;
    private final AtomicLong minutesWritten = new AtomicLong();
    private final CompletableFuture<Optional<Days>> daysToWrite = new CompletableFuture<>();

    /**
     * Where releases go. A release is written if it ends a span of {@code every} minutes since midnight. The first or
     * last day that is run is written in any case only if it is kept.
     */
    record Output(Path folder, RowFormat format, int every, boolean keepsFirstDay, boolean keepsLastDay) {}

    private interface Task {
        void run() throws IOException;
    }

    Replay(Spool spool, List<Spool.Minute> minutes, Days days, List<KeySpec> keys) {
        this.spool = spool;
        this.minutes = minutes;
        this.days = days;
        this.keys = keys;
    }

    LocalCluster startCluster(Settings settings) throws IOException {
        LocalCluster.Builder builder = LocalCluster.temporary()
                .nodes(1)
                .settings(new Settings(settings.privacy(), settings.lateness(), EARLINESS, 0))
                .testClock(start(days.firstMinute()));
        return (events() < EVENTS_WORTH_OPTIMIZING ? builder.javaOptions(LocalCluster.QUICK_START) : builder).start();
    }

    /** Returns the days that it wrote. */
    Optional<Days> run(LocalCluster cluster, Uploader uploader, Totals totals, Output output) {
        long readBefore = totals.read();
        long events = events();
        LocalNode node = cluster.nodes().getFirst();
        // Sending and writing both wait out an outage, but this node never comes back.
        CompletableFuture<Void> failure = node.onExit().thenApply(_ -> {
            throw new Failure("the throw-away node exited. The end of its log:\n" + node.logTail());
        });
        List<CompletableFuture<?>> tasks = new ArrayList<>();
        tasks.add(inBackground(() -> send(cluster, uploader), failure));
        tasks.add(inBackground(() -> chooseDays(cluster.api(Role.ANALYST), output), failure));
        IntStream.range(0, WRITERS)
                .forEach(turn ->
                        tasks.add(inBackground(() -> write(cluster.api(Role.ANALYST), output, turn), failure)));
        try (Progress _ = new Progress(() -> {
            long sent = totals.read() - readBefore;
            long written = minutesWritten.get();
            int toWrite = daysToWrite.getNow(Optional.empty()).orElse(days).minutes();
            return "%s  %s events, %s of %s minutes"
                    .formatted(
                            Progress.bar(((double) sent / events + (double) written / toWrite) / 2),
                            Totals.grouped(sent),
                            Totals.grouped(written),
                            Totals.grouped(toWrite));
        })) {
            CompletableFuture.anyOf(failure, CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new)))
                    .join();
        }
        return daysToWrite.join();
    }

    /** A key stays listed until midnight, so the day's last release tells. */
    boolean listsAKey(Api api, int day) {
        Instant release = start(Minutes.lastOf(day));
        return keys.stream()
                .anyMatch(
                        key -> Download.ofKey(api, key.fields(), RowFormat.JSON).hasRows(release));
    }

    private static CompletableFuture<?> inBackground(Task task, CompletableFuture<?> failure) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        Thread.ofPlatform().daemon().start(() -> {
            try {
                task.run();
                done.complete(null);
            } catch (Throwable e) {
                failure.completeExceptionally(e);
            }
        });
        return done;
    }

    private void send(LocalCluster cluster, Uploader uploader) throws IOException {
        int clock = days.firstMinute();
        long bytesAhead = 0;
        for (Spool.Minute minute : minutes) {
            // An event makes a row for each key and at most two tallies.
            bytesAhead += (minute.valueBytes + ROW_OVERHEAD_BYTES * minute.events) * (keys.size() + 2);
            if (minute.number - clock >= EARLINESS.toMinutes() || bytesAhead > MOST_BYTES_AHEAD) {
                uploader.flush().join();
                clock = minute.number;
                cluster.setClock(start(clock));
                bytesAhead = 0;
            }
            spool.sendTo(uploader, minute);
        }
        uploader.flush().join();
        cluster.setClock(start(days.lastMinute() + 1));
    }

    /**
     * One listener can decide which days are run, so an end that is not kept is cut back to a day that lists a key. A
     * day without events lists none, so running every day of the calendar would give the same choice. Nothing is
     * written before it is made, lest the files' times or an interrupted run show the other days.
     */
    private void chooseDays(Api api, Output output) throws IOException {
        if (output.keepsFirstDay() && output.keepsLastDay()) {
            daysToWrite.complete(Optional.of(days));
            return;
        }
        Instant end = start(days.lastMinute());
        new ReleaseWalk(
                        api,
                        end,
                        _ -> daysToWrite.complete(days.trimmedTo(day -> (output.keepsFirstDay() && day == days.first())
                                || (output.keepsLastDay() && day == days.last())
                                || listsAKey(api, day))))
                .follow(end);
    }

    /** The writers take turns, since a small release is mostly a wait for the disk. */
    private void write(Api api, Output output, int turn) throws IOException {
        Days chosen = daysToWrite.join().orElse(null);
        if (chosen == null) {
            return;
        }
        ReleaseWalk walk = new ReleaseWalk(api, start(chosen.firstMinute()), release -> {
            int ends = Minutes.of(release.toEpochMilli()) + 1;
            if (ends % output.every() == 0 && ends / output.every() % WRITERS == turn) {
                for (int key = 0; key < keys.size(); key++) {
                    List<String> fields = keys.get(key).fields();
                    Path folder = key == 0 ? output.folder() : output.folder().resolve(rollupFolder(fields));
                    Download.ofKey(api, fields, output.format()).saveIn(folder, release);
                }
                minutesWritten.addAndGet(output.every());
            }
        });
        walk.follow(start(chosen.lastMinute()));
    }

    private static String rollupFolder(List<String> fields) {
        return "by-" + String.join(",", fields.stream().map(Api::encode).toList());
    }

    private long events() {
        return minutes.stream().mapToLong(minute -> minute.events).sum();
    }

    private static Instant start(int minute) {
        return Instant.ofEpochMilli(Minutes.startMillis(minute));
    }
}
