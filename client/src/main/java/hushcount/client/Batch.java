package hushcount.client;

import hushcount.wire.EventBatch;
import hushcount.wire.Payload;
import hushcount.wire.Stamp;
import hushcount.wire.Verdicts;
import java.util.List;
import java.util.function.Consumer;

/** The runs of one try at one shard, and their number of events. */
record Batch(List<PendingRun> runs, int count) {
    Payload encode(List<String> fields, Stamp stamp) {
        EventBatch.Joiner joined = new EventBatch.Joiner(fields, count, stamp);
        for (PendingRun pending : runs) {
            pending.run.addTo(joined, fields);
        }
        return joined.finish();
    }

    /** Hands out the verdicts, and passes on the events that have none yet. */
    void judge(Verdicts verdicts, Consumer<PendingRun> again) {
        int from = 0;
        for (PendingRun pending : runs) {
            again.accept(pending.judge(verdicts, from));
            from += pending.run.count();
        }
    }
}
