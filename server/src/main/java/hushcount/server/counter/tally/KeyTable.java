package hushcount.server.counter.tally;

import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.KeyId;
import hushcount.server.counter.file.KeyIndex;
import hushcount.server.counter.file.Pages;
import hushcount.wire.ByteWriter;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/** Numbers a day's keys as they come. One thread adds keys, while any may look up those of closed minutes. */
final class KeyTable implements AutoCloseable {
    private final Pages.Lease pages;
    private final int shard;
    private final Slots slots;
    private final Entries entries;

    /** Keeps readers from a page that is being split, for some microseconds, and from memory that is given back. */
    private final StampedLock moving = new StampedLock();

    /** Null while all entries are in memory. */
    private volatile @Nullable SpilledIds spilled;

    private boolean closed;

    /** It closes the lease. */
    KeyTable(Pages.Lease pages, int shard) {
        this.pages = pages;
        this.shard = shard;
        this.slots = new Slots(pages);
        this.entries = new Entries(pages);
    }

    Entries entries() {
        return entries;
    }

    /** Sets the batch's ordinals. New keys get the next ones, and a count of 0. */
    void intern(KeyBatch batch) {
        internTags(batch);
        entries.fetch(batch);
        for (int i = 0; i < batch.size; i++) {
            if (!Entries.matches(batch.addresses[i], batch.tags[i], batch.fingerprints[i])) {
                batch.ordinals[i] = intern(batch.tags[i], batch.fingerprints[i]);
            }
        }
    }

    /** The same without reading entries, so a key may get the ordinal of another that has its tag. */
    void internTags(KeyBatch batch) {
        int firstNew = entries.size();
        int unknown = slots.find(batch);
        entries.reserve(unknown);
        int unclear = addNew(batch, unknown);
        Slots.fetchNextLines(batch, unclear);
        for (int next = 0; next < unclear; next++) {
            int i = batch.left[next];
            batch.ordinals[i] = findOrAdd(batch.tags[i], batch.fingerprints[i]);
        }
        noteSpilled(firstNew, 0);
    }

    int intern(int tag, long fingerprint) {
        int firstNew = entries.size();
        int ordinal = findOrAdd(tag, fingerprint);
        noteSpilled(firstNew, 0);
        return ordinal;
    }

    /** Takes in a log's next keys, with their counts. Nobody may look up until all {@code keyCount} have come. */
    void restore(KeyBatch batch, long[] counts, int keyCount) {
        int firstNew = entries.size();
        slots.find(batch);
        for (int i = 0; i < batch.size; i++) {
            int ordinal = entries.size();
            if (findOrAdd(batch.tags[i], batch.fingerprints[i]) != ordinal) {
                throw new DamageException("a key has two ordinals");
            }
            entries.setCount(entries.at(ordinal), batch.tags[i], batch.fingerprints[i], counts[i]);
            entries.noteRise(ordinal, counts[i]);
        }
        noteSpilled(firstNew, keyCount);
    }

    /** The keys that the table has now, for any thread. */
    KeyIndex index() {
        int known = entries.size();
        return key -> ordinalOf(key, known);
    }

    /** The {@link KeyId}s of a range of ordinals. */
    ByteWriter ids(int from, int to) {
        ByteWriter ids = entries.ids(from, to);
        for (int ordinal = from; ordinal < to && mayBePagedOut(); ) {
            ordinal = entries.verifyPageOf(ordinal);
        }
        return ids;
    }

    boolean mayBePagedOut() {
        return pages.hasFilePages();
    }

    long bytes() {
        SpilledIds ids = spilled;
        return pages.bytes() + (ids == null ? 0 : ids.fileBytes());
    }

    @Override
    public void close() {
        long stamp = moving.writeLock();
        closed = true;
        moving.unlockWrite(stamp);
        SpilledIds ids = spilled;
        if (ids != null) {
            ids.close();
        }
        pages.close();
    }

    private void noteSpilled(int firstNew, int keysBeforeReaders) {
        if (pages.hasFilePages()) {
            SpilledIds ids = spilled;
            if (ids == null) {
                ids = new SpilledIds(pages, entries, moving.asWriteLock(), firstNew, shard);
                ids.skipTo(keysBeforeReaders);
                spilled = ids;
            }
            ids.catchUp();
        }
    }

    /** Adds those of the keys left that are plainly new, and leaves the rest. Returns their number. */
    private int addNew(KeyBatch batch, int count) {
        int left = 0;
        for (int next = 0; next < count; next++) {
            int i = batch.left[next];
            if (Slots.addIfPlainlyNew(batch, i, entries.size())) {
                batch.ordinals[i] = entries.appendReserved(batch.tags[i], batch.fingerprints[i]);
            } else {
                batch.left[left++] = i;
            }
        }
        return left;
    }

    private int findOrAdd(int tag, long fingerprint) {
        for (int skipped = 0; ; skipped++) {
            int ordinal = slots.ordinal(tag, skipped);
            if (ordinal < 0) {
                return add(tag, fingerprint);
            }
            if (Entries.holds(entries.at(ordinal), tag, fingerprint)) {
                return ordinal;
            }
        }
    }

    private int add(int tag, long fingerprint) {
        entries.reserve(1);
        while (!slots.tryAdd(tag, entries.size())) {
            split(tag);
        }
        return entries.appendReserved(tag, fingerprint);
    }

    private int ordinalOf(KeyId key, int known) {
        long stamp = moving.readLock();
        try {
            if (closed) {
                throw new IllegalStateException("the day was closed");
            }
            for (int skipped = 0; ; skipped++) {
                int ordinal = slots.ordinal(key.tag(), skipped);
                if (ordinal < 0) {
                    readStandIn(key, known);
                    return KeyIndex.ABSENT;
                }
                // A slot that was empty during the search may be filled by now, but only with a newer key.
                if (ordinal < known && holds(ordinal, key)) {
                    return ordinal;
                }
            }
        } finally {
            moving.unlockRead(stamp);
        }
    }

    /** Never reads an entry that may be paged out. */
    private boolean holds(int ordinal, KeyId key) {
        SpilledIds ids = spilled;
        if (ids != null) {
            boolean isSpilled = ids.holds(ordinal, key);
            if (ordinal >= ids.first()) {
                return isSpilled;
            }
        }
        return Entries.holds(entries.at(ordinal), key.tag(), key.fingerprint());
    }

    /** An absent key reads what a played one does: the same page of the disk, and as much of the memory. */
    private void readStandIn(KeyId key, int known) {
        SpilledIds ids = spilled;
        int standIn = KeyId.standIn(key.rank(), known);
        boolean matches = ids != null && known > 0 && ids.holds(standIn, key);
        if (standIn < known && (ids == null || standIn < ids.first())) {
            matches = Entries.fingerprint(entries.at(standIn)) == key.fingerprint();
        }
        if (matches && Entries.tag(entries.at(standIn)) == key.tag()) {
            throw new IllegalStateException("a key has an entry and no slot");
        }
    }

    private void split(int tag) {
        long stamp = moving.writeLock();
        try {
            slots.split(tag);
        } finally {
            moving.unlockWrite(stamp);
        }
    }
}
