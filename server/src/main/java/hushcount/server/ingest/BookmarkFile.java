package hushcount.server.ingest;

import hushcount.formats.Json;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's copy of the {@link Bookmarks}. */
final class BookmarkFile {
    private static final Logger LOG = LoggerFactory.getLogger(BookmarkFile.class);
    private static final FileFormat FORMAT = new FileFormat("BKMK", 1);
    /** Beyond this many partitions, those that were saved longest ago are dropped. */
    private static final int MOST_ENTRIES = 20_000;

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

    /** An entry always counts as later than the one that it replaces, which a node with a wrong clock may have dated years ahead. */
    synchronized void add(Entries added) {
        try {
            List<Entry> all = new ArrayList<>(read());
            Map<Partition, Long> replaced = all.stream().collect(Collectors.toMap(Partition::of, Entry::savedMillis));
            for (Entry entry : added.entries()) {
                long earliest = replaced.getOrDefault(Partition.of(entry), Long.MIN_VALUE) + 1;
                all.add(new Entry(entry.place(), Math.max(entry.savedMillis(), earliest)));
            }
            List<Entry> kept = newestOfEach(all).stream().limit(MOST_ENTRIES).toList();
            AtomicFile.write(file, FORMAT, Json.write(new Entries(kept)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    synchronized Entries of(String reader) {
        try {
            return new Entries(read().stream()
                    .filter(entry -> entry.place().reader().equals(reader))
                    .toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One for each reader's partition, the newest first. Of two from one millisecond, the first in the list. */
    static List<Entry> newestOfEach(List<Entry> entries) {
        Set<Partition> seen = new HashSet<>();
        return entries.stream()
                .sorted(Comparator.comparingLong(Entry::savedMillis).reversed())
                .filter(entry -> seen.add(Partition.of(entry)))
                .toList();
    }

    private List<Entry> read() throws IOException {
        try {
            return Files.exists(file)
                    ? Json.read(AtomicFile.read(file, FORMAT), Entries.class).entries()
                    : List.of();
        } catch (DamagedFileException e) {
            LOG.warn("{} is damaged. The other nodes' copies stand in until it is written anew", file);
            return List.of();
        }
    }
}
