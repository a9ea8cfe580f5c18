package hushcount.server.counter.serve;

import hushcount.privacy.noise.ExactCounts;
import hushcount.privacy.noise.Publisher;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.KeyId;
import hushcount.server.counter.tally.History;
import hushcount.server.counter.tally.SoughtKeys;
import hushcount.server.counter.tally.SpanTotals;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Listed keys' published counts at the earlier minutes that their estimates read. They are looked up only for the rows that are
 * sent, and kept, since those minutes stay the same for half an hour.
 */
final class RecentWaypoints {
    private final KeyHasher hasher;
    private final SpanTotals recent = new SpanTotals();

    /** The plan's fingerprint stands for the day, and the last minute for the others. No ordinal would do: an archive renumbers. */
    private record Name(long fingerprint, KeyId key, int lastMinute) {}

    RecentWaypoints(KeyHasher hasher) {
        this.hasher = hasher;
    }

    /** By key, and then by minute. No minute may be earlier than the one before it. Not to be changed. */
    long[][] of(History history, List<byte[]> keys, int[] minutes) {
        if (minutes.length == 0) {
            return new long[keys.size()][0];
        }
        List<Name> names = keys.stream()
                .map(key -> new Name(history.plan().fingerprint(), hasher.id(key), minutes[minutes.length - 1]))
                .toList();
        long[][] byKey = names.stream().map(recent::get).toArray(long[][]::new);
        int[] missing = IntStream.range(0, keys.size())
                .filter(key -> byKey[key].length == 0)
                .toArray();
        if (missing.length > 0) {
            int[] rising = Arrays.stream(minutes).distinct().toArray();
            List<byte[]> sought = Arrays.stream(missing).mapToObj(keys::get).toList();
            ExactCounts exact = new SoughtKeys(history, hasher, sought, rising).counts();
            Publisher publisher = history.plan().publisher(history.salts());
            for (int i = 0; i < missing.length; i++) {
                long[] published = exact.publish(i * rising.length, publisher, sought.get(i), rising);
                long[] values = new long[minutes.length];
                Arrays.setAll(values, at -> published[Arrays.binarySearch(rising, minutes[at])]);
                byKey[missing[i]] = values;
                recent.put(names.get(missing[i]), values);
            }
        }
        return byKey;
    }
}
