package hushcount.server.raft.host;

import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.log.SnapshotFacts;
import hushcount.server.raft.log.SnapshotFetcher;
import hushcount.server.raft.log.SnapshotLabel;
import hushcount.server.raft.run.RatisRun;
import hushcount.server.raft.run.ReplicaParts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Takes in the snapshots that a replica does not write itself: a split's seed, the leader's in place of entries that are
 * gone, and the leader's to shorten the log of a replica that is still loading. Only the supervising thread calls it.
 */
final class SnapshotIntake {

    private final ReplicaParts parts;
    private final ReplicaFiles files;
    private final SnapshotFetcher fetcher;
    private long nextQuestionNanos = System.nanoTime();

    SnapshotIntake(ReplicaParts parts, SnapshotFetcher fetcher) {
        this.parts = parts;
        this.files = parts.files();
        this.fetcher = fetcher;
    }

    /** Returns a snapshot that can be installed only while the replica is stopped. */
    Optional<Path> step(RatisRun run) throws IOException, InterruptedException {
        if (Files.exists(files.seed())) {
            long lastIndex = run.standing().last().getIndex();
            // One that fails to read may be sound, and stays until the replica has its state from elsewhere.
            if (lastIndex >= SnapshotLabel.SEED.index() || !SnapshotLabel.failsToRead(files.seed())) {
                return ifAhead(files.seed(), lastIndex);
            }
        }
        if (fetcher.poll(coveredIndex(run))) {
            Optional<Path> copied = ifAhead(files.incoming(), coveredIndex(run));
            return copied.isPresent() && adoptWhileRunning(copied.get(), run) ? Optional.empty() : copied;
        }
        if (!run.driver().decides()) {
            askLeader(run);
        }
        return Optional.empty();
    }

    void cancel() throws InterruptedException {
        fetcher.cancel();
    }

    /** A copied snapshot is of use only beyond this. */
    private long coveredIndex(RatisRun run) {
        return run.driver().decides()
                ? run.commitIndex()
                : Math.max(files.snapshotLabel().index(), run.driver().loadedIndex());
    }

    private Optional<Path> ifAhead(Path snapshot, long index) throws IOException {
        // The lender may have folded since its offer.
        if (SnapshotLabel.checkedIndex(snapshot) > index
                && !SnapshotLabel.readFrom(snapshot).isFold()) {
            return Optional.of(snapshot);
        }
        files.discard(snapshot);
        return Optional.empty();
    }

    /** Ratis can go on if it has passed the snapshot's entries. An erasure needs a stop, to rewrite a segment. */
    private boolean adoptWhileRunning(Path copied, RatisRun run) throws IOException, InterruptedException {
        SnapshotLabel label = SnapshotLabel.readFrom(copied);
        if (label.index() > run.driver().getLastAppliedTermIndex().getIndex()
                || label.erasureIndex() > files.snapshotLabel().index()) {
            return false;
        }
        run.loader().pause();
        if (run.driver().decides()) {
            files.discard(copied);
        } else {
            parts.snapshotter().adopt(copied, run);
        }
        return true;
    }

    private void askLeader(RatisRun run) {
        GroupLink link = parts.link();
        String leader = run.leaderHint().orElse(link.self());
        if (!leader.equals(link.self()) && System.nanoTime() - nextQuestionNanos >= 0) {
            nextQuestionNanos = System.nanoTime() + link.tuning().purgeDelay().toNanos();
            var _ = link.snapshotOf(leader).thenAccept(its -> {
                if (isWorthCopying(its, run)) {
                    fetcher.offer(leader, its.index());
                }
            });
        }
    }

    private boolean isWorthCopying(SnapshotFacts its, RatisRun run) {
        return parts.snapshotter().isDue(run.log().weightBetween(coveredIndex(run), its.index()), its.bytes());
    }
}
