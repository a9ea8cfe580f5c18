package hushcount.server.read.figure;

import hushcount.env.Environment;
import hushcount.privacy.Tree;
import hushcount.server.admin.Refusal;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Waiting;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One question to the counters: some keys at some minutes of a day. It is asked when it is made. */
public final class Fetch {
    private final int keys;
    private final int[] minutes;
    private final CompletableFuture<List<KeyCounts>> asked;
    private List<KeyCounts> found = List.of();

    /** Minutes before the first that the day reads are left out. */
    public Fetch(CounterReader counters, Release release, List<byte[]> keys, IntStream minutes) {
        this.keys = keys.size();
        this.minutes = minutes.filter(minute -> minute >= release.firstWithValues())
                .sorted()
                .distinct()
                .toArray();
        if (values() > CounterReader.MOST_VALUES) {
            throw new Refusal(
                    413, "The keys fall into too many groups for one request's estimates. Ask for fewer keys.");
        }
        asked = keys.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : counters.lookUp(release.topology(), release.day(), keys, this.minutes);
    }

    int keys() {
        return keys;
    }

    /** How many of its values lie at anchor minutes, whose noise is drawn in one step each. */
    long valuesAtAnchors() {
        return keys
                * Arrays.stream(minutes)
                        .filter(minute -> (minute + 1) % Tree.ANCHOR_SPAN == 0)
                        .count();
    }

    long values() {
        return (long) keys * minutes.length;
    }

    void await() {
        found = Waiting.awaitCounters(asked);
    }

    public void await(Environment env, Duration most) {
        found = Waiting.awaitCounters(env.within(most, asked.copy()));
    }

    boolean listed(int key, int minute) {
        return found.get(key).listed(Arrays.binarySearch(minutes, minute));
    }

    /** Null before the cluster began, and for an unlisted key under {@code lookups = "listed"}. */
    public @Nullable Long count(int key, int minute) {
        int position = Arrays.binarySearch(minutes, minute);
        return position >= 0 && found.get(key).hasCount(position)
                ? found.get(key).count(position)
                : null;
    }
}
