package hushcount.server.read.figure;

import hushcount.formats.Minutes;
import hushcount.privacy.Tallies;
import hushcount.privacy.Tree;
import hushcount.server.read.release.Release;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A run of a read's keys at some minutes of one day. A read of any size goes through its pieces a few at a time, so that its
 * work takes a bounded heap, on this node and on the counters'.
 *
 * @param day its last release that is read
 * @param to the position after its last key
 * @param askedKeys with the tallies of their groups
 * @param heapBytes what it holds until its figures are worked out
 */
@SuppressWarnings("ArrayRecordComponent")
public // Never compared.
record Piece(Release day, int[] minutes, int from, int to, int askedKeys, long heapBytes) {
    private static final long MOST_BYTES = 8 << 20;

    /** Each piece of some hundred keys is a large request, of which a counter queues only a few dozen. */
    private static final int MOST_KEYS_AT_ONCE = 2000;

    private static final int MOST_PIECES_AT_ONCE = 32;

    private static final int BYTES_PER_KEY = 120;
    /** In this day's encoding, in its shard's question, and in the message. */
    private static final int COPIES_OF_KEY = 4;
    /** A minute comes with three earlier ones for its estimate, each in the answer and then decoded. */
    private static final int BYTES_PER_KEY_MINUTE = 54;

    /** A key's refused listeners are a second key, which is read at each minute and at the anchor before it. */
    private static final int BYTES_PER_NOTE_MINUTE = 20;

    private static final int TALLIES_PER_GROUP = 7;
    /** A group's tallies at eight minutes, and all that its estimator works out from them. */
    private static final int BYTES_PER_GROUP_MINUTE = 3000;

    private static final int BYTES_PER_GROUP = 3000;

    /** The newest estimator also reads a key and its group's tallies at each anchor of the day. */
    private static final int BYTES_PER_KEY_ANCHOR = 14;

    private static final int BYTES_PER_GROUP_ANCHOR = 600;
    private static final int BYTES_PER_GROUP_ANCHOR_MINUTE = 80;

    /**
     * Divides a read of one day into pieces.
     *
     * @param keys in that day's encoding
     */
    public static List<Piece> cut(Release day, int[] minutes, List<byte[]> keys) {
        boolean estimates = day.parameters().estimation().enabled();
        int anchors = estimates && day.parameters().versions().scalesBySpan()
                ? Minutes.ofDay(day.minute()) / Tree.ANCHOR_SPAN
                : 0;
        List<Piece> pieces = new ArrayList<>();
        for (int from = 0, to = 0; from < keys.size(); from = to) {
            Set<List<String>> groups = new HashSet<>();
            long bytes = 0;
            while (to < keys.size() && bytes < MOST_BYTES) {
                byte[] key = keys.get(to++);
                bytes += BYTES_PER_KEY
                        + (long) COPIES_OF_KEY * key.length
                        + (long) BYTES_PER_KEY_MINUTE * minutes.length
                        + (long) BYTES_PER_KEY_ANCHOR * anchors;
                if (estimates) {
                    bytes += BYTES_PER_KEY
                            + (long) COPIES_OF_KEY * key.length
                            + (long) BYTES_PER_NOTE_MINUTE * minutes.length;
                }
                if (estimates && groups.add(Tallies.groupOf(day.parameters(), key))) {
                    bytes += BYTES_PER_GROUP
                            + (long) TALLIES_PER_GROUP * COPIES_OF_KEY * key.length
                            + (long) BYTES_PER_GROUP_MINUTE * minutes.length
                            + anchors
                                    * (BYTES_PER_GROUP_ANCHOR + (long) BYTES_PER_GROUP_ANCHOR_MINUTE * minutes.length);
                }
            }
            pieces.add(new Piece(day, minutes, from, to, to - from + TALLIES_PER_GROUP * groups.size(), bytes));
        }
        return pieces;
    }

    /** How many groups' estimators it needs. */
    public int groups() {
        return (askedKeys - (to - from)) / TALLIES_PER_GROUP;
    }

    /** Runs of pieces that are asked for together. */
    public static List<List<Piece>> batches(List<Piece> pieces) {
        List<List<Piece>> batches = new ArrayList<>();
        for (Piece piece : pieces) {
            if (batches.isEmpty() || !fits(batches.getLast(), piece)) {
                batches.add(new ArrayList<>());
            }
            batches.getLast().add(piece);
        }
        return batches;
    }

    private static boolean fits(List<Piece> batch, Piece next) {
        return batch.size() < MOST_PIECES_AT_ONCE
                && batch.stream().mapToInt(Piece::askedKeys).sum() < MOST_KEYS_AT_ONCE
                && heapBytesOf(batch) + next.heapBytes <= MOST_BYTES;
    }

    public static long heapBytesOf(List<Piece> batch) {
        return batch.stream().mapToLong(Piece::heapBytes).sum();
    }
}
