package hushcount.client;

import hushcount.wire.EventBatch;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Encoded events for one shard, each with the submission and index that its verdict goes to. */
final class Batch {
    /** Leaves room for one more event of the largest size. */
    private static final int FULL_BYTES = EventBatch.MAX_BYTES - 72 * 1024;

    private static final int USUAL_EVENT_BYTES = 52;

    private final List<String> fields;
    private final EventBatch.Writer writer;
    private Submission[] owners;
    private int[] indexes;

    Batch(List<String> fields, int expectedEvents) {
        int capacity = Math.clamp(expectedEvents, 4, FULL_BYTES / USUAL_EVENT_BYTES);
        this.fields = fields;
        writer = new EventBatch.Writer(fields, capacity * USUAL_EVENT_BYTES);
        owners = new Submission[capacity];
        indexes = new int[capacity];
    }

    int count() {
        return writer.count();
    }

    boolean isFull() {
        return writer.size() >= FULL_BYTES;
    }

    /** When the first event was handed to the client. */
    long sinceMillis() {
        return owners[0].sentMillis;
    }

    /** Adds an event, unless it turns out to need no sending. */
    void add(Submission owner, int index) {
        int position = count();
        if (owner.append(index, fields, writer)) {
            if (position == owners.length) {
                owners = Arrays.copyOf(owners, position * 2);
                indexes = Arrays.copyOf(indexes, position * 2);
            }
            owners[position] = owner;
            indexes[position] = index;
        }
    }

    EventBatch encoded() {
        return writer.finish();
    }

    void forEach(ObjIntConsumer<Submission> action) {
        for (int position = 0; position < count(); position++) {
            action.accept(owners[position], indexes[position]);
        }
    }

    /** This batch, or a copy without the events of submissions that were given up. */
    Batch live() {
        if (Arrays.stream(owners, 0, count()).noneMatch(Submission::isDone)) {
            return this;
        }
        Batch rest = new Batch(fields, 0);
        forEach(rest::add);
        return rest;
    }

    /** Hands out the verdicts, and passes on the events that have none yet. Returns whether any had one. */
    boolean judge(Verdicts verdicts, ObjIntConsumer<Submission> again) {
        boolean any = false;
        for (int position = 0; position < count(); position++) {
            if (verdicts.verdict(position) == Verdict.RETRY) {
                again.accept(owners[position], indexes[position]);
            } else {
                owners[position].judge(indexes[position], verdicts, position);
                any = true;
            }
        }
        return any;
    }
}
