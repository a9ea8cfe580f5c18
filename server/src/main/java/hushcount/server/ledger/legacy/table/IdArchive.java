package hushcount.server.ledger.legacy.table;

import hushcount.server.store.RawMemory;
import hushcount.server.store.Scratch;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The older ids of a slot's unpacked listeners, on disk by listener and then by id. A Bloom filter in memory spares 99 of
 * 100 new ids the disk, and the file decides the rest, so no answer depends on which ids a replica has archived. An archive
 * never changes once it is full: more ids, or fewer listeners, make a new one.
 */
final class IdArchive {
    static final int FILTER_BITS_PER_ID = 12;

    private static final int BIT_CHOICE = 6;

    final IdFile file;
    /** By listener, the place of its first id. One more ends the last listener's. */
    private final int[] starts;

    final Region filter;
    private final long salt;
    private int added;
    private int owner;

    /** What the archives of one table have in common. */
    record Home(Scratch scratch, PagePool pool, long salt) {}

    /** It must then get that many ids of each listener, in order. */
    IdArchive(Home home, int[] counts) {
        starts = startsOf(counts);
        salt = home.salt();
        file = new IdFile(home.scratch(), home.pool(), starts[counts.length]);
        filter = new Region(home.pool(), Long.BYTES);
        filter.add(wordAt(file.size) + 1);
    }

    /** An archive with the ids of an older one and those of a table. */
    static IdArchive merge(Home home, @Nullable IdArchive older, FingerprintTable newer, int listeners) {
        int[] counts = new int[listeners];
        newer.forEach((listener, _, _) -> counts[listener]++);
        int[] newStarts = startsOf(counts);
        int[] next = newStarts.clone();
        long[] ids = new long[newStarts[listeners]];
        newer.forEach((listener, id, _) -> ids[next[listener]++] = id);
        Arrays.setAll(counts, listener -> counts[listener] + (older == null ? 0 : older.count(listener)));
        return filled(home, counts, merged -> {
            IdFile.Reader old = older == null ? null : older.file.new Reader();
            int place = 0;
            for (int listener = 0; listener < listeners; listener++) {
                int at = newStarts[listener];
                int end = newStarts[listener + 1];
                Arrays.sort(ids, at, end);
                for (int oldEnd = place + counts[listener] - (end - at); place < oldEnd || at < end; ) {
                    if (old != null && place < oldEnd && (at == end || old.id(place) < ids[at])) {
                        merged.add(old.id(place), old.minute(place++));
                    } else {
                        merged.add(ids[at], FingerprintTable.minute(newer.find(listener, ids[at++])));
                    }
                }
            }
        });
    }

    /** @param numbers each listener's new number, in the same order, or {@link Listeners#NONE} to leave it out */
    IdArchive copy(Home home, int[] numbers, int listeners) {
        int[] counts = new int[listeners];
        for (int listener = 0; listener < numbers.length; listener++) {
            counts[numbers[listener]] = numbers[listener] == Listeners.NONE ? 0 : count(listener);
        }
        return filled(home, counts, copy -> {
            IdFile.Reader reader = file.new Reader();
            for (int listener = 0; listener < listeners(); listener++) {
                int end = numbers[listener] == Listeners.NONE ? 0 : starts[listener + 1];
                for (int place = starts[listener]; place < end; place++) {
                    copy.add(reader.id(place), reader.minute(place));
                }
            }
        });
    }

    private static IdArchive filled(Home home, int[] counts, Consumer<IdArchive> filling) {
        IdArchive archive = new IdArchive(home, counts);
        try {
            filling.accept(archive);
            return archive;
        } catch (RuntimeException e) {
            archive.clear();
            throw e;
        }
    }

    void add(long id, int minute) {
        while (starts[owner + 1] == added) {
            owner++;
        }
        long code = Scramble.of(id ^ salt);
        long word = word(owner, code);
        RawMemory.putLong(word, 0, RawMemory.getLong(word, 0) | bits(code));
        file.add(id, minute);
        added++;
    }

    /** The id's minute, or -1. */
    int find(int listener, long id) {
        long code = Scramble.of(id ^ salt);
        boolean absent = count(listener) == 0 || (bits(code) & ~RawMemory.getLong(word(listener, code), 0)) != 0;
        return absent ? -1 : file.find(starts[listener], starts[listener + 1], id);
    }

    long fileBytes() {
        return (long) file.size * IdFile.RECORD_BYTES;
    }

    void clear() {
        filter.clear();
        file.release();
    }

    int listeners() {
        return starts.length - 1;
    }

    int count(int listener) {
        return listener < listeners() ? starts[listener + 1] - starts[listener] : 0;
    }

    /** A listener's words lie together, so filling the filter stays in the cache. */
    private long word(int listener, long code) {
        return filter.address(
                wordAt(starts[listener] + (((code >>> Integer.SIZE) * count(listener)) >>> Integer.SIZE)));
    }

    private static int wordAt(long place) {
        return (int) (place * FILTER_BITS_PER_ID / Long.SIZE);
    }

    private static long bits(long code) {
        long choices = code >>> 2;
        return 1L << choices
                | 1L << (choices >>> BIT_CHOICE)
                | 1L << (choices >>> (2 * BIT_CHOICE))
                | 1L << (choices >>> (3 * BIT_CHOICE))
                | 1L << (choices >>> (4 * BIT_CHOICE));
    }

    private static int[] startsOf(int[] counts) {
        int[] starts = new int[counts.length + 1];
        for (int listener = 0; listener < counts.length; listener++) {
            starts[listener + 1] = Math.addExact(starts[listener], counts[listener]);
        }
        return starts;
    }
}
