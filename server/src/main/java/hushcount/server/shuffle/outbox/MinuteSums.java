package hushcount.server.shuffle.outbox;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What an outbox's chunks add up to, by minute. Chunks may come in any order. Thread-safe. */
public final class MinuteSums {
    private final NavigableMap<Integer, Long> sums = new TreeMap<>();
    /** By the last minute of the seal that split them off. */
    private final NavigableMap<Integer, Integer> children = new TreeMap<>();

    /** Of all slices of a minute that is sealed and not trimmed. See {@link SliceSums}. */
    public synchronized long of(int minute) {
        return sums.getOrDefault(minute, 0L);
    }

    /** Those of the shard's children that had listeners of their own in that minute. */
    public synchronized List<Integer> bornBefore(int minute, List<Integer> all) {
        Collection<Integer> later = children.tailMap(minute, true).values();
        return all.stream().filter(child -> !later.contains(child)).toList();
    }

    synchronized void add(Chunk.Header chunk) {
        sums.merge(chunk.from().openMinute(), chunk.sum(), Long::sum);
        if (chunk.child() != 0) {
            children.put(chunk.next().sealedMinute(), chunk.child());
        }
    }

    synchronized void trimThrough(int minute) {
        sums.headMap(minute, true).clear();
        children.headMap(minute, true).clear();
    }
}
