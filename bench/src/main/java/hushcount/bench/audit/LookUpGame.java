package hushcount.bench.audit;

import hushcount.formats.Minutes;
import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Prices;
import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.adaptive.KnownKeys;
import hushcount.privacy.adaptive.LookUps;
import hushcount.server.counter.query.KeyCounts;
import hushcount.wire.EventBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Attacks the look-ups of a whole catalogue. Each trial has a track, which only the target plays, and only in odd trials. The attacker
 * learns whether it is among the next day's known keys, as its price would show.
 */
final class LookUpGame {
    private static final Calibration CALIBRATION = Calibration.of(KnownKeyGame.CLAIM);
    private static final int[] MINUTE = {Activity.MINUTE};
    private static final double LEAST_FOUND = 3;

    /** Above every one of the tests of {@link Bounds}. */
    private static final double FOUND = 9;

    private LookUpGame() {}

    /** @param onlyPlayed plants the bug of a counter that goes through its own table, and not through the catalogue */
    static KnownKeyGame.Outcome play(boolean onlyPlayed, int trials, long seed) {
        try (Pipeline day = new Pipeline(CALIBRATION, List.of(), seed)) {
            day.send(
                    0,
                    IntStream.range(0, trials / 2)
                            .mapToObj(pair -> KnownKeyGame.events(2 * pair + 1, 1))
                            .toArray(EventBatch[]::new));
            day.send(Minutes.PER_DAY);
            Set<Integer> found = find(day, onlyPlayed, trials);
            List<KeyCounts> read = day.lookUp(
                    day.history(),
                    IntStream.range(0, trials).mapToObj(KnownKeyGame::keyOf).toList(),
                    MINUTE);
            double bar = LEAST_FOUND * CALIBRATION.stddev(0, Activity.MINUTE);
            long unexplained = IntStream.range(0, trials)
                    .filter(trial ->
                            found.contains(trial) != (double) read.get(trial).count(0) >= bar)
                    .count();
            return new KnownKeyGame.Outcome(
                    Bounds.of(scores(found, trials, 0), scores(found, trials, 1), 0, KnownKeyGame.CLAIM.delta()),
                    unexplained);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Set<Integer> find(Pipeline day, boolean onlyPlayed, int trials) {
        Parameters first = CapChooser.firstDay(Parameters.DEFAULT);
        KnownKeys known = new KnownKeys(first.withCaps(first.caps().withoutRises()), "track");
        known.addListed(CALIBRATION, KnownKeyGame.keyOf(-1), 1_000_000);
        LookUps.Release release = (keys, counts) -> {
            List<KeyCounts> read = day.lookUp(day.history(), keys, MINUTE);
            for (int key = 0; key < keys.size(); key++) {
                if (!onlyPlayed || trialOf(keys.get(key)) % 2 == 1) {
                    counts.accept(keys.get(key), read.get(key).count(0));
                }
            }
        };
        known.lookUp(
                new LookUps(CALIBRATION, Prices.NONE, release),
                () -> IntStream.range(0, trials).mapToObj(trial -> "t" + trial),
                trials);
        Set<Integer> found = new HashSet<>();
        known.choose(List.of(), (key, _) -> found.add(trialOf(key)));
        return found;
    }

    private static int trialOf(byte[] key) {
        return Integer.parseInt(KeyCodec.decode(key).getFirst().substring(1));
    }

    private static double[] scores(Set<Integer> found, int trials, int played) {
        return IntStream.range(0, trials / 2)
                .mapToDouble(pair -> found.contains(2 * pair + played) ? FOUND : 0)
                .toArray();
    }
}
