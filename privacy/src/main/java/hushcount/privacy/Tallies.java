package hushcount.privacy;

import java.util.List;

/**
 * Reserved keys that count a sample of the counted and of the capped events, over everyone and by group. They are
 * stored and noised like any key and never listed. {@link Estimator} reads them. The constants are the main key's
 * tallies; each rollup has the same four, at {@link #indexOf}.
 */
public final class Tallies {
    /** The key indexes of counted and capped events over everyone. Such a key has no fields. */
    public static final int ALL_COUNTED = Parameters.MAX_KEYS;

    public static final int ALL_CAPPED = ALL_COUNTED + 1;

    /** The key indexes of counted and capped events in a group. Their fields are {@link Estimation#by}. */
    public static final int GROUP_COUNTED = ALL_COUNTED + 2;

    public static final int GROUP_CAPPED = ALL_COUNTED + 3;

    private static final int PER_KEY_INDEX = 4;

    /** The most events of one listener and day that are tallied. */
    static final int PER_LISTENER = 32;

    private Tallies() {}

    public static boolean isTally(int keyIndex) {
        return keyIndex >= ALL_COUNTED;
    }

    /** The key index of one of the four tallies of the main key or of a rollup. */
    public static int indexOf(int tally, int keyIndex) {
        return tally + PER_KEY_INDEX * keyIndex;
    }

    /** The index of the main key or rollup that a tally belongs to. */
    static int keyIndexOf(int tallyIndex) {
        return (tallyIndex - ALL_COUNTED) / PER_KEY_INDEX;
    }

    static boolean isOfGroup(int tallyIndex) {
        return tallyIndex >= indexOf(GROUP_COUNTED, keyIndexOf(tallyIndex));
    }

    /** One event in this many is tallied, so that the tallies follow a listener to about four times the points. */
    static int stride(Caps caps) {
        return Math.ceilDiv(4 * Math.max(caps.points(), 128), PER_LISTENER);
    }

    /** The part of the estimation's share that goes to the tallies over everyone, which are large and need little. */
    static double shareOfAll(boolean grouped) {
        return grouped ? 0.1 : 1;
    }

    /** The values of the fields that estimates are grouped by; none for a rollup that lacks one of those. */
    public static List<String> groupOf(Parameters parameters, byte[] key) {
        KeySpec spec = parameters.keys().get(KeyCodec.keyIndex(key, 0));
        if (!parameters.estimation().groups(spec)) {
            return List.of();
        }
        List<String> values = KeyCodec.decode(key);
        return parameters.estimation().by().stream()
                .map(field -> values.get(spec.fields().indexOf(field)))
                .toList();
    }

    /** The main key's counted and capped tally of a group, or of everyone if no values are given. */
    public static List<byte[]> keys(List<String> group) {
        return keys(0, group);
    }

    /** The same for any key index under {@link Parameters#capRules}. */
    public static List<byte[]> keys(int keyIndex, List<String> group) {
        int counted = indexOf(group.isEmpty() ? ALL_COUNTED : GROUP_COUNTED, keyIndex);
        return List.of(KeyCodec.encode(counted, group), KeyCodec.encode(counted + 1, group));
    }
}
