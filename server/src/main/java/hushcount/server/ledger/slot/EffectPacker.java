package hushcount.server.ledger.slot;

import hushcount.privacy.Parameters;
import hushcount.wire.ByteWriter;
import hushcount.wire.LittleEndian;

/**
 * Turns {@link Effects} into the shorter form that logs and runs hold, and back without loss. Neighbouring effects agree in most
 * bits of their minutes, prices, samples and cap states, so those fields go into {@link BitColumn}s. Not thread-safe.
 *
 * <pre>
 * pack: its bytes (2), how many effects (2),
 *       columns of the main keys' plays, of their cap states, and of the samples,
 *       if there are rollups' changes: columns of their plays and of their cap states,
 *       for each effect: listener hash (8), id fingerprint (8), listener tag (4)
 * </pre>
 */
public final class EffectPacker {
    public static final int HEAD_BYTES = 2 * Character.BYTES;

    /** A look-up of one id reads a whole pack. So many effects fill about one block of a disk. */
    private static final int MOST_EFFECTS = 128;

    private static final int MOST_ROLLUP_CHANGES = MOST_EFFECTS * (Parameters.MAX_KEYS - 1);
    private static final int MOST_COLUMNS = 5;
    /** The fields before the samples are hashes, in which every bit varies. */
    private static final int RANDOM_BYTES = Effects.SAMPLES;

    /** The most that one pack's effects take when they are unpacked. */
    public static final int MOST_UNPACKED_BYTES =
            MOST_EFFECTS * Effects.LEAST_BYTES + MOST_ROLLUP_CHANGES * Effects.CHANGE_BYTES;

    private final int[] starts = new int[MOST_EFFECTS];
    private final long[] plays = new long[MOST_EFFECTS];
    private final long[] capStates = new long[MOST_EFFECTS];
    private final long[] samples = new long[MOST_EFFECTS];
    // These are made when they are first needed, since many packers read one pack of a day without rollups.
    private long[] rollupPlays = {};
    private long[] rollupCapStates = {};
    private byte[] draft = {};

    /** The length of the pack that starts there. It is 0 where a log has erased the packs. */
    public static int bytesOfPack(byte[] source, int start) {
        return (char) LittleEndian.getInt(source, start);
    }

    /** Writes one pack of the effects from {@code first} on, and returns the first that it has left for the next. */
    public int pack(Effects effects, int first, ByteWriter out) {
        int count = 0;
        int rollupChanges = 0;
        int effect = first;
        for (; count < MOST_EFFECTS && effect < effects.end(); count++) {
            long play = effects.play(effect + Effects.CHANGES);
            starts[count] = effect;
            plays[count] = play;
            capStates[count] = effects.capState(effect + Effects.CHANGES);
            samples[count] = effects.samples(effect);
            if (Play.keyIndex(play) > 0) {
                rollupChanges = takeRollups(effects, effect, rollupChanges);
            }
            effect += Effects.bytesOf(play);
        }
        if (count == 0 || effect > effects.end()) {
            throw new IllegalArgumentException("an effect is cut short");
        }
        int length = writeRandomFields(effects.bytes(), count, writeColumns(count, rollupChanges));
        LittleEndian.putInt(draft, 0, count << Character.SIZE | length);
        out.writeRaw(draft, 0, length);
        return effect;
    }

    /** Writes the effects of the pack that starts there, and returns where they end in the target. */
    public int unpack(byte[] source, int start, byte[] target, int to) {
        int count = LittleEndian.getInt(source, start) >>> Character.SIZE;
        int from = readColumns(source, start + HEAD_BYTES, count);
        int effect = to;
        for (int number = 0, rollupChanges = 0; number < count; number++, from += RANDOM_BYTES) {
            long play = plays[number];
            long tag = Integer.toUnsignedLong(LittleEndian.getInt(source, from + Effects.TAG));
            LittleEndian.putLong(target, effect, LittleEndian.getLong(source, from));
            LittleEndian.putLong(target, effect + Effects.ID, LittleEndian.getLong(source, from + Effects.ID));
            LittleEndian.putLong(target, effect + Effects.TAG, samples[number] << Integer.SIZE | tag);
            putChange(target, effect + Effects.CHANGES, play, capStates[number]);
            if (Play.keyIndex(play) > 0) {
                putRollups(target, effect, rollupChanges, Play.keyIndex(play));
                rollupChanges += Play.keyIndex(play);
            }
            effect += Effects.bytesOf(play);
        }
        return effect;
    }

    private int takeRollups(Effects effects, int effect, int takenBefore) {
        makeRoomForRollups();
        int taken = takenBefore;
        for (int change = effect + Effects.LEAST_BYTES, end = Math.min(effects.next(effect), effects.end());
                change + Effects.CHANGE_BYTES <= end;
                change += Effects.CHANGE_BYTES) {
            rollupPlays[taken] = effects.play(change);
            rollupCapStates[taken++] = effects.capState(change);
        }
        return taken;
    }

    private int writeColumns(int count, int rollupChanges) {
        if (draft.length == 0) {
            draft = new byte[HEAD_BYTES + MOST_COLUMNS * BitColumn.HEAD_BYTES + MOST_UNPACKED_BYTES];
        }
        int at = BitColumn.write(plays, count, draft, HEAD_BYTES);
        at = BitColumn.write(capStates, count, draft, at);
        at = BitColumn.write(samples, count, draft, at);
        if (rollupChanges > 0) {
            at = BitColumn.write(rollupPlays, rollupChanges, draft, at);
            at = BitColumn.write(rollupCapStates, rollupChanges, draft, at);
        }
        return at;
    }

    private int writeRandomFields(byte[] effects, int count, int start) {
        byte[] target = draft;
        int at = start;
        for (int number = 0; number < count; number++, at += RANDOM_BYTES) {
            int effect = starts[number];
            LittleEndian.putLong(target, at, LittleEndian.getLong(effects, effect));
            LittleEndian.putLong(target, at + Effects.ID, LittleEndian.getLong(effects, effect + Effects.ID));
            LittleEndian.putInt(target, at + Effects.TAG, LittleEndian.getInt(effects, effect + Effects.TAG));
        }
        return at;
    }

    private int readColumns(byte[] source, int start, int count) {
        int at = BitColumn.read(source, start, plays, count);
        at = BitColumn.read(source, at, capStates, count);
        at = BitColumn.read(source, at, samples, count);
        int rollupChanges = 0;
        for (int number = 0; number < count; number++) {
            rollupChanges += Play.keyIndex(plays[number]);
        }
        if (rollupChanges > 0) {
            makeRoomForRollups();
            at = BitColumn.read(source, at, rollupPlays, rollupChanges);
            at = BitColumn.read(source, at, rollupCapStates, rollupChanges);
        }
        return at;
    }

    private void putRollups(byte[] target, int effect, int first, int count) {
        int change = effect + Effects.LEAST_BYTES;
        for (int number = first; number < first + count; number++, change += Effects.CHANGE_BYTES) {
            putChange(target, change, rollupPlays[number], rollupCapStates[number]);
        }
    }

    private static void putChange(byte[] target, int change, long play, long capState) {
        LittleEndian.putLong(target, change, play);
        LittleEndian.putLong(target, change + Effects.CAP_STATE_IN_CHANGE, capState);
    }

    private void makeRoomForRollups() {
        if (rollupPlays.length == 0) {
            rollupPlays = new long[MOST_ROLLUP_CHANGES];
            rollupCapStates = new long[MOST_ROLLUP_CHANGES];
        }
    }
}
