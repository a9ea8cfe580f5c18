package hushcount.server.bucket;

import hushcount.server.settings.StoreAddress;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.function.Predicate;

/** A folder in an object store. Names are relative to it. The methods block, are thread-safe, and fail if the store falls silent. */
public interface Bucket {
    interface Opener {
        /** Makes no request. */
        Bucket open(StoreAddress address);
    }

    /** The object appears whole or not at all, and the store has checked its bytes. */
    void put(String name, byte[] content) throws IOException;

    void put(String name, Path content) throws IOException;

    /** For the caller to close. */
    InputStream get(String name) throws IOException;

    /** The sizes of all objects whose names start so. It fails if the store may have left some out. */
    NavigableMap<String, Long> list(String prefix) throws IOException;

    /**
     * Does nothing if there is no such object. A bucket with versioning keeps a marker of each deletion, which every later listing must
     * step over. So the marker and the old versions go too, as far as the keys allow.
     */
    void delete(String name) throws IOException;

    /** The names that start so and sort before {@code end}, of which the bucket has a present or an old version, or a marker. */
    NavigableSet<String> listEverKept(String prefix, String end) throws IOException;

    /** Deletes what a bucket with versioning has kept of the objects whose names start so. */
    void deleteAllVersions(String prefix) throws IOException;

    /** Erases the markers and old versions of at most so many objects that were deleted before. Returns of how many. */
    int eraseDeleted(String prefix, Predicate<String> isUseless, int most) throws IOException;

    boolean has(String name) throws IOException;

    default void deleteAll(String prefix) throws IOException {
        for (String name : list(prefix).keySet()) {
            delete(name);
        }
    }
}
