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
    private static final int FIRST_BUFFER_BYTES = 512;
    private static final int LARGEST_BUFFER_BYTES = 32 << 10;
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
                known = new RunFilter(effects.mostCount());
                known.addStretch(effects, effects.length());
                filter = known;
            }
            return known == null || !search.stretchesIn(known).isEmpty();
        }
    }

    private final List<Piece> closed = new ArrayList<>();
    private long piecesDropped;
    private long bytes;

    private List<HashRange> slots = List.of();
    private RangeIndex index = new RangeIndex(List.of(HashRange.ALL));

    private byte[][] buffers = new byte[0][];
    private int[] filled = new int[0];

    PendingEffects(List<HashRange> slots) {
        scatterBy(slots);
    }

    /** Each new slot must lie within an old one. */
    void scatterBy(List<HashRange> newSlots) {
        if (!newSlots.equals(slots)) {
            closePieces();
            slots = newSlots;
            index = new RangeIndex(slots);
            buffers = new byte[slots.size()][];
            filled = new int[slots.size()];
            Arrays.fill(buffers, NO_BUFFER);
        }
    }

    /** Adds all of them, or throws and adds none. */
    void append(Effects effects) {
        requireFitting(effects);
        for (int effect = effects.offset(); effect < effects.end(); effect = effects.next(effect)) {
            int slot = index.numberOf(effects.listenerHash(effect));
            int length = effects.next(effect) - effect;
            if (filled[slot] + length > buffers[slot].length) {
                replaceBuffer(slot);
            }
            effects.copy(effect, buffers[slot], filled[slot]);
            filled[slot] += length;
        }
        bytes += effects.length();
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
        written.forEach(piece -> bytes -= piece.effects.length());
        written.clear();
        piecesDropped += count;
    }

    private void requireFitting(Effects effects) {

        var range = new HashRange(slots.getFirst().first(), slots.getLast().last());
        for (int effect = effects.offset(); effect < effects.end(); effect = effects.next(effect)) {
            if (!effects.isWhole(effect)) {
                throw new IllegalArgumentException("an effect is cut short");
            }
            if (!range.contains(effects.listenerHash(effect))) {
                throw new IllegalArgumentException("an effect's listener lies outside " + range);
            }
        }
    }

    private void replaceBuffer(int slot) {
        int length = Math.clamp(2L * filled[slot], FIRST_BUFFER_BYTES, LARGEST_BUFFER_BYTES);
        closePiece(slot);
        buffers[slot] = new byte[length];
    }

    private void closePiece(int slot) {
        if (filled[slot] > 0) {
            closed.add(pieceOf(slot, true));
        }
        buffers[slot] = NO_BUFFER;
        filled[slot] = 0;
    }

    private Piece pieceOf(int slot, boolean isClosed) {
        return new Piece(slots.get(slot), new Effects(buffers[slot], 0, filled[slot]), isClosed);
    }
}
