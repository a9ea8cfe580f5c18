package hushcount.server.ledger.slot;

import hushcount.wire.LittleEndian;
import java.util.Objects;

/**
 * A view of effects that lie side by side. An effect is all that one counted event, or one sampled refusal, changes in
 * a slot. It names its listener in full, so it does not depend on how a copy has cut the listeners into slots.
 *
 * <pre>
 * effect: listener hash (8), id fingerprint (8), listener tag (4), the event's {@linkplain hushcount.privacy.SampleAudit samples} (2),
 *         and for the main key and each rollup: its {@link Play} (8), the listener's cap state afterwards (8)
 * </pre>
 *
 * An id's <i>mark</i> is the low 12 bits of the main key's play: the minute of the day, and whether it was refused.
 *
 * @param size of one effect in bytes, which is the day's {@link EffectLayout#size}
 */
@SuppressWarnings("ArrayRecordComponent") // A view, which is never compared.
public record Effects(byte[] bytes, int offset, int count, int size) {
    /** In place of a mark, for an id that has no effect. */
    public static final int NO_MARK = -1;

    static final int ID = 8;
    static final int TAG = 16;
    static final int SAMPLES = 20;
    static final int KEYS = 22;
    static final int CAP_STATE_IN_KEY = 8;
    static final int KEY_BYTES = 16;

    public Effects {
        Objects.checkFromIndexSize(offset, (long) count * size, bytes.length);
    }

    /** False for an event that was refused, and only added to the tallies. */
    public static boolean isCounted(int mark) {
        return Play.isCounted(mark);
    }

    public static int minuteOf(int mark) {
        return Play.minute(mark);
    }

    public long listenerHash(int effect) {
        return LittleEndian.getLong(bytes, start(effect));
    }

    public int listenerTag(int effect) {
        return LittleEndian.getInt(bytes, start(effect) + TAG);
    }

    public long id(int effect) {
        return LittleEndian.getLong(bytes, start(effect) + ID);
    }

    public int mark(int effect) {
        return (int) play(effect, 0) & (Play.REFUSED | Play.MINUTE_MASK);
    }

    public int samples(int effect) {
        return LittleEndian.getInt(bytes, start(effect) + SAMPLES) & 0xFFFF;
    }

    long play(int effect, int keyIndex) {
        return LittleEndian.getLong(bytes, start(effect) + KEYS + KEY_BYTES * keyIndex);
    }

    public long capState(int effect, int keyIndex) {
        return LittleEndian.getLong(bytes, start(effect) + KEYS + KEY_BYTES * keyIndex + CAP_STATE_IN_KEY);
    }

    private int start(int effect) {
        return offset + effect * size;
    }
}
