package hushcount.privacy;

/**
 * Reserved keys that show on which keys the caps refuse a crowd. Each key that has estimates has one, with the same fields. They
 * are stored and noised like any key, and never listed.
 *
 * <p>One refused event in a {@link #stride} is drawn, by its id. A listener's first drawn event <i>notes</i> her: it adds 1 to the
 * reserved key of the key that refused it. That happens once a day for the main key, and once for each rollup.
 */
public final class RefusedListeners {
    /** The share of the budget that these keys take on a day with estimates. It raises the counts' noise by half as much. */
    public static final double SHARE = 0.02;

    /** The key index of the main key's. Those of the rollups follow. */
    private static final int FIRST_INDEX = 64;

    /** A shorter stride would spend most listeners' one note on a stray refusal. */
    private static final int LEAST_STRIDE = 8;

    /** Fans who play a key twice as often as it counts are then noted about two times in five. */
    private static final int STRIDE_PER_COUNTED = 2;

    private RefusedListeners() {}

    static double share(RuleVersions versions, Estimation estimation) {
        return versions.notesRefusedListeners() && estimation.enabled() ? SHARE : 0;
    }

    /** Whether the main key or a rollup has such keys. */
    public static boolean areNotedFor(Parameters parameters, int keyIndex) {
        return share(parameters.versions(), parameters.estimation()) > 0
                && (parameters.hasTallies(keyIndex)
                        || !parameters.keys().get(keyIndex).rule().kept().rows().isEmpty());
    }

    /** How many refused events each note stands for, at the least. It stays the same when the caps rise. */
    public static int stride(Parameters parameters, int keyIndex) {
        return Math.max(
                LEAST_STRIDE, STRIDE_PER_COUNTED * parameters.capsOf(keyIndex).perKey());
    }

    /** The key index of those that belong to the main key or to a rollup. */
    public static int indexOf(int keyIndex) {
        return FIRST_INDEX + keyIndex;
    }

    public static boolean isIndex(int keyIndex) {
        return keyIndex >= FIRST_INDEX && keyIndex < indexOf(Parameters.MAX_KEYS);
    }

    /** The reverse of {@link #indexOf}. */
    public static int ownerOf(int index) {
        return index - FIRST_INDEX;
    }

    /** The reserved key of an encoded key. */
    public static byte[] keyOf(byte[] key) {
        byte[] reserved = key.clone();
        reserved[0] = (byte) indexOf(KeyCodec.keyIndex(key, 0));
        return reserved;
    }
}
