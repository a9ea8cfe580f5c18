package hushcount.server.counter.serve;

import hushcount.privacy.DaySecret;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Tallies;
import hushcount.privacy.Tree;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.view.View.Published;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/**
 * The published tallies that this node read last. Every estimate needs some, so without this each look-up would wait for
 * ten more shards, and five shards would hear from every look-up in the cluster. Published counts never change.
 */
final class RecentTallies {
    private static final int MOST_TALLIES = 2048;

    /** All of a day's anchors, and both ends of a period. */
    private static final int MOST_MINUTES = Tree.MINUTES / Tree.ANCHOR_SPAN + 2;

    private record Name(DaySecret day, IntBuffer minutes, ByteBuffer key) {
        Name(Published day, int[] minutes, byte[] key) {
            this(day.day().plan().secret(), IntBuffer.wrap(minutes), ByteBuffer.wrap(key));
        }
    }

    private final LinkedHashMap<Name, KeyCounts> recent = new LinkedHashMap<>(16, 0.75f, true);

    static boolean covers(List<byte[]> keys, int[] minutes) {
        return minutes.length <= MOST_MINUTES
                && keys.size() <= MOST_TALLIES
                && keys.stream()
                        .map(key -> KeyCodec.keyIndex(key, 0))
                        .allMatch(keyIndex -> Tallies.isTally(keyIndex) && !RefusedListeners.isOfOneKey(keyIndex));
    }

    /** Empty unless all are known. */
    synchronized Optional<List<KeyCounts>> get(Published day, List<byte[]> keys, int[] minutes) {
        List<KeyCounts> found = new ArrayList<>();
        for (byte[] key : keys) {
            KeyCounts counts = recent.get(new Name(day, minutes, key));
            if (counts == null) {
                return Optional.empty();
            }
            found.add(counts);
        }
        return Optional.of(found);
    }

    /** Keeps the arrays, and returns the counts. */
    synchronized List<KeyCounts> put(Published day, List<byte[]> keys, int[] minutes, List<KeyCounts> counts) {
        for (int i = 0; i < keys.size(); i++) {
            recent.put(new Name(day, minutes, keys.get(i)), counts.get(i));
        }
        while (recent.size() > MOST_TALLIES) {
            recent.pollFirstEntry();
        }
        return counts;
    }
}
