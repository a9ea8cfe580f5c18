package hushcount.server.ledger;

import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import hushcount.wire.EventBatch;
import hushcount.wire.Ingest;
import hushcount.wire.MalformedException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;

/** Takes producers' requests apart for this node's copies, and puts their answers together. */
final class Intake {
    private final ClusterView cluster;
    private final Map<Integer, Copy> copies;
    private final LedgerReplicas replicas;
    private final ComingLeads comingLeads;
    private final Lease lease;
    private final BiPredicate<Copy, EventBatch> hasRoom;
    private final LedgerMetrics metrics;
    private final long mostUnansweredBytes;
    private final AtomicLong unansweredBytes = new AtomicLong();

    /** @param hasRoom whether a shard's nodes have the memory, the disk and the time for a batch */
    Intake(
            ClusterView cluster,
            Map<Integer, Copy> copies,
            LedgerReplicas replicas,
            ComingLeads comingLeads,
            Lease lease,
            BiPredicate<Copy, EventBatch> hasRoom,
            LedgerMetrics metrics,
            long mostUnansweredBytes) {
        this.mostUnansweredBytes = mostUnansweredBytes;
        this.cluster = cluster;
        this.copies = copies;
        this.replicas = replicas;
        this.comingLeads = comingLeads;
        this.lease = lease;
        this.hasRoom = hasRoom;
        this.metrics = metrics;
    }

    CompletableFuture<byte[]> answer(byte[] request) {
        List<CompletableFuture<Ingest.Outcome>> outcomes;
        boolean fitsHeap = unansweredBytes.get() < mostUnansweredBytes;
        try {
            outcomes = Ingest.decodeRequest(request).stream()
                    .map(part -> answerInTurn(part, fitsHeap))
                    .toList();
        } catch (MalformedException e) {
            return CompletableFuture.failedFuture(e);
        }
        // A part that waits keeps its whole request in the heap.
        int bytes = request.length;
        unansweredBytes.addAndGet(bytes);
        return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> unansweredBytes.addAndGet(-bytes))
                .thenApply(_ -> {
                    List<Ingest.Outcome> all = outcomes.stream()
                            .map(outcome -> withinLease(outcome.join()))
                            .toList();
                    all.forEach(metrics::count);
                    return Ingest.encodeAnswer(all);
                });
    }

    /** The lease may have run out while the batch was logged. */
    private Ingest.Outcome withinLease(Ingest.Outcome outcome) {
        return outcome instanceof Ingest.Judged && !lease.holds() ? new Ingest.Busy() : outcome;
    }

    /** A batch without events only asks who leads. */
    private CompletableFuture<Ingest.Outcome> answerInTurn(Ingest.Part part, boolean fitsHeap) {
        return fitsHeap && comingLeads.include(part.shard()) && part.batch().count() > 0
                ? comingLeads.turnOf(part.shard()).thenCompose(_ -> answer(part, true))
                : answer(part, fitsHeap);
    }

    private CompletableFuture<Ingest.Outcome> answer(Ingest.Part part, boolean fitsHeap) {
        Copy copy = copies.get(part.shard());
        View view = cluster.current();
        if (copy != null) {
            return copy.ingest(
                    part.batch(), fitsHeap && lease.holds() && copy.mayJudge(view) && hasRoom.test(copy, part.batch()));
        }
        boolean starting = view == null || replicas.gives(view, part.shard());
        return CompletableFuture.completedFuture(starting ? new Ingest.NotLeader(null) : new Ingest.StaleRoute());
    }
}
