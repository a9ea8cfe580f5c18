package hushcount.server.counter.tally;

import hushcount.privacy.noise.ExactCounts;
import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.Section;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Listed keys' counts at the earlier minutes that their estimates read. They are read only for the rows that are sent, and kept,
 * since those minutes stay the same for half an hour. As in {@link ListedKeys}, a key is sought in every run.
 */
public final class EarlierCounts {
    private final SpanTotals recent = new SpanTotals();

    /** The plan's fingerprint stands for the day, and the last minute for the others. */
    private record Name(int shard, long fingerprint, int ordinal, int lastMinute) {}

    /** By key, and then by minute. There must be a minute, and none may be earlier than the one before it. */
    public ExactCounts of(int shard, History history, int[] ordinals, int[] minutes) {
        int last = minutes[minutes.length - 1];
        Name[] names = new Name[ordinals.length];
        long[][] byKey = new long[ordinals.length][];
        Arrays.setAll(names, key -> new Name(shard, history.plan().fingerprint(), ordinals[key], last));
        Arrays.setAll(byKey, key -> recent.get(names[key]));
        // Each has an ordinal above its key's index, as rising seeks read each block once.
        long[] missing = IntStream.range(0, ordinals.length)
                .filter(key -> byKey[key].length == 0)
                .mapToLong(key -> (long) ordinals[key] << Integer.SIZE | key)
                .sorted()
                .toArray();
        if (missing.length > 0) {
            read(history, missing, minutes, byKey);
            Arrays.stream(missing).forEach(sought -> recent.put(names[(int) sought], byKey[(int) sought]));
        }
        long[] counts = new long[ordinals.length * minutes.length];
        for (int key = 0; key < ordinals.length; key++) {
            System.arraycopy(byKey[key], 0, counts, key * minutes.length, minutes.length);
        }
        return new ExactCounts(counts);
    }

    private static void read(History history, long[] missing, int[] minutes, long[][] byKey) {
        int last = minutes[minutes.length - 1];
        // By minute: the first position that a count of that minute belongs to.
        int[] positions = new int[last + 1];
        for (int position = minutes.length - 1; position >= 0; position--) {
            Arrays.fill(positions, 0, minutes[position] + 1, position);
        }
        Arrays.stream(missing).forEach(sought -> byKey[(int) sought] = new long[minutes.length]);
        List<Section> runs = new ArrayList<>(history.runsBefore(last));
        runs.addAll(history.runsAround(last));
        for (Section section : runs) {
            Run run = new Run(section);
            for (long sought : missing) {
                if (run.seek((int) (sought >>> Integer.SIZE))) {
                    run.points(into(byKey[(int) sought], positions));
                }
            }
        }
        for (long sought : missing) {
            long[] counts = byKey[(int) sought];
            history.newestThrough(last)
                    .ifPresent(newest -> newest.points((int) (sought >>> Integer.SIZE), into(counts, positions)));
            for (int position = 1; position < counts.length; position++) {
                counts[position] = Math.max(counts[position], counts[position - 1]);
            }
        }
    }

    private static Run.Points into(long[] counts, int[] positions) {
        return (minute, count, _) -> {
            if (minute < positions.length) {
                counts[positions[minute]] = count;
            }
        };
    }
}
