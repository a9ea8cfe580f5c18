package hushcount.server.backup.continuous;

import hushcount.server.bucket.Bucket;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** A store's folder that can fail after some requests, and let the write that failed land later. */
final class MemoryBucket implements Bucket {
    interface Interlude {
        void run() throws IOException;
    }

    final NavigableMap<String, byte[]> objects = new TreeMap<>();
    final Set<String> locked = new HashSet<>();
    final Set<String> oldVersions = new HashSet<>();
    Interlude beforeNextPut = () -> {};
    private final Map<String, byte[]> delayed = new TreeMap<>();
    private int requestsLeft = Integer.MAX_VALUE;

    void failAfter(int requests) {
        requestsLeft = requests;
    }

    void heal() {
        failAfter(Integer.MAX_VALUE);
    }

    void landDelayedWrites() {
        objects.putAll(delayed);
        delayed.clear();
    }

    void flipLastBit(String name) {
        byte[] content = Objects.requireNonNull(objects.get(name));
        content[content.length - 1] ^= 1;
    }

    List<String> namesWith(String part) {
        return objects.keySet().stream().filter(name -> name.contains(part)).toList();
    }

    @Override
    public void put(String name, byte[] content) throws IOException {
        Interlude interlude = beforeNextPut;
        beforeNextPut = () -> {};
        interlude.run();
        if (requestsLeft == 0) {
            delayed.put(name, content);
        }
        request();
        objects.put(name, content);
    }

    @Override
    public void put(String name, Path content) throws IOException {
        put(name, Files.readAllBytes(content));
    }

    @Override
    public InputStream get(String name) throws IOException {
        request();
        byte[] content = objects.get(name);
        if (content == null) {
            throw new IOException("there is no " + name);
        }
        return new ByteArrayInputStream(content);
    }

    @Override
    public NavigableMap<String, Long> list(String prefix) throws IOException {
        request();
        NavigableMap<String, Long> sizes = new TreeMap<>();
        objects.subMap(prefix, prefix + Character.MAX_VALUE)
                .forEach((name, content) -> sizes.put(name, (long) content.length));
        return sizes;
    }

    @Override
    public void delete(String name) throws IOException {
        request();
        if (locked.contains(name)) {
            throw new IOException(name + " is locked");
        }
        objects.remove(name);
    }

    @Override
    public NavigableSet<String> listEverKept(String prefix, String end) throws IOException {
        NavigableSet<String> names = new TreeSet<>(list(prefix).keySet());
        names.addAll(oldVersions);
        return names.subSet(prefix, true, end, false);
    }

    @Override
    public void deleteAllVersions(String prefix) throws IOException {
        deleteAll(prefix);
        oldVersions.removeIf(name -> name.startsWith(prefix));
    }

    @Override
    public int eraseDeleted(String prefix, Predicate<String> isUseless, int most) throws IOException {
        request();
        List<String> erased = oldVersions.stream()
                .filter(name -> name.startsWith(prefix) && !objects.containsKey(name) && isUseless.test(name))
                .limit(most)
                .toList();
        erased.forEach(oldVersions::remove);
        return erased.size();
    }

    @Override
    public boolean has(String name) throws IOException {
        request();
        return objects.containsKey(name);
    }

    private void request() throws IOException {
        if (requestsLeft-- <= 0) {
            throw new IOException("the store does not answer");
        }
    }
}
