package hushcount.server.counter.tally;

import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.Section;
import java.util.Arrays;

/** Raises counts, and keeps track of a minute's changes for its digest and its run. */
final class ChangedCounts {
    private final KeyTable keys;
    private final Entries entries;

    /** A bit for each ordinal. */
    private long[] changed = new long[1];

    /** The weighted sum of the changed keys' counts. Entries that were paged out meanwhile must still add up to it. */
    private long changedSum;

    private long content;

    ChangedCounts(KeyTable keys) {
        this.keys = keys;
        this.entries = keys.entries();
    }

    /**
     * Adds the usual rows. Returns the number of those that may cross a floor or the candidates' waking count, have a large count or got another key's
     * ordinal, which are {@link KeyBatch#left} for {@link #add}.
     */
    int addPlainRows(KeyBatch batch, long[] deltas, long lowestFloor, long highestFloor, long wakingCount) {
        makeRoomForBits();
        entries.fetch(batch);
        fetchBits(batch);
        return addFetched(batch, deltas, lowestFloor, highestFloor, wakingCount);
    }

    /** Returns the count before. */
    long add(int ordinal, int tag, long fingerprint, long delta) {
        makeRoomForBits();
        long entry = entries.at(ordinal);
        long before = entries.count(entry);
        entries.setCount(entry, tag, fingerprint, before + delta);
        entries.noteRise(ordinal, delta);
        long weight = Digests.weight(tag, fingerprint);
        content += weight * delta;
        changedSum += weight * (noteChange(ordinal) * before + delta);
        return before;
    }

    void noteListing(int ordinal) {
        makeRoomForBits();
        long entry = entries.at(ordinal);
        long weight = Digests.weight(Entries.tag(entry), Entries.fingerprint(entry));
        content += Digests.ofListing(weight);
        changedSum += weight * noteChange(ordinal) * entries.count(entry);
    }

    /** A bit for each ordinal, set if its key has changed. */
    long[] bits() {
        makeRoomForBits();
        return changed;
    }

    /** Since the last call: see {@link Digests}. */
    long takeContent() {
        long taken = content;
        content = 0;
        return taken;
    }

    /** How many keys have changed. */
    int size() {
        int size = 0;
        for (long word : changed) {
            size += Long.bitCount(word);
        }
        return size;
    }

    Section run(NewestMinute closed, RowBatch scratch) {
        Run.OfMinute run = new Run.OfMinute(closed.minute(), size(), closed.listed());
        long sum = 0;
        for (int index = 0; index < changed.length; ) {
            index = gatherChanged(index, scratch.keys);
            sum += writePoints(scratch.keys, scratch.counts, run);
        }
        if (keys.mayBePagedOut() && sum != changedSum) {
            throw new DamageException("a count that was paged out is damaged");
        }
        return run.finish();
    }

    void clear() {
        Arrays.fill(changed, 0);
        changedSum = 0;
    }

    /** Only brings them into the cache. */
    private void fetchBits(KeyBatch batch) {
        for (int i = 0; i < batch.size; i++) {
            batch.words[i] = changed[batch.ordinals[i] >>> 6];
        }
    }

    private int addFetched(KeyBatch batch, long[] deltas, long lowestFloor, long highestFloor, long wakingCount) {
        long added = 0;
        long earlier = 0;
        int left = 0;
        for (int i = 0; i < batch.size; i++) {
            long entry = batch.addresses[i];
            int tag = batch.tags[i];
            long fingerprint = batch.fingerprints[i];
            long before = Entries.smallCount(entry);
            long after = before + deltas[i];
            // Each comparison is hard to predict, so all end up in one sign.
            boolean mayCross = (((before - highestFloor) & (lowestFloor - 1 - after))
                            | ((before - wakingCount) & (wakingCount - 1 - after)))
                    < 0;
            if (mayCross || after >= Entries.LARGE || !Entries.matches(entry, tag, fingerprint)) {
                batch.left[left++] = i;
            } else {
                Entries.setSmallCount(entry, tag, fingerprint, after);
                entries.noteRise(batch.ordinals[i], deltas[i]);
                long weight = Digests.weight(tag, fingerprint);
                added += weight * deltas[i];
                earlier += weight * (before & -noteChange(batch.ordinals[i]));
            }
        }
        content += added;
        changedSum += added + earlier;
        return left;
    }

    /** Returns 1 if it is the key's first change in this minute, and else 0. */
    private int noteChange(int ordinal) {
        long word = changed[ordinal >>> 6];
        changed[ordinal >>> 6] = word | 1L << ordinal;
        return (int) (~word >>> ordinal) & 1;
    }

    private void makeRoomForBits() {
        if (entries.size() >>> 6 >= changed.length) {
            changed = Arrays.copyOf(changed, (entries.size() >>> 5) + 1);
        }
    }

    /** Puts the changed ordinals from a word of bits on into the batch, and returns the first word that did not fit. */
    private int gatherChanged(int from, KeyBatch batch) {
        int count = 0;
        int index = from;
        for (; index < changed.length && count <= KeyBatch.MOST - Long.SIZE; index++) {
            for (long word = changed[index]; word != 0; word &= word - 1) {
                batch.ordinals[count++] = index << 6 | Long.numberOfTrailingZeros(word);
            }
        }
        batch.size = count;
        return index;
    }

    /** Returns the weighted sum of the counts, if they may have been paged out. */
    private long writePoints(KeyBatch batch, long[] counts, Run.OfMinute run) {
        long sum = 0;
        if (keys.mayBePagedOut()) {
            entries.read(batch, counts);
            int verified = 0;
            for (int i = 0; i < batch.size; i++) {
                if (batch.ordinals[i] >= verified) {
                    verified = entries.verifyPageOf(batch.ordinals[i]);
                }
                sum += Digests.weight(batch.tags[i], batch.fingerprints[i]) * counts[i];
            }
        } else {
            entries.counts(batch, counts);
        }
        run.add(batch.ordinals, counts, batch.size);
        return sum;
    }
}
