package hushcount.server.ledger;

import hushcount.env.Clock;
import hushcount.server.ledger.files.OpenRuns;
import hushcount.server.ledger.protocol.SplitSlots;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What this node's parents have left to the children that they split off, until those load. Every batch needs every shard, so all producers
 * would wait while a child read its listeners again. Nothing here is needed for safety: a child without it opens its slots from its files.
 * Thread-safe.
 */
final class Inheritances implements AutoCloseable {
    /** A child that has not loaded by then is not coming, and its slots only take memory. */
    static final Duration UNCLAIMED_FOR = Duration.ofSeconds(30);

    /**
     * @param seedFiles the {@linkplain hushcount.server.ledger.files.Capture#listingIn listing} of the child's first snapshot
     * @param slots completes once the parent's judge has come to the split
     * @param slotBytes they take no more than this
     * @param oldestDay of which they may have listeners
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Inheritance(
            byte[] seedFiles, OpenRuns runs, CompletableFuture<SplitSlots> slots, long slotBytes, int oldestDay) {
        void discard() {
            var _ = slots.thenAccept(SplitSlots::close);
        }
    }

    private record Left(Inheritance inheritance, long atNanos) {}

    private final Clock clock;
    private final Map<Integer, Left> byChild = new HashMap<>();

    Inheritances(Clock clock) {
        this.clock = clock;
    }

    synchronized void leave(int child, Inheritance inheritance) {
        discard(child);
        byChild.put(child, new Left(inheritance, clock.nanoTime()));
    }

    synchronized boolean areLeftFor(int child) {
        return byChild.containsKey(child);
    }

    /** They suit any snapshot, since each is known by its file. */
    synchronized OpenRuns runsFor(int child) {
        Left left = byChild.get(child);
        return left == null ? OpenRuns.NONE : left.inheritance.runs;
    }

    /**
     * For a child that loads a snapshot with that listing. Files have random names and never change, so the same listing means the same
     * listeners. Any other snapshot may be later than the split, or belong to another history, and gets nothing.
     */
    synchronized Optional<Inheritance> claim(int child, byte[] snapshotFiles) {
        Left left = byChild.get(child);
        if (left == null || !Arrays.equals(left.inheritance.seedFiles, snapshotFiles)) {
            discard(child);
            return Optional.empty();
        }
        byChild.remove(child);
        return Optional.of(left.inheritance);
    }

    /** To be repeated. It also erases listeners whose day is over. */
    synchronized void discardUnclaimed(int firstKeptDay) {
        for (int child : List.copyOf(byChild.keySet())) {
            Left left = byChild.get(child);
            if (left != null
                    && (left.inheritance.oldestDay < firstKeptDay
                            || clock.nanoTime() - left.atNanos > UNCLAIMED_FOR.toNanos())) {
                discard(child);
            }
        }
    }

    @Override
    public synchronized void close() {
        List.copyOf(byChild.keySet()).forEach(this::discard);
    }

    private void discard(int child) {
        Optional.ofNullable(byChild.remove(child)).ifPresent(left -> left.inheritance.discard());
    }
}
