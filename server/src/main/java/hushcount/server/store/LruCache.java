package hushcount.server.store;

import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.Optional;

/**
 * Keeps the most recently used values within a number of bytes. They are held softly, so the collector drops them all before the heap
 * would run out. Any thread may use it.
 */
public final class LruCache<K, V> {
    private record Entry<V>(V value, long bytes) {}

    private static final class Contents<K, V> {
        final LinkedHashMap<K, Entry<V>> entries = new LinkedHashMap<>(16, 0.75f, true);
        long bytes;
    }

    private final long mostBytes;
    private SoftReference<Contents<K, V>> contents = new SoftReference<>(new Contents<>());

    public LruCache(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    public synchronized Optional<V> get(K key) {
        return Optional.ofNullable(contents().entries.get(key)).map(Entry::value);
    }

    /** The bytes are those of the key and the value together. */
    public synchronized void put(K key, V value, long entryBytes) {
        Contents<K, V> held = contents();
        Entry<V> replaced = held.entries.put(key, new Entry<>(value, entryBytes));
        held.bytes += entryBytes - (replaced == null ? 0 : replaced.bytes);
        while (held.bytes > mostBytes) {
            held.bytes -= held.entries.pollFirstEntry().getValue().bytes;
        }
    }

    /** Returns the value that was there, or nothing if this one was put. */
    public synchronized Optional<V> putIfAbsent(K key, V value, long entryBytes) {
        Optional<V> known = get(key);
        if (known.isEmpty()) {
            put(key, value, entryBytes);
        }
        return known;
    }

    public V getOrPut(K key, V value, long entryBytes) {
        return putIfAbsent(key, value, entryBytes).orElse(value);
    }

    public synchronized void remove(K key) {
        Contents<K, V> held = contents();
        Entry<V> removed = held.entries.remove(key);
        held.bytes -= removed == null ? 0 : removed.bytes;
    }

    private Contents<K, V> contents() {
        Contents<K, V> held = contents.get();
        if (held == null) {
            held = new Contents<>();
            contents = new SoftReference<>(held);
        }
        return held;
    }
}
