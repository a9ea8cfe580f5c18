package hushcount.server.ledger.files;

import hushcount.server.ledger.slot.Effects;
import hushcount.wire.HashRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One day's committed effects that are in no run yet, scattered by slot. Effects are only ever added to the end of a buffer,
 * so a {@link Piece} stays valid without a copy. Not thread-safe.
 */
final class PendingEffects {
    private static final int FIRST_BUFFER_EFFECTS = 16;
    private static final int LARGEST_BUFFER_EFFECTS = 1024;
    private static final byte[] NO_BUFFER = new byte[0];

    /** Consecutive effects of what was one slot when they came. Of two pieces that overlap, the earlier comes first. */
    static final class Piece {
        final HashRange range;
        final Effects effects;
        /** Made by the first look-up, but only once the piece is closed, since an open one is soon out of date. */
        private volatile @Nullable RunFilter filter;

        private final boolean closed;

        private Piece(HashRange range, Effects effects, boolean closed) {
            this.range = range;
            this.effects = effects;
            this.closed = closed;
        }

        boolean hasFilter() {
            return filter != null;
        }

        boolean mayHoldAnyOf(IdSearch search) {
            RunFilter known = filter;
            if (known == null && closed) {
                known = new RunFilter(effects.count());
                known.add(effects);
                filter = known;
            }
            return known == null || search.mayFindAnyIn(known);
        }
    }

    private final int effectBytes;
    private final List<Piece> closed = new ArrayList<>();
    private long piecesDropped;
    private long bytes;

    private List<HashRange> slots = List.of();
    /** Each slot's first hash, with its top bit flipped so that signed comparisons order them. */
    private long[] starts = new long[0];

    private byte[][] buffers = new byte[0][];
    private int[] filled = new int[0];

    PendingEffects(int effectBytes, List<HashRange> slots) {
        this.effectBytes = effectBytes;
        scatterBy(slots);
    }

    /** Each new slot must lie within an old one. */
    void scatterBy(List<HashRange> newSlots) {
        if (!newSlots.equals(slots)) {
            closePieces();
            slots = newSlots;
            starts = slots.stream()
                    .mapToLong(slot -> slot.first() ^ Long.MIN_VALUE)
                    .toArray();
            buffers = new byte[starts.length][];
            filled = new int[starts.length];
            Arrays.fill(buffers, NO_BUFFER);
        }
    }

    /** Adds all of them, or throws and adds none. */
    void append(Effects effects) {
        requireFitting(effects);
        for (int index = 0, from = effects.offset(); index < effects.count(); index++, from += effectBytes) {
            int slot = slotOf(effects.listenerHash(index));
            if (filled[slot] == buffers[slot].length) {
                replaceBuffer(slot);
            }
            System.arraycopy(effects.bytes(), from, buffers[slot], filled[slot], effectBytes);
            filled[slot] += effectBytes;
        }
        bytes += (long) effects.count() * effectBytes;
    }

    long bytes() {
        return bytes;
    }

    List<Piece> pieces() {
        List<Piece> pieces = new ArrayList<>(closed);
        for (int slot = 0; slot < filled.length; slot++) {
            if (filled[slot] > 0) {
                pieces.add(pieceOf(slot, false));
            }
        }
        return pieces;
    }

    /** Lets no piece grow any more, so that those there are now can be {@linkplain #drop dropped} later. */
    void closePieces() {
        for (int slot = 0; slot < filled.length; slot++) {
            closePiece(slot);
        }
    }

    /** How many have been dropped, which tells whether the first piece is still the one that a view saw. */
    long piecesDropped() {
        return piecesDropped;
    }

    /** Forgets the oldest pieces, which a run holds now. */
    void drop(int count) {
        List<Piece> written = closed.subList(0, count);
        written.forEach(piece -> bytes -= (long) piece.effects.count() * effectBytes);
        written.clear();
        piecesDropped += count;
    }

    private void requireFitting(Effects effects) {
        if (effects.size() != effectBytes) {
            throw new IllegalArgumentException(
                    "the day's effects have " + effectBytes + " bytes, not " + effects.size());
        }
        var range = new HashRange(slots.getFirst().first(), slots.getLast().last());
        for (int index = 0; index < effects.count(); index++) {
            if (!range.contains(effects.listenerHash(index))) {
                throw new IllegalArgumentException("an effect's listener lies outside " + range);
            }
        }
    }

    /** A binary search whose steps compile to conditional moves, since no branch on a hash can be predicted. */
    private int slotOf(long hash) {
        long sought = hash ^ Long.MIN_VALUE;
        int slot = 0;
        for (int left = starts.length; left > 1; left -= left >>> 1) {
            int half = left >>> 1;
            slot = sought >= starts[slot + half] ? slot + half : slot;
        }
        return slot;
    }

    private void replaceBuffer(int slot) {
        int effects = Math.clamp(2L * filled[slot] / effectBytes, FIRST_BUFFER_EFFECTS, LARGEST_BUFFER_EFFECTS);
        closePiece(slot);
        buffers[slot] = new byte[effects * effectBytes];
    }

    private void closePiece(int slot) {
        if (filled[slot] > 0) {
            closed.add(pieceOf(slot, true));
        }
        buffers[slot] = NO_BUFFER;
        filled[slot] = 0;
    }

    private Piece pieceOf(int slot, boolean isClosed) {
        return new Piece(
                slots.get(slot), new Effects(buffers[slot], 0, filled[slot] / effectBytes, effectBytes), isClosed);
    }
}
