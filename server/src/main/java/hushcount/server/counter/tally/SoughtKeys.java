package hushcount.server.counter.tally;

import hushcount.privacy.noise.ExactCounts;
import hushcount.server.counter.file.ColdPages;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.KeyId;
import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.Section;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * What a history has of any keys at some minutes. Every key costs one seek in every run, so the reads do not show whether
 * a key was played, or when. A key that a run cannot have, being absent or newer, is sought under a stand-in ordinal. That
 * is fixed for the key and the run, so asking again reads the same block. Both kinds go through one loop, with masks in place of
 * branches, since the compiler makes two loops differ in speed.
 */
public final class SoughtKeys {
    private final int[] minutes;
    private final int[] firstListed;

    /** By key, then position. Until all runs are read, 0 where there is no point since the previous position. */
    private final long[] exact;

    private int key;

    /** All ones while the key's own points are read, and 0 for a stand-in's, which take the same steps and change nothing. */
    private int ownMask;

    /** {@code minutes} are of the day, and rise. */
    public SoughtKeys(History history, KeyHasher hasher, List<byte[]> keys, int[] minutes) {
        this.minutes = minutes;
        firstListed = new int[keys.size()];
        exact = new long[Math.multiplyExact(keys.size(), minutes.length)];
        Arrays.fill(firstListed, minutes.length);
        readRuns(history, hasher, keys);
        for (int first = 0; first < exact.length; first += minutes.length) {
            for (int at = first + 1; at < first + minutes.length; at++) {
                exact[at] = Math.max(exact[at], exact[at - 1]);
            }
        }
    }

    /** By key, then by position among the minutes. */
    public ExactCounts counts() {
        return new ExactCounts(exact);
    }

    /** The first position at which a key is listed, or the number of minutes. */
    public int firstListed(int index) {
        return firstListed[index];
    }

    private void point(int minute, long count, boolean becomesListed) {
        int found = Arrays.binarySearch(minutes, minute);
        int position = found < 0 ? -found - 1 : found;
        if (position < minutes.length) {
            int at = key * minutes.length + position;
            exact[at] ^= (exact[at] ^ count) & ownMask;
            if (becomesListed) {
                firstListed[key] ^= (firstListed[key] ^ position) & ownMask;
            }
        }
    }

    private void readRuns(History history, KeyHasher hasher, List<byte[]> keys) {
        int[] ordinals = new int[keys.size()];
        int[] ranks = new int[keys.size()];
        for (int i = 0; i < ordinals.length; i++) {
            KeyId id = hasher.id(keys.get(i));
            // An absent key gets the largest.
            ordinals[i] = history.keys().ordinalOf(id) & Integer.MAX_VALUE;
            ranks[i] = id.rank();
        }
        long[] seeks = LongStream.range(0, keys.size()).toArray();
        int last = minutes[minutes.length - 1];
        Run.Points points = this::point;
        List<Section> runs = new ArrayList<>(history.runsBefore(last));
        runs.addAll(history.runsAround(last));
        for (Section section : runs) {
            section.expectSeeks(keys.size());
            Run run = new Run(section);
            long known = history.runFacts().lastOrdinal(section) + 1L;
            ColdPages cold = new ColdPages(section, history.keys(), history.runFacts());
            aim(seeks, ordinals, ranks, known);
            for (long seek : seeks) {
                if (run.seek(turnTo(seek, ordinals))) {
                    run.points(points);
                }
                cold.evenOut(run);
            }
        }
        history.newestThrough(last).filter(newest -> newest.keyCount() > 0).ifPresent(newest -> {
            aim(seeks, ordinals, ranks, newest.keyCount());
            for (long seek : seeks) {
                newest.points(turnTo(seek, ordinals), points);
            }
        });
    }

    /** Puts above each key's index the ordinal to read for it among so many. Rising seeks read each block once. */
    private static void aim(long[] seeks, int[] ordinals, int[] ranks, long known) {
        for (int i = 0; i < seeks.length; i++) {
            int index = (int) seeks[i];
            long isKnown = (ordinals[index] - known) >> (Long.SIZE - 1);
            long ordinal = (ordinals[index] & isKnown) | (KeyId.standIn(ranks[index], known) & ~isKnown);
            seeks[i] = ordinal << Integer.SIZE | index;
        }
        Arrays.sort(seeks);
    }

    /** Returns the ordinal to read. */
    private int turnTo(long seek, int[] ordinals) {
        int ordinal = (int) (seek >>> Integer.SIZE);
        key = (int) seek;
        // A stand-in's ordinal is below the key's own.
        ownMask = ~((ordinal - ordinals[key]) >> (Integer.SIZE - 1));
        return ordinal;
    }
}
