package hushcount.server.ledger.leader;

import hushcount.wire.EventBatch;
import hushcount.wire.Ingest;
import hushcount.wire.Verdicts;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;

/** A producer's batch on its way to the log. Events that were shed from it keep the verdict {@code retry}. */
final class Part {
    final EventBatch batch;
    final long arrivalNanos;
    final CompletableFuture<Ingest.Outcome> outcome = new CompletableFuture<>();

    private final BitSet shed;

    Part(EventBatch offered, BitSet shed, long arrivalNanos) {
        this.batch = shed.isEmpty() ? offered : without(offered, shed);
        this.shed = shed;
        this.arrivalNanos = arrivalNanos;
    }

    void answer(Verdicts ofBatch) {
        outcome.complete(new Ingest.Judged(shed.isEmpty() ? ofBatch : withGaps(ofBatch)));
    }

    private Verdicts withGaps(Verdicts ofBatch) {
        Verdicts all = new Verdicts(ofBatch.size() + shed.cardinality());
        for (int kept = 0, index = -1; kept < ofBatch.size(); kept++) {
            index = shed.nextClearBit(index + 1);
            all.copy(index, ofBatch, kept);
        }
        return all;
    }

    private static EventBatch without(EventBatch offered, BitSet shed) {
        EventBatch.Writer kept = new EventBatch.Writer(offered.fields());
        for (EventBatch.Cursor event = offered.cursor(); event.next(); ) {
            if (!shed.get(event.index())) {
                kept.copy(event);
            }
        }
        return kept.finish(offered.stamp());
    }
}
