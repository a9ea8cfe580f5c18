package hushcount.client;

import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Some of one buffer's events for one shard, in order, and encoded as a batch will carry them. They have all the
 * buffer's fields, since the cluster may come to need another. Immutable.
 */
final class EventRun {
    /** The objects that hold a run in a lane. */
    private static final int OVERHEAD_BYTES = 160;

    /** Holds every listener of the run. */
    final HashRange range;
    /** Each event's place in its buffer. */
    final int[] indexes;

    private final EventBatch events;
    private final long lastMillis;
    private final boolean mayHaveBadValues;

    /** Copies what the writer holds. */
    EventRun(EventBatch.Writer written, int[] indexes, HashRange range, boolean mayHaveBadValues) {
        this.range = range;
        this.indexes = indexes;
        this.mayHaveBadValues = mayHaveBadValues;
        events = written.finish().copy();
        lastMillis = written.lastMillis();
    }

    int count() {
        return indexes.length;
    }

    List<String> fields() {
        return events.fields();
    }

    /** At least what the events take in a batch. */
    int batchBytes() {
        return events.size();
    }

    int memoryBytes() {
        return OVERHEAD_BYTES + events.size() + Integer.BYTES * indexes.length;
    }

    /** Whether every event is known to have good values for these fields. */
    boolean surelyHas(List<String> needed) {
        return !mayHaveBadValues && fields().containsAll(needed);
    }

    /** The events that pass a test, which may be none. Their listeners must be in the range. */
    EventRun select(HashRange narrowed, Predicate<EventBatch.Cursor> test) {
        EventBatch.Writer kept = new EventBatch.Writer(fields(), events.size());
        int[] keptIndexes = new int[indexes.length];
        for (EventBatch.Cursor event = events.cursor(); event.next(); ) {
            if (test.test(event)) {
                keptIndexes[kept.count()] = indexes[event.index()];
                kept.copy(event);
            }
        }
        return new EventRun(kept, Arrays.copyOf(keptIndexes, kept.count()), narrowed, mayHaveBadValues);
    }

    /** There must be an event, and each must have good values for the batch's fields. */
    void addTo(EventBatch.Joiner batch, List<String> needed) {
        batch.add(needed.equals(fields()) ? events : new Projection(fields(), needed).of(events), lastMillis);
    }
}
