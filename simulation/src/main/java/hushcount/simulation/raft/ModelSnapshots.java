package hushcount.simulation.raft;

import hushcount.rpc.RpcException;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.log.SnapshotFacts;
import hushcount.server.raft.log.SnapshotFetcher;
import hushcount.server.raft.log.SnapshotLabel;
import hushcount.server.store.Directories;
import hushcount.server.store.FileCopier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;

/** Writes one replica's snapshots, lends them to followers, and copies a leader's. */
final class ModelSnapshots {
    private final ModelLink link;
    private final ReplicaFiles files;
    private final FileCopier copier;
    private final Semaphore nodeTurn;
    private final Runnable wake;
    private CompletableFuture<?> writing = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> fetching = CompletableFuture.completedFuture(null);
    private long logBytes;
    private boolean requested;
    private boolean rotten;
    private boolean fetched;
    private boolean seeded = true;

    private interface FileWork {
        void run() throws IOException;
    }

    ModelSnapshots(ModelLink link, ReplicaFiles files, FileCopier copier, Semaphore nodeTurn, Runnable wake) {
        this.link = link;
        this.files = files;
        this.copier = copier;
        this.nodeTurn = nodeTurn;
        this.wake = wake;
    }

    void applied(int bytes) {
        logBytes += bytes;
    }

    void request() {
        requested = true;
        wake.run();
    }

    void hurry() {
        if (logBytes > link.tuning().leastLogBytes() / 4) {
            request();
        }
    }

    boolean isDue() {
        return requested || rotten || logBytes > link.tuning().leastLogBytes();
    }

    void seedArrived() {
        seeded = true;
        wake.run();
    }

    boolean takeSeed() {
        boolean arrived = seeded;
        seeded = false;
        return arrived && Files.exists(files.seed());
    }

    boolean takeFetched() {
        boolean arrived = fetched;
        fetched = false;
        return arrived;
    }

    void fetchFrom(String leader) {
        if (fetching.isDone() && !fetched) {
            fetching = inBackground(() -> {
                copier.fetch(leader, SnapshotFetcher.KIND, Long.toString(link.groupId()), files.incoming());
                fetched = true;
                wake.run();
            });
        }
    }

    SnapshotFacts describe() {
        return new SnapshotFacts(files.snapshotLabel().index(), 0);
    }

    FileCopier.Offer offer() throws IOException {
        Path snapshot = files.snapshot().orElseThrow(() -> new IOException("there is no snapshot"));
        if (!files.snapshotIsSound()) {
            rotten = true;
            wake.run();
        }
        return FileCopier.Offer.wholeDirectory(snapshot);
    }

    void writeIfDue(ModelVoter run, ReplicatedMachine machine) throws IOException {
        if (!isDue() || !writing.isDone() || !run.health.isUp()) {
            return;
        }
        if (run.appliedIndex() <= files.snapshotLabel().position().getIndex() && !rotten) {
            requested = false;
            logBytes = 0;
        } else if (nodeTurn.tryAcquire()) {
            requested = false;
            rotten = false;
            logBytes = 0;
            try {
                begin(run, machine);
            } finally {
                var _ = writing.whenComplete((_, _) -> nodeTurn.release());
            }
        }
    }

    /** For a run that does not decide, and has passed the copied snapshot's last entry. */
    void adoptFetched(ModelVoter run) throws IOException {
        files.adopt(files.incoming());
        run.log.rewriteAfter(files.snapshotLabel().position().getIndex());
        var _ = run.sync();
        run.log.purgeThrough(files.snapshotLabel());
    }

    void awaitIdle() {
        CompletableFuture.allOf(writing, fetching).exceptionally(_ -> null).join();
    }

    private void begin(ModelVoter run, ReplicatedMachine machine) throws IOException {
        SnapshotLabel label = run.log.labelAt(run.appliedIndex());
        Directories.deleteTree(files.draft());
        ReplicatedMachine.Remainder remainder = machine.snapshot(Files.createDirectory(files.draft()));
        writing = inBackground(() -> {
                    remainder.write();
                    label.seal(files.draft());
                    files.adopt(files.draft());
                    if (run.health.isUp()) {
                        run.log.rewriteAfter(label.position().getIndex());
                        var _ = run.sync();
                        link.env().schedule(link.tuning().purgeDelay(), () -> run.log.purgeThrough(label));
                    }
                })
                .exceptionally(failure -> {
                    run.health.fail(RpcException.unwrap(failure));
                    wake.run();
                    return null;
                });
    }

    private CompletableFuture<Void> inBackground(FileWork work) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        work.run();
                    } catch (IOException e) {
                        throw new CompletionException(e);
                    }
                },
                link.env()::spawn);
    }
}
