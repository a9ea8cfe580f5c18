package hushcount.server.store;

import java.util.LinkedHashMap;
import java.util.Optional;

/** Keeps the most recently used values within a number of bytes. Any thread may use it. */
public final class LruCache<K, V> {
    private record Entry<V>(V value, long bytes) {}

    private final LinkedHashMap<K, Entry<V>> entries = new LinkedHashMap<>(16, 0.75f, true);
    private final long mostBytes;
    private long bytes;

    public LruCache(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    public synchronized Optional<V> get(K key) {
        return Optional.ofNullable(entries.get(key)).map(Entry::value);
    }

    /** The bytes are those of the key and the value together. */
    public synchronized void put(K key, V value, long entryBytes) {
        remove(key);
        entries.put(key, new Entry<>(value, entryBytes));
        bytes += entryBytes;
        while (bytes > mostBytes) {
            bytes -= entries.pollFirstEntry().getValue().bytes;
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
        Entry<V> removed = entries.remove(key);
        bytes -= removed == null ? 0 : removed.bytes;
    }
}
