package hushcount.server.shuffle.outbox;

import java.util.Arrays;

/**
 * Sorts texts by their number of whole words, since {@link hushcount.wire.SipLanes} is fast only for texts that agree in that. Rollups and
 * tallies make keys of several lengths. Not thread-safe.
 */
public final class LengthGroups {
    /** A group's number is that of its texts' whole words. Longer texts share the last. */
    public static final int GROUPS = 8;

    /** Of the texts of the group that was gathered last. */
    public final int[] offsets;

    public final int[] lengths;

    private final int[][] members;
    private final int[] sizes = new int[GROUPS];

    public LengthGroups(int mostTexts) {
        members = new int[GROUPS][mostTexts];
        offsets = new int[mostTexts];
        lengths = new int[mostTexts];
    }

    /** How many texts have another number of whole words than the middle one, and so would be hashed one by one. */
    public static int oddOnes(int[] allLengths, int count) {
        int usual = allLengths[count / 2] / Long.BYTES;
        int odd = 0;
        for (int text = 0; text < count; text++) {
            odd += Math.min(1, (allLengths[text] >>> 3) ^ usual);
        }
        return odd;
    }

    public void sort(int[] allLengths, int count) {
        Arrays.fill(sizes, 0);
        for (int text = 0; text < count; text++) {
            int group = Math.min(allLengths[text] / Long.BYTES, GROUPS - 1);
            members[group][sizes[group]++] = text;
        }
    }

    /** Fills {@link #offsets} and {@link #lengths} with a group's texts, and returns how many there are. */
    public int gather(int group, int[] allOffsets, int[] allLengths) {
        int[] texts = members[group];
        int size = sizes[group];
        for (int at = 0; at < size; at++) {
            offsets[at] = allOffsets[texts[at]];
            lengths[at] = allLengths[texts[at]];
        }
        return size;
    }

    /** Puts a group's results into the places that its texts have among all. */
    public void scatter(int group, long[] ofGroup, long[] ofAll) {
        int[] texts = members[group];
        for (int at = 0, size = sizes[group]; at < size; at++) {
            ofAll[texts[at]] = ofGroup[at];
        }
    }
}
