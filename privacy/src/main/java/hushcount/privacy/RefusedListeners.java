package hushcount.privacy;

import java.util.List;

/**
 * Reserved keys that show on which keys the caps refuse a crowd. Each key that has estimates has one, with the same fields. They
 * are stored and noised like any key, and never listed.
 *
 * <p>One refused event in a {@link #stride} is drawn, by its id. A listener's first drawn event <i>notes</i> her: it adds 1 to the
 * reserved key of the key that refused it. That happens once a day for the main key, and once for each rollup. She also adds 1 to a key of
 * the event's group, as the {@link Tallies} have them, which shows how many notes are usual.
 */
public final class RefusedListeners {
    /** The share of the budget that these keys take on a day with estimates. It raises the counts' noise by half as much. */
    public static final double SHARE = 0.02;

    /** The part of that for the groups' keys, which are large and need little. */
    static final double PART_FOR_GROUPS = 0.05;

    /** The key index of the main key's. Those of the rollups follow, and then the groups' in the same order. */
    private static final int FIRST_INDEX = 64;

    private static final int INDEXES = 2 * Parameters.MAX_KEYS;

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

    /** The same for their groups' keys. */
    public static int indexOfGroups(int keyIndex) {
        return indexOf(Parameters.MAX_KEYS + keyIndex);
    }

    public static boolean isIndex(int keyIndex) {
        return keyIndex >= FIRST_INDEX && keyIndex < FIRST_INDEX + INDEXES;
    }

    /** Whether it is the index of a single key's, and not of a group's. */
    public static boolean isOfOneKey(int keyIndex) {
        return keyIndex >= FIRST_INDEX && keyIndex < indexOfGroups(0);
    }

    /** The reverse of {@link #indexOf} and of {@link #indexOfGroups}. */
    public static int ownerOf(int index) {
        return (index - FIRST_INDEX) % Parameters.MAX_KEYS;
    }

    /** The reserved key of a group, or of everyone if the key index has no groups. */
    public static byte[] keyOfGroup(int keyIndex, List<String> group) {
        return KeyCodec.encode(indexOfGroups(keyIndex), group);
    }

    /** The reserved key of an encoded key. */
    public static byte[] keyOf(byte[] key) {
        byte[] reserved = key.clone();
        reserved[0] = (byte) indexOf(KeyCodec.keyIndex(key, 0));
        return reserved;
    }
}
