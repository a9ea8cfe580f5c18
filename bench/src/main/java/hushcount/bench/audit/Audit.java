package hushcount.bench.audit;

import hushcount.privacy.Accountant;
import hushcount.privacy.Calibration;
import hushcount.privacy.Parameters;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Attacks one scenario, with or without a planted bug. */
final class Audit {
    static final int KEYS_PER_DAY = 2_000;
    private static final double GAUSSIAN_DELTA = 0.9;

    /** @param exactShift see {@link Attack#shift} */
    record Outcome(int trials, double exactShift, Bounds measured) {}

    private final Scenario scenario;
    private final Calibration calibration;
    private final Covariance covariance;

    Audit(Scenario scenario) {
        this.scenario = scenario;
        calibration = scenario.calibration();
        covariance = new Covariance(calibration);
    }

    /** The largest shift that keeps the guarantee. */
    double allowedShift() {
        Parameters claim = scenario.parameters();
        return 1 / Accountant.multiplier(claim.epsilon(), GAUSSIAN_DELTA * claim.delta());
    }

    boolean refutes(Outcome outcome) {
        return outcome.measured().epsilon() > scenario.parameters().epsilon()
                || Math.max(outcome.measured().shift(), outcome.exactShift()) > allowedShift();
    }

    Attack attack(Bug bug) {
        if (bug == Bug.RISE_WITHOUT_NOISE) {
            // Analysts are told only of the rises that the counter has carried out.
            Calibration shown = calibration.withRises(List.of());
            return new Attack(new Game(scenario, calibration, bug), shown, new Covariance(shown));
        }
        Calibration stated = bug.stated(calibration);
        // The covariance is the main key's, whose noise only this bug states differently.
        return new Attack(
                new Game(scenario, stated, bug),
                stated,
                bug == Bug.NOTES_NOT_PRICED ? new Covariance(stated) : covariance);
    }

    /** Runs as many trials as it takes to read about this many keys. */
    Outcome run(Bug bug, int keys, long seed) {
        Attack attack = attack(bug);
        int pairsPerDay = Math.min(keys, KEYS_PER_DAY) / attack.keysRead() / 2;
        long[] days = new SplittableRandom(seed)
                .longs(Math.ceilDiv(keys, KEYS_PER_DAY))
                .toArray();
        double[] scores = Arrays.stream(days)
                .parallel()
                .mapToObj(day -> attack.scores(day, 2 * pairsPerDay))
                .flatMapToDouble(Arrays::stream)
                .toArray();
        return new Outcome(
                scores.length,
                attack.shift(),
                Bounds.of(
                        everyOther(scores, 0),
                        everyOther(scores, 1),
                        attack.shiftOfScores(),
                        scenario.parameters().delta()));
    }

    private static double[] everyOther(double[] scores, int first) {
        return IntStream.range(0, scores.length / 2)
                .mapToDouble(pair -> scores[2 * pair + first])
                .toArray();
    }
}
