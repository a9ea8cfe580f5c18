package hushcount.client;

import hushcount.wire.EventBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The runs that wait for one shard, in order. It takes none that is not {@link PendingRun#isWanted wanted}. */
final class RunQueue {
    /** Leaves room for the batch's header, which names up to 64 fields. */
    private static final int FULL_BYTES = EventBatch.MAX_BYTES - 72 * 1024;

    private final ArrayDeque<PendingRun> runs = new ArrayDeque<>();
    private int events;
    private long bytes;

    boolean isEmpty() {
        return runs.isEmpty();
    }

    int events() {
        return events;
    }

    long bytes() {
        return bytes;
    }

    boolean fillsBatch() {
        return bytes >= FULL_BYTES;
    }

    /** When the first run was handed to the client. There must be one. */
    long sinceMillis() {
        return runs.getFirst().owner.sentMillis;
    }

    void addLast(PendingRun pending) {
        if (pending.isWanted()) {
            runs.addLast(pending);
            count(pending.run, 1);
        }
    }

    void addFirst(List<PendingRun> inOrder) {
        for (int i = inOrder.size() - 1; i >= 0; i--) {
            if (inOrder.get(i).isWanted()) {
                runs.addFirst(inOrder.get(i));
                count(inOrder.get(i).run, 1);
            }
        }
    }

    /** Takes the first events, as many as a batch may hold, and at most so many. None was handed over after that time. */
    Batch takeBatch(int mostEvents, long latestMillis) {
        List<PendingRun> taken = new ArrayList<>();
        int takenEvents = 0;
        long takenBytes = 0;
        while (!isEmpty() && takenEvents < mostEvents && sinceMillis() <= latestMillis) {
            takenBytes += runs.getFirst().run.batchBytes();
            if (takenBytes > FULL_BYTES && !taken.isEmpty()) {
                break;
            }
            PendingRun next = runs.removeFirst();
            count(next.run, -1);
            int room = mostEvents - takenEvents;
            if (next.run.count() > room) {
                addFirst(List.of(next.between(room, next.run.count())));
                next = next.between(0, room);
            }
            taken.add(next);
            takenEvents += next.run.count();
        }
        return new Batch(taken, takenEvents);
    }

    List<PendingRun> takeAll() {
        List<PendingRun> all = List.copyOf(runs);
        runs.clear();
        events = 0;
        bytes = 0;
        return all;
    }

    private void count(EventRun run, int sign) {
        events += sign * run.count();
        bytes += (long) sign * run.batchBytes();
    }
}
