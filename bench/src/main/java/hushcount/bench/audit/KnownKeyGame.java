package hushcount.bench.audit;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.ListingThreshold;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.KnownKeys;
import hushcount.server.catalogue.KnownKey;
import hushcount.server.counter.query.KeyCounts;
import hushcount.wire.EventBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Attacks the listing of known keys. Each trial has one, which the target plays in odd trials, and which other listeners
 * leave unplayed or one play short of the floor. Its threshold is so low that noise alone lists about half of them.
 */
final class KnownKeyGame {
    static final Parameters CLAIM = Parameters.DEFAULT.withCaps(new Caps(4, 2, 0));

    private static final Calibration CALIBRATION = Calibration.of(CLAIM);
    private static final float DEVIATIONS = 2;
    private static final float WITHOUT_PAST = (float) ListingThreshold.USUAL.deviations();
    private static final int CRASH_MINUTE = 700;
    private static final long SPREAD = 0x9e3779b97f4a7c15L;
    /** Above every one of the tests of {@link Bounds}. */
    private static final double LISTED = 9;

    private static final int[] TESTS = IntStream.range(0, Minutes.PER_DAY)
            .filter(minute -> KnownKeys.nextTest(minute) == minute)
            .toArray();

    /** Which known keys the counter is handed. All but the first are bugs. */
    enum Tested {
        ALL,
        /** As if the counter went through its own table, or the catalogue were made from plays. */
        PLAYED,
        /** As if the floor held for known keys. */
        AT_THE_FLOOR,
        /** All of them, but as if a key's threshold came from its exact plays, and not from a published count. */
        RANKED_BY_PLAYS
    }

    /** @param unexplained listings, or their absence, that do not follow from the key's published counts */
    record Outcome(Bounds measured, long unexplained) {
        boolean refutes() {
            return unexplained > 0 || measured.epsilon() > CLAIM.epsilon();
        }
    }

    private KnownKeyGame() {}

    static Outcome play(Tested tested, int trials, long seed) {
        List<KnownKey> known = IntStream.range(0, trials)
                .filter(trial -> switch (tested) {
                    case ALL, RANKED_BY_PLAYS -> true;
                    case PLAYED -> plays(trial) > 0;
                    case AT_THE_FLOOR -> plays(trial) >= CALIBRATION.floor(0);
                })
                .mapToObj(trial -> new KnownKey(
                        keyOf(trial),
                        tested == Tested.RANKED_BY_PLAYS && plays(trial) == 0 ? WITHOUT_PAST : DEVIATIONS))
                .toList();
        List<KeyCounts> read = run(known, trials, seed);
        long unexplained =
                read.stream().filter(counts -> !followsFromCounts(counts)).count();
        Bounds unplayed = Bounds.of(scores(read, 0), scores(read, 1), 0, CLAIM.delta());
        Bounds nearFloor = Bounds.of(scores(read, 2), scores(read, 3), 0, CLAIM.delta());
        return new Outcome(unplayed.epsilon() > nearFloor.epsilon() ? unplayed : nearFloor, unexplained);
    }

    private static List<KeyCounts> run(List<KnownKey> known, int trials, long seed) {
        try (Pipeline day = new Pipeline(CALIBRATION, known, seed)) {
            day.send(
                    0,
                    IntStream.range(0, trials)
                            .filter(trial -> plays(trial) > 0)
                            .mapToObj(trial -> events(trial, plays(trial)))
                            .toArray(EventBatch[]::new));
            day.send(CRASH_MINUTE);
            day.crash();
            day.send(Minutes.PER_DAY);
            return day.lookUp(
                    day.history(),
                    IntStream.range(0, trials).mapToObj(KnownKeyGame::keyOf).toList(),
                    TESTS);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long plays(int trial) {
        return (trial % 4 < 2 ? 0 : CALIBRATION.floor(0) - 1) + trial % 2;
    }

    static byte[] keyOf(int trial) {
        return KeyCodec.encode(0, List.of("t" + trial, "US"));
    }

    static EventBatch events(int trial, long plays) {
        EventBatch.Writer events = new EventBatch.Writer(CLAIM.fields());
        for (long listener = 0; listener < plays; listener++) {
            events.add((listener << Integer.SIZE | trial) * SPREAD, 0, -1, Pipeline.millis(0))
                    .value("t" + trial)
                    .value("US");
        }
        return events.finish();
    }

    private static boolean followsFromCounts(KeyCounts counts) {
        boolean passed = false;
        for (int test = 0; test < TESTS.length; test++) {
            passed |= counts.count(test) >= DEVIATIONS * CALIBRATION.stddev(0, TESTS[test]);
            if (counts.listed(test) != passed) {
                return false;
            }
        }
        return true;
    }

    private static double[] scores(List<KeyCounts> read, int kind) {
        return IntStream.range(0, read.size() / 4)
                .mapToDouble(i -> read.get(4 * i + kind).listed(TESTS.length - 1) ? LISTED : 0)
                .toArray();
    }
}
