package hushcount.server.ledger.leader;

import hushcount.wire.EventBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The parts that wait for a shard's log. Once it is a quarter full it sheds flooding listeners' events, so that no one
 * listener can fill it and hold up the others. Thread-safe.
 *
 * <p>A part is <em>light</em> if it is far smaller than those that wait. It is taken in however slowly they move, and goes with
 * the next entry. After an outage a producer with few events would otherwise lose its turn, again and again, to those with a large backlog.
 */
final class Backlog {
    static final int MOST_BYTES = 8 << 20;

    /** Charged for each part on top of its bytes, which bounds their number too. */
    private static final int PART_BYTES = 200;
    /** Behind a part that has waited so long, a new one would probably be refused in the end. */
    static final long LONG_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private static final int LIGHT_DIVISOR = 16;
    /** What light parts may add to one entry, so that the others keep moving. */
    private static final int MOST_LIGHT_BYTES = 64 << 10;

    private final Deque<Part> parts = new ArrayDeque<>();
    private final FloodGuard floods = new FloodGuard();
    private final IntSupplier usualBytes;
    private int bytes;
    private boolean closed;

    /** @param usualBytes what it may hold now. Only a lone part and light ones may exceed that. */
    Backlog(IntSupplier usualBytes) {
        this.usualBytes = usualBytes;
    }

    synchronized void close() {
        closed = true;
    }

    synchronized int bytes() {
        return bytes;
    }

    synchronized int parts() {
        return parts.size();
    }

    synchronized @Nullable Part oldest() {
        return parts.peekFirst();
    }

    synchronized boolean hasRoom(EventBatch batch, long nowNanos) {
        int total = bytes + batch.size();
        return !closed
                && total <= MOST_BYTES
                && (parts.isEmpty()
                        || (total <= usualBytes.getAsInt()
                                && nowNanos - parts.getFirst().arrivalNanos < LONG_WAIT_NANOS)
                        || batch.size() < lightBytes());
    }

    /** Returns null if there is no room, or no event was left to queue. */
    synchronized @Nullable Part offer(EventBatch batch, long nowNanos) {
        if (!hasRoom(batch, nowNanos)) {
            return null;
        }
        BitSet shed = new BitSet(0);
        if (bytes >= usualBytes.getAsInt() / 4) {
            floods.advance(nowNanos);
            for (EventBatch.Cursor event = batch.cursor(); event.next(); ) {
                if (!floods.admit(event.listenerHash())) {
                    shed.set(event.index());
                }
            }
        }
        if (!shed.isEmpty() && shed.cardinality() == batch.count()) {
            return null;
        }
        Part part = new Part(batch, shed, nowNanos);
        parts.addLast(part);
        bytes += weight(part);
        return part;
    }

    /** Takes the oldest part, and those after it that fit with it in that many bytes. Light parts are added to that. */
    synchronized List<Part> take(int entryBytes) {
        List<Part> taken = new ArrayList<>();
        int lightBytes = lightBytes();
        for (int left = bytes - entryBytes;
                !parts.isEmpty() && (taken.isEmpty() || bytes - weight(parts.getFirst()) >= left); ) {
            taken.add(removeOldest());
        }
        taken.addAll(takeSmallerThan(lightBytes));
        return taken;
    }

    /** Takes the light parts, if the oldest part of all has waited long. */
    synchronized List<Part> takeLightIfStuck(long nowNanos) {
        boolean isStuck = !parts.isEmpty() && nowNanos - parts.getFirst().arrivalNanos >= LONG_WAIT_NANOS;
        return isStuck ? takeSmallerThan(lightBytes()) : List.of();
    }

    private List<Part> takeSmallerThan(int lightBytes) {
        List<Part> taken = new ArrayList<>();
        int leftAfterLight = bytes - MOST_LIGHT_BYTES;
        for (Iterator<Part> later = parts.iterator(); later.hasNext(); ) {
            Part part = later.next();
            if (part.batch.size() < lightBytes && bytes - weight(part) >= leftAfterLight) {
                later.remove();
                bytes -= weight(part);
                taken.add(part);
            }
        }
        return taken;
    }

    synchronized List<Part> takeArrivedBefore(long nanos) {
        List<Part> taken = new ArrayList<>();
        while (!parts.isEmpty() && parts.getFirst().arrivalNanos - nanos < 0) {
            taken.add(removeOldest());
        }
        return taken;
    }

    private int lightBytes() {
        return parts.isEmpty() ? 0 : bytes / parts.size() / LIGHT_DIVISOR;
    }

    private Part removeOldest() {
        bytes -= weight(parts.getFirst());
        return parts.removeFirst();
    }

    private static int weight(Part part) {
        return part.batch.size() + PART_BYTES;
    }
}
