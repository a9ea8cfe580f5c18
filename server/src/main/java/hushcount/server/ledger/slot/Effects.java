package hushcount.server.ledger.slot;

import hushcount.wire.ByteWriter;
import hushcount.wire.LittleEndian;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A view of effects that lie side by side. An effect is all that one counted event, one sampled refusal or one note of a refused listener changes in
 * a slot. It names its listener in full, so it does not depend on how a copy has cut the listeners into slots.
 *
 * <pre>
 * effect: listener hash (8), id fingerprint (8), listener tag (4), the event's {@linkplain hushcount.privacy.admission.SampleAudit samples} (2),
 *         the main key's change, and a change for each rollup that the event touched, by key index
 * change: the {@link Play} (8), the listener's cap state afterwards (8)
 * </pre>
 *
 * In place of its key index, the main key's play has the number of rollups' changes. The methods name an effect by the place
 * in the array at which it starts. An id's <i>mark</i> is the low 12 bits of the main key's play: the minute of the day, and
 * whether it was refused.
 */
@SuppressWarnings("ArrayRecordComponent") // A view, which is never compared.
public record Effects(byte[] bytes, int offset, int length) {
    /** In place of a mark, for an id that has no effect. */
    public static final int NO_MARK = -1;
    /** Of an effect that touches no rollup. */
    public static final int LEAST_BYTES = 38;

    static final int ID = 8;
    static final int TAG = 16;
    static final int SAMPLES = 20;
    static final int CHANGES = 22;
    static final int CAP_STATE_IN_CHANGE = 8;
    static final int CHANGE_BYTES = 16;
    /** What the main key's play gains for each rollup's change. */
    static final long ONE_MORE_ROLLUP = Play.of(0, 1, 0, 0);
    /** Where the last eight of the least bytes start. */
    static final int LAST_WORD = LEAST_BYTES - Long.BYTES;

    public Effects {
        Objects.checkFromIndexSize(offset, length, bytes.length);
    }

    /** All that have been written so far. */
    public static Effects in(ByteWriter written) {
        return new Effects(written.array(), 0, written.size());
    }

    /** False for an event that was refused, and only added to the tallies. */
    public static boolean isCounted(int mark) {
        return Play.isCounted(mark);
    }

    public static int minuteOf(int mark) {
        return Play.minute(mark);
    }

    static int markOf(long mainPlay) {
        return (int) mainPlay & (Play.REFUSED | Play.MINUTE_MASK);
    }

    /** The branch lets the processor go on to the next effect before it has read this one, on a day without rollups. */
    static int bytesOf(long mainPlay) {
        int rollups = Play.keyIndex(mainPlay);
        return rollups == 0 ? LEAST_BYTES : LEAST_BYTES + CHANGE_BYTES * rollups;
    }

    public int end() {
        return offset + length;
    }

    /** The effect after this one, or else the {@link #end}. */
    public int next(int effect) {
        return effect + bytesOf(play(effect + CHANGES));
    }

    /** Whether the effect ends within this view. */
    public boolean isWhole(int effect) {
        return effect + LEAST_BYTES <= end() && next(effect) <= end();
    }

    /** Every effect, where speed does not matter. */
    public IntStream stream() {
        return IntStream.iterate(offset, effect -> effect < end(), this::next);
    }

    /** There are fewer if some touch rollups. */
    public int mostCount() {
        return length / LEAST_BYTES;
    }

    public long listenerHash(int effect) {
        return LittleEndian.getLong(bytes, effect);
    }

    public int listenerTag(int effect) {
        return LittleEndian.getInt(bytes, effect + TAG);
    }

    public long id(int effect) {
        return LittleEndian.getLong(bytes, effect + ID);
    }

    public int mark(int effect) {
        return markOf(play(effect + CHANGES));
    }

    public int samples(int effect) {
        return LittleEndian.getInt(bytes, effect + SAMPLES) & 0xFFFF;
    }

    /** A bit for each key index on which the event counted; 0 if it was only tallied. */
    public int countedKeys(int effect) {
        int counted = Play.isCounted(play(effect + CHANGES)) ? 1 : 0;
        for (int change = effect + LEAST_BYTES, end = next(effect); change < end; change += CHANGE_BYTES) {
            counted |= (Play.isCounted(play(change)) ? 1 : 0) << Play.keyIndex(play(change));
        }
        return counted;
    }

    /** Copies one effect, for which a few moves cost less than a call of the JDK's routine. */
    public void copy(int effect, byte[] target, int to) {
        long hash = listenerHash(effect);
        long id = id(effect);
        long tagAndSamples = LittleEndian.getLong(bytes, effect + TAG);
        long mainPlay = play(effect + CHANGES);
        long capState = capState(effect + CHANGES);
        LittleEndian.putLong(target, to, hash);
        LittleEndian.putLong(target, to + ID, id);
        LittleEndian.putLong(target, to + TAG, tagAndSamples);
        LittleEndian.putLong(target, to + CHANGES, mainPlay);
        LittleEndian.putLong(target, to + LAST_WORD, capState);
        int ofRollups = bytesOf(mainPlay) - LEAST_BYTES;
        if (ofRollups > 0) {
            System.arraycopy(bytes, effect + LEAST_BYTES, target, to + LEAST_BYTES, ofRollups);
        }
    }

    long play(int change) {
        return LittleEndian.getLong(bytes, change);
    }

    long capState(int change) {
        return LittleEndian.getLong(bytes, change + CAP_STATE_IN_CHANGE);
    }
}
