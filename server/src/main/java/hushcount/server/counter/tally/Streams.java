package hushcount.server.counter.tally;

import hushcount.server.shuffle.outbox.Cursor;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A shard's place in every ledger's stream. A stream that has sealed the open minute waits for the others. */
final class Streams {
    private final Set<Cursor> unsealed = new LinkedHashSet<>();
    private final List<Cursor> sealed;
    private byte @Nullable [] position;
    private int openMinute;

    /** {@code openMinute} counts from the epoch. */
    Streams(byte[] position, int openMinute) {
        this.sealed = Position.read(position);
        this.position = position;
        this.openMinute = openMinute - 1;
        openNextMinute();
    }

    /** The streams that may have more rows of the open minute. */
    Set<Cursor> unsealed() {
        return unsealed;
    }

    void advance(Cursor from, Cursor next, @Nullable Cursor child) {
        if (next.shard() != from.shard() || !(next.equals(from) || from.mayLeadTo(next))) {
            throw new IllegalStateException("a ledger's stream cannot go from " + from + " to " + next);
        }
        unsealed.remove(from);
        position = null;
        (next.sealedMinute() < openMinute ? unsealed : sealed).add(next);
        if (child != null) {
            sealed.add(child);
        }
    }

    /** For when no stream is unsealed. */
    byte[] position() {
        if (position == null) {
            position = Position.write(sealed);
        }
        return position;
    }

    void openNextMinute() {
        openMinute++;
        for (Cursor cursor : sealed) {
            if (cursor.sealedMinute() < openMinute) {
                unsealed.add(cursor);
            }
        }
        if (!unsealed.isEmpty()) {
            sealed.removeAll(unsealed);
        }
    }
}
