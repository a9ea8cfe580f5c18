package hushcount.privacy;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reserved keys that count a sample of the counted and of the capped events, over everyone and by group. They are
 * stored and noised like any key and never listed. {@link TallyRule} samples and {@code Estimator} reads them. The constants are the main key's
 * tallies; each rollup has the same four, at {@link #indexOf}.
 */
public final class Tallies {
    /** The key indexes of counted and capped events over everyone. Such a key has no fields but its tier's. */
    public static final int ALL_COUNTED = Parameters.MAX_KEYS;

    public static final int ALL_CAPPED = ALL_COUNTED + 1;

    /** The key indexes of counted and capped events in a group. Their fields are {@link Estimation#by}. */
    public static final int GROUP_COUNTED = ALL_COUNTED + 2;

    public static final int GROUP_CAPPED = ALL_COUNTED + 3;

    private static final int PER_KEY_INDEX = 4;

    /** The largest L2 norm of one listener's day on a key's tallies over everyone, and again on those by group. */
    static final int NORM = 32;

    /** The counted tier and the first capped one need no field to tell them apart. */
    private static final int UNNAMED_TIERS = 2;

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

    /** The key index whose tallies serve a key index: itself, unless rollups share the main key's caps. */
    public static int ownerOf(Parameters parameters, int keyIndex) {
        return keyIndex < parameters.capRules() ? keyIndex : 0;
    }

    /** The key index of a tier of the main key's or of a rollup's tallies. */
    public static int indexOfTier(int tier, int keyIndex, boolean ofGroup) {
        return indexOf(ofGroup ? GROUP_COUNTED : ALL_COUNTED, keyIndex) + Math.min(tier, UNNAMED_TIERS - 1);
    }

    /** The fields that a tier's key has after its group's. {@link PreferredKeys} have tallies of their own. */
    public static List<String> fieldsOfTier(int tier, boolean preferred) {
        List<String> fields = tier < UNNAMED_TIERS ? List.of() : List.of(Integer.toString(tier));
        return preferred
                ? Stream.concat(fields.stream(), Stream.of("preferred")).toList()
                : fields;
    }

    /** By tier, the tallies that serve a key index: a group's, or everyone's if no values are given. */
    public static List<byte[]> keys(Parameters parameters, int keyIndex, List<String> group) {
        return keys(parameters, keyIndex, group, false);
    }

    /** The same for the preferred keys, or for the others. */
    public static List<byte[]> keys(Parameters parameters, int keyIndex, List<String> group, boolean preferred) {
        int owner = ownerOf(parameters, keyIndex);
        return IntStream.range(0, TallyRule.tiers(parameters.versions()))
                .mapToObj(tier -> KeyCodec.encode(
                        indexOfTier(tier, owner, !group.isEmpty()),
                        Stream.concat(group.stream(), fieldsOfTier(tier, preferred).stream())
                                .toList()))
                .toList();
    }
}
