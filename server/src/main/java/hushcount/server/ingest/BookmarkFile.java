package hushcount.server.ingest;

import hushcount.formats.Json;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's copy of the {@link Bookmarks}. */
final class BookmarkFile {
    private static final Logger LOG = LoggerFactory.getLogger(BookmarkFile.class);
    private static final FileFormat FORMAT = new FileFormat("BKMK", 1);
    static final int MOST_ENTRIES = 20_000;
    /** In a full file, a reader's last entry gives way to a new reader only if it is so much older. */
    private static final Duration ABANDONED_AFTER = Duration.ofDays(366);

    /** The later of two wins, and not the further, since an operator may set a group's offsets back. */
    record Entry(Bookmarks.Place place, long savedMillis) {}

    record Entries(List<Entry> entries) {}

    private record Partition(String reader, int number) {
        static Partition of(Entry entry) {
            return new Partition(entry.place().reader(), entry.place().partition());
        }
    }

    private final Path file;

    BookmarkFile(Path file) {
        this.file = file;
    }

    /**
     * An entry always counts as later than the one that it replaces, which a node with a wrong clock may have dated years ahead.
     *
     * @return false if none was added, for lack of room
     */
    synchronized boolean add(Entries added) {
        List<Entry> all = new ArrayList<>(read());
        Map<Partition, Long> replaced = all.stream().collect(Collectors.toMap(Partition::of, Entry::savedMillis));
        for (Entry entry : added.entries()) {
            long earliest = replaced.getOrDefault(Partition.of(entry), Long.MIN_VALUE) + 1;
            all.add(new Entry(entry.place(), Math.max(entry.savedMillis(), earliest)));
        }
        List<Entry> newest = newestOfEach(all);
        long nowMillis =
                added.entries().stream().mapToLong(Entry::savedMillis).max().orElse(0);
        List<Entry> readers = firstOfEachReader(newest);
        if (readers.size() > MOST_ENTRIES
                && readers.get(MOST_ENTRIES).savedMillis() > nowMillis - ABANDONED_AFTER.toMillis()) {
            return false;
        }
        write(newest);
        return true;
    }

    /** Takes those of other nodes' entries that are later than its own. */
    synchronized void merge(List<Entry> others) {
        List<Entry> own = read();
        List<Entry> newest =
                newestOfEach(Stream.concat(own.stream(), others.stream()).toList());
        if (!newest.equals(own)) {
            write(newest);
        }
    }

    synchronized Entries all() {
        return new Entries(read());
    }

    synchronized Entries of(String reader) {
        return new Entries(read().stream()
                .filter(entry -> entry.place().reader().equals(reader))
                .toList());
    }

    /** One for each reader's partition, the newest first. Of two from one millisecond, the first in the list. */
    static List<Entry> newestOfEach(List<Entry> entries) {
        Set<Partition> seen = new HashSet<>();
        return entries.stream()
                .sorted(Comparator.comparingLong(Entry::savedMillis).reversed())
                .filter(entry -> seen.add(Partition.of(entry)))
                .toList();
    }

    private static List<Entry> firstOfEachReader(List<Entry> entries) {
        Set<String> seen = new HashSet<>();
        return entries.stream()
                .filter(entry -> seen.add(entry.place().reader()))
                .toList();
    }

    /** The oldest go, but each reader keeps one. It then cannot pass for new, and is owed its other partitions from their start. */
    private static List<Entry> thoseThatFit(List<Entry> newestFirst) {
        Set<Entry> kept = Stream.concat(firstOfEachReader(newestFirst).stream(), newestFirst.stream())
                .distinct()
                .limit(MOST_ENTRIES)
                .collect(Collectors.toSet());
        return newestFirst.stream().filter(kept::contains).toList();
    }

    private void write(List<Entry> newestFirst) {
        try {
            AtomicFile.write(file, FORMAT, Json.write(new Entries(thoseThatFit(newestFirst))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<Entry> read() {
        try {
            return Files.exists(file)
                    ? Json.read(AtomicFile.read(file, FORMAT), Entries.class).entries()
                    : List.of();
        } catch (DamagedFileException e) {
            LOG.warn("{} is damaged. The other nodes' copies stand in until it is written anew", file);
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
