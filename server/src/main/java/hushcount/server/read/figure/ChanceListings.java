package hushcount.server.read.figure;

import hushcount.formats.Minutes;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Prices;
import hushcount.privacy.Tree;
import hushcount.privacy.adaptive.KnownKeys;
import hushcount.server.read.release.Release;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the <i>unconfirmed</i> among one day's listed keys: {@link KnownKeys} that noise alone may have listed. A listing is
 * confirmed for the rest of the day once a test of the known keys finds a published count that noise cannot explain, and
 * until then in each minute that has such a count. It reads only published counts and listings.
 *
 * <p>The caller offers the listed rows, has the doubts {@link #resolve}d, and then asks. Keys are given by their positions.
 */
public final class ChanceListings {
    private static final int KEYS_AT_ONCE = 500;
    private static final long BYTES_PER_DOUBT = 96;

    /** A key was listed, and not yet confirmed by a test, from one minute until before another. */
    private record Doubt(int from, int until) {}

    private record Moment(int keyIndex, int minute) {}

    private final Release release;
    private final List<byte[]> keys;
    private final Prices prices;
    private final int midnight;
    private final boolean possible;
    private final Map<Moment, Double> confirmingCounts = new HashMap<>();
    private final List<Integer> doubted = new ArrayList<>();
    private final Map<Integer, Doubt> doubts = new HashMap<>();

    /** @param release the last that is read of its day */
    public ChanceListings(SteadyLookUp lookUp, Release release, List<byte[]> keys) {
        prices = lookUp.pricesOf(release);
        this.release = release;
        this.keys = keys;
        midnight = Minutes.firstOf(Minutes.day(release.minute()));
        possible = KnownKeys.marksUnconfirmed(release.parameters())
                && release.day().day().plan().knownKeys() != null;
    }

    long heapBytes() {
        return doubted.size() * BYTES_PER_DOUBT;
    }

    /** Whether the day can have unconfirmed keys at all. */
    public boolean arePossible() {
        return possible;
    }

    /**
     * Takes a listed key's published count. A key's minutes must come together.
     *
     * @param atAnchor its count at the last anchor before that minute, if that is at hand. It spares most keys a look-up.
     */
    public void offer(int key, int minute, long count, @Nullable Long atAnchor) {
        if (!possible || confirms(key, minute, count) || (!doubted.isEmpty() && doubted.getLast() == key)) {
            return;
        }
        int anchor = midnight + (minute - midnight) / Tree.ANCHOR_SPAN * Tree.ANCHOR_SPAN - 1;
        if (atAnchor == null || !isTest(anchor) || !confirms(key, anchor, atAnchor)) {
            doubted.add(key);
        }
    }

    /** Reads the doubted keys at all of the day's tests so far, and leaves it to the caller to finish the look-up. */
    public void resolve(SteadyLookUp lookUp) {
        int[] tests = doubted.isEmpty()
                ? new int[0]
                : IntStream.rangeClosed(release.firstOfDay(), release.minute())
                        .filter(this::isTest)
                        .toArray();
        if (tests.length == 0) {
            return;
        }
        for (List<Integer> some :
                doubted.stream().gather(Gatherers.windowFixed(KEYS_AT_ONCE)).toList()) {
            Fetch atTests = lookUp.ask(release, some.stream().map(keys::get).toList(), IntStream.of(tests));
            lookUp.await();
            for (int asked = 0; asked < some.size(); asked++) {
                doubts.put(some.get(asked), doubtOf(some.get(asked), atTests, asked, tests));
            }
        }
    }

    private Doubt doubtOf(int key, Fetch atTests, int asked, int[] tests) {
        return new Doubt(
                IntStream.of(tests)
                        .filter(test -> atTests.listed(asked, test))
                        .findFirst()
                        .orElse(Integer.MAX_VALUE),
                IntStream.of(tests)
                        .filter(test -> confirms(key, test, Objects.requireNonNull(atTests.count(asked, test))))
                        .findFirst()
                        .orElse(Integer.MAX_VALUE));
    }

    /** A key that became listed after the last test passed the usual threshold, which needs real events. */
    public boolean isUnconfirmed(int key, int minute, long count) {
        Doubt doubt = doubts.get(key);
        return doubt != null && minute >= doubt.from && minute < doubt.until && !confirms(key, minute, count);
    }

    private boolean isTest(int minute) {
        return KnownKeys.nextTest(minute - midnight) == minute - midnight;
    }

    private boolean confirms(int key, int minute, long count) {
        return (double) count / Prices.noiseFactor(prices.stepOf(keys.get(key)))
                >= confirmingCounts.computeIfAbsent(
                        new Moment(KeyCodec.keyIndex(keys.get(key), 0), minute - midnight),
                        moment -> KnownKeys.confirmingCount(release.calibration(), moment.keyIndex, moment.minute));
    }
}
