package hushcount.client;

import hushcount.wire.Bounds;
import hushcount.wire.EventBatch;
import hushcount.wire.Stamp;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Encoded events for one shard, each with the submission and index that its verdict goes to. */
final class Batch {
    /** Leaves room for one more event of the largest size. */
    private static final int FULL_BYTES = EventBatch.MAX_BYTES - 72 * 1024;

    private static final int USUAL_EVENT_BYTES = 52;

    private final List<String> fields;
    private final EventBatch.Writer writer;
    /** Consecutive events of one submission make a run, which ends where the next starts. */
    private final List<Run> runs = new ArrayList<>();

    private @Nullable Submission lastOwner;
    private int[] indexes;

    private record Run(Submission owner, int start) {}

    Batch(List<String> fields, int expectedEvents) {
        int capacity = Bounds.clamp(expectedEvents, 4, FULL_BYTES / USUAL_EVENT_BYTES);
        this.fields = fields;
        writer = new EventBatch.Writer(fields, capacity * USUAL_EVENT_BYTES);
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
        return runs.get(0).owner().sentMillis;
    }

    /** Adds an event, unless it turns out to need no sending. */
    @SuppressWarnings("ReferenceEquality")
    void add(Submission owner, int index) {
        int position = count();
        if (owner.append(index, fields, writer)) {
            if (position == indexes.length) {
                indexes = Arrays.copyOf(indexes, position * 2);
            }
            if (owner != lastOwner) {
                lastOwner = owner;
                runs.add(new Run(owner, position));
            }
            indexes[position] = index;
        }
    }

    EventBatch encoded(Stamp stamp) {
        return writer.finish(stamp);
    }

    void forEach(ObjIntConsumer<Submission> action) {
        for (int run = 0; run < runs.size(); run++) {
            for (int position = runs.get(run).start(); position < endOf(run); position++) {
                action.accept(runs.get(run).owner(), indexes[position]);
            }
        }
    }

    private int endOf(int run) {
        return run + 1 < runs.size() ? runs.get(run + 1).start() : count();
    }

    /** This batch, or a copy without the events of submissions that were given up. */
    Batch live() {
        if (runs.stream().noneMatch(run -> run.owner().isDone())) {
            return this;
        }
        Batch rest = new Batch(fields, 0);
        forEach(rest::add);
        return rest;
    }

    /** Its events in order, as batches of at most so many. */
    List<Batch> cut(int events) {
        List<Batch> pieces = new ArrayList<>(List.of(new Batch(fields, events)));
        forEach((owner, index) -> {
            if (pieces.get(pieces.size() - 1).count() == events) {
                pieces.add(new Batch(fields, events));
            }
            pieces.get(pieces.size() - 1).add(owner, index);
        });
        return pieces;
    }

    /** Takes over another's events, if both together fit in a batch and are at most so many. */
    boolean absorb(Batch next, int mostEvents) {
        boolean fits = count() + next.count() <= mostEvents && writer.size() + next.writer.size() <= FULL_BYTES;
        if (fits) {
            next.forEach(this::add);
        }
        return fits;
    }

    /** Hands out the verdicts, and passes on the events that have none yet. Returns whether any had one. */
    boolean judge(Verdicts verdicts, ObjIntConsumer<Submission> again) {
        boolean any = false;
        for (int run = 0; run < runs.size(); run++) {
            any |= runs.get(run).owner().judge(indexes, verdicts, runs.get(run).start(), endOf(run), again);
        }
        return any;
    }
}
