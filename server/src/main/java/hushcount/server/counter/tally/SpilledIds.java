package hushcount.server.counter.tally;

import static hushcount.server.store.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.KeyId;
import hushcount.server.counter.file.Pages;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * What look-ups read in place of the entries that may be paged out. Those lie in the order of first play, so a wait for
 * one would show that its key was played. Here the newest fingerprints are in memory, and the rest in an {@link IdFile},
 * which is made anew whenever it is to grow by a quarter. Every look-up reads the one page of it that its tag picks.
 */
final class SpilledIds implements AutoCloseable {
    private static final int PER_RECORD = Records.BYTES / Long.BYTES;
    private static final int LEAST_FILED = 4096;

    /** The golden section of a quarter of that, which spreads any shards evenly. */
    private static final int STAGGER = 633;

    private final Pages.Lease pages;
    private final Entries entries;
    private final Lock excludingReaders;
    private final int first;

    /** The fingerprints from ordinal {@code first + filed} on. */
    private final Records newest;

    private @Nullable IdFile file;
    private int filed;
    private int nextFiled;
    private int size;

    /** Of all ids, as they were before they could be paged out. */
    private long checksum;

    /** It covers the ordinals from {@code first} on. Each shard files at other sizes, so that they do not pause at once. */
    SpilledIds(Pages.Lease pages, Entries entries, Lock excludingReaders, int first, int shard) {
        this.pages = pages;
        this.entries = entries;
        this.excludingReaders = excludingReaders;
        this.first = first;
        this.newest = new Records(pages::resident);
        this.nextFiled = LEAST_FILED + Math.floorMod(shard * STAGGER, LEAST_FILED / 4);
    }

    int first() {
        return first;
    }

    /** Saves the files that would be replaced before the table has this many keys. Nobody may read until it has. */
    void skipTo(int keyCount) {
        for (int step = nextFiled; first + step <= keyCount; step = after(step)) {
            nextFiled = step;
            filed = step;
        }
    }

    /** Takes in the entries that were just appended. */
    void catchUp() {
        while (first + size < entries.size()) {
            long entry = entries.at(first + size);
            int index = size++ - filed;
            if (index == newest.size() * PER_RECORD) {
                newest.append();
            }
            if (index >= 0) {
                ALL.set(JAVA_LONG_UNALIGNED, newestAt(index), Entries.fingerprint(entry));
            }
            checksum += IdFile.checksum(Entries.tag(entry), Entries.fingerprint(entry));
            if (size == nextFiled) {
                fileAll();
            }
        }
    }

    /** Whether this ordinal, whose slot has the key's tag, is covered and is the key's. Any number reads the same page. */
    boolean holds(int ordinal, KeyId key) {
        boolean isFiled = file != null && file.holds(ordinal, key);
        int index = ordinal - first - filed;
        return index < 0 ? isFiled : ALL.get(JAVA_LONG_UNALIGNED, newestAt(index)) == key.fingerprint();
    }

    long fileBytes() {
        IdFile current = file;
        return current == null ? 0 : current.bytes();
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    private void fileAll() {
        IdFile next = new IdFile(pages, size);
        try {
            fill(next);
        } catch (RuntimeException | Error e) {
            next.close();
            throw e;
        }
        IdFile old = file;
        excludingReaders.lock();
        try {
            file = next;
            filed = size;
        } finally {
            excludingReaders.unlock();
        }
        nextFiled = after(nextFiled);
        if (old != null) {
            old.close();
        }
    }

    private void fill(IdFile next) {
        entries.readSoon(first);
        long sum = 0;
        for (int ordinal = first; ordinal < first + size; ordinal++) {
            long entry = entries.at(ordinal);
            int tag = Entries.tag(entry);
            long fingerprint = Entries.fingerprint(entry);
            next.add(ordinal, tag, fingerprint);
            sum += IdFile.checksum(tag, fingerprint);
        }
        if (sum != checksum) {
            throw new DamageException("a count that was paged out is damaged");
        }
    }

    private static int after(int step) {
        return step + step / 4;
    }

    private long newestAt(int index) {
        return newest.address(index / PER_RECORD) + (long) (index % PER_RECORD) * Long.BYTES;
    }
}
