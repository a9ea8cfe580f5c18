package hushcount.server.counter.tally;

import hushcount.privacy.noise.ExactCounts;
import hushcount.server.counter.file.ColdPages;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.KeyId;
import hushcount.server.counter.file.KeyIndex;
import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.Section;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What a history has of any keys at some minutes. Every key costs one seek in every run, so the reads do not show whether
 * a key was played, or when. A key that a run cannot have, being absent or newer, is sought under a stand-in ordinal. That
 * is fixed for the key and the run, so asking again reads the same block.
 */
public final class SoughtKeys {
    private final int[] minutes;
    private final int[] firstListed;

    /** By key, then position. Until all runs are read, 0 where there is no point since the previous position. */
    private final long[] exact;

    private int key;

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
            exact[key * minutes.length + position] = count;
            if (becomesListed) {
                firstListed[key] = position;
            }
        }
    }

    private void readRuns(History history, KeyHasher hasher, List<byte[]> keys) {
        // Each holds a key's index below what it is sorted by, as rising seeks read each block once.
        long[] byOrdinal = new long[keys.size()];
        long[] byHash = new long[keys.size()];
        int[] ordinals = new int[keys.size()];
        for (int i = 0; i < ordinals.length; i++) {
            KeyId id = hasher.id(keys.get(i));
            int ordinal = history.keys().ordinalOf(id);
            ordinals[i] = ordinal == KeyIndex.ABSENT ? Integer.MAX_VALUE : ordinal;
            byOrdinal[i] = (long) ordinals[i] << Integer.SIZE | i;
            byHash[i] = (long) id.rank() << Integer.SIZE | i;
        }
        Arrays.sort(byOrdinal);
        Arrays.sort(byHash);
        int last = minutes[minutes.length - 1];
        Run.Points points = this::point;
        List<Section> runs = new ArrayList<>(history.runsBefore(last));
        runs.addAll(history.runsAround(last));
        for (Section section : runs) {
            section.expectSeeks(keys.size());
            Run run = new Run(section);
            long known = history.runFacts().lastOrdinal(section) + 1L;
            ColdPages cold = new ColdPages(section, history.keys(), history.runFacts());
            for (long sought : byOrdinal) {
                key = (int) sought;
                if (ordinals[key] < known) {
                    if (run.seek(ordinals[key])) {
                        run.points(points);
                    }
                    cold.evenOut(run);
                }
            }
            for (long sought : byHash) {
                if (ordinals[(int) sought] >= known) {
                    run.seek(standIn(sought, known));
                    cold.evenOut(run);
                }
            }
        }
        history.newestThrough(last).ifPresent(newest -> {
            for (long sought : byHash) {
                key = (int) sought;
                if (ordinals[key] < newest.keyCount()) {
                    newest.points(ordinals[key], points);
                } else if (newest.keyCount() > 0) {
                    newest.points(standIn(sought, newest.keyCount()), (_, _, _) -> {});
                }
            }
        });
    }

    private static int standIn(long rankAndIndex, long known) {
        return KeyId.standIn((int) (rankAndIndex >>> Integer.SIZE), known);
    }
}
