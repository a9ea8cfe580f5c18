package hushcount.server.ledger.protocol;

import hushcount.server.ledger.state.DayRules;
import hushcount.wire.EventBatch;
import hushcount.wire.Verdicts;
import java.util.List;

/**
 * What a leader is asked to log: rules, a time and a split as in {@link Advance}, and then events.
 *
 * @param batches already validated. A request without any, such as a seal, passes earlier ones that wait for their slots.
 */
public record Request(List<DayRules> rules, long timeMillis, int splitChild, List<EventBatch> batches, Reply reply) {
    /** Gets exactly one call, on the judging thread. */
    public interface Reply {
        /**
         * All that the request led to is committed.
         *
         * @param verdicts for each batch
         * @param judgedMillis the shard's time when the last event was judged, which a later request may have moved on
         */
        void committed(List<Verdicts> verdicts, long judgedMillis);

        /** Any part of the request may or may not take effect. Events that did count are duplicates when they come again. */
        void failed();
    }
}
