package hushcount.cli.send;

import hushcount.cli.api.Failure;
import hushcount.client.HushcountClient;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Batches records from any source, and reports the refused ones in the order of the input. For one thread. */
public final class Uploader implements Destination {
    /** For batches that are not accounted for yet. While a shard is stuck, that is all of them, so it must hold many. */
    private static final int ROOM_BYTES = 128 << 20;
    /** What a batch leaves behind while it waits for an earlier one. */
    private static final int BYTES_PER_BATCH = 256;

    /** A stray time must not stop a connector. */
    private static final int MANY_EARLY = 100;

    private static final long THINNING_GAP_MILLIS = 100;

    private final HushcountClient client;
    private final Totals totals;
    private final Refusals refusals;
    private final Semaphore room = new Semaphore(ROOM_BYTES);
    private final Set<Sent> unjudged = ConcurrentHashMap.newKeySet();
    private final Set<List<String>> foundFields = ConcurrentHashMap.newKeySet();
    private final AtomicLong earlyInARow = new AtomicLong();
    private @Nullable Batch batch;
    private CompletableFuture<Receipt> accounted = Receipt.FINAL.atOnce();

    private record Judged(Receipt receipt, Collection<Refusals.Refused> refused) {}

    private record Sent(Batch batch, Share share) {}

    /** A batch's part of the room. */
    private final class Share {
        private int bytes;

        Share(long batchBytes) throws InterruptedException {
            bytes = (int) Math.min(ROOM_BYTES, BYTES_PER_BATCH + batchBytes);
            while (!room.tryAcquire(bytes, THINNING_GAP_MILLIS, TimeUnit.MILLISECONDS)) {
                for (Sent sent : unjudged) {
                    sent.batch.thin();
                    sent.share.shrinkTo(BYTES_PER_BATCH + sent.batch.memoryBytes());
                }
            }
        }

        synchronized void shrinkTo(long most) {
            int kept = (int) Math.min(bytes, most);
            room.release(bytes - kept);
            bytes = kept;
        }
    }

    public Uploader(HushcountClient client, Totals totals, Refusals refusals) {
        this.client = client;
        this.totals = totals;
        this.refusals = refusals;
    }

    @Override
    public void add(Row row) {
        if (batch == null) {
            batch = new Batch(client, refusals.needsRecords());
        }
        batch.add(row);
        if (batch.isFull()) {
            var _ = flush();
        }
    }

    @Override
    public void skip() {
        totals.addSkipped();
    }

    @Override
    public void lose(Refusals.Refused report, long records) {
        totals.addDeleted(records);
        accounted = flush().thenApply(before -> account(before, new Judged(Receipt.FINAL, List.of(report))));
    }

    @Override
    public CompletableFuture<Receipt> flush() {
        Batch full = batch;
        batch = null;
        if (accounted.isCompletedExceptionally()) {
            accounted.join();
        }
        if (full != null) {
            totals.addRead(full.buffer().size());
            Share share = Failure.unlessInterrupted(() -> new Share(full.memoryBytes()));
            Sent sent = new Sent(full, share);
            unjudged.add(sent);
            CompletableFuture<Judged> judged = judge(full).whenComplete((_, _) -> {
                unjudged.remove(sent);
                share.shrinkTo(BYTES_PER_BATCH + full.memoryBytes());
            });
            accounted = accounted.thenCombine(judged, this::account).whenComplete((_, _) -> share.shrinkTo(0));
        }
        return accounted;
    }

    private CompletableFuture<Judged> judge(Batch full) {
        return Failure.unlessInterrupted(() -> client.send(full.buffer())).thenCompose(verdicts -> {
            totals.add(verdicts);
            Receipt receipt = full.settle(verdicts);
            return receipt == Receipt.NO_VERDICT && full.refillAfter(verdicts)
                    ? judge(full)
                    : CompletableFuture.completedFuture(
                            new Judged(receipt.and(checkNewFields(full)).and(checkTimes(verdicts)), full.refused()));
        });
    }

    /** Until the options have found a new field in some record, those that lack it may be sound, and must be kept. */
    private Receipt checkNewFields(Batch full) {
        if (full.hasEvent()) {
            foundFields.add(full.fields());
        }
        boolean inDoubt = full.lostEvent() && !refusals.excusesLosses() && !foundFields.contains(full.fields());
        return inDoubt ? Receipt.NO_VERDICT : Receipt.FINAL;
    }

    private Receipt checkTimes(Verdicts verdicts) {
        int early = verdicts.count(Verdict.EARLY);
        boolean hasOthers = early + verdicts.count(Verdict.INVALID) < verdicts.size();
        long inARow = earlyInARow.updateAndGet(before -> hasOthers ? 0 : before + early);
        return inARow >= MANY_EARLY && !refusals.excusesLosses() ? Receipt.EARLY : Receipt.FINAL;
    }

    private Receipt account(Receipt before, Judged judged) {
        try {
            for (Refusals.Refused refused : judged.refused) {
                refusals.add(refused);
            }
            refusals.flush();
            return before.and(judged.receipt);
        } catch (IOException e) {
            throw new UncheckedIOException(new IOException("cannot write the refused events: " + e.getMessage(), e));
        }
    }
}
