package hushcount.bench.audit;

import hushcount.bench.audit.Game.Reading;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Prices;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The likelihood-ratio test for the target's presence, which no test beats while the noise is as stated. It learns what
 * the target does to each published value from a rehearsal: one trial, with and without the target, under one secret.
 */
final class Attack {
    /** A key that the target moves, by its place in {@link Game#keysOf}, and the weight of each minute's value. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Clue(int key, double[] weights) {}

    private final Game game;
    private final List<Clue> clues = new ArrayList<>();
    private final double shiftOfScores;
    private final double shift;

    Attack(Game game, Calibration calibration, Covariance covariance) {
        this.game = game;
        List<byte[]> keys = new ArrayList<>(game.keysOf(0));
        int scored = keys.size();
        keys.addAll(game.delayKeys());
        keys.addAll(game.ungroupedTallies());
        List<Reading> with = game.play(0, 1, _ -> true, keys);
        List<Reading> without = game.play(0, 1, _ -> false, keys);
        // The delays keep one tree all day.
        Covariance ofDelays =
                calibration.rises().isEmpty() ? covariance : new Covariance(calibration.withRises(List.of()));
        double[] squaredShifts = new double[keys.size()];
        for (int key = 0; key < keys.size(); key++) {
            double[] moved = difference(with.get(key), without.get(key));
            if (Arrays.stream(moved).anyMatch(value -> value != 0)) {
                int priceStep = calibration.prices() == null ? 0 : Game.PRICES.stepOf(keys.get(key));
                double scale = Prices.noiseFactor(priceStep)
                        * calibration.stddev(KeyCodec.keyIndex(keys.get(key), 0), 0)
                        / calibration.stddev(0, 0);
                double[] weights = Arrays.stream((key < scored ? covariance : ofDelays).solve(moved))
                        .map(weight -> weight / (scale * scale))
                        .toArray();
                squaredShifts[key] = Covariance.dot(weights, moved, moved.length);
                if (key < scored) {
                    clues.add(new Clue(key, weights));
                }
            }
        }
        shiftOfScores = Math.sqrt(Arrays.stream(squaredShifts, 0, scored).sum());
        shift = Math.sqrt(Arrays.stream(squaredShifts).sum());
    }

    /** How far the target moves all values together, in stated standard deviations. It is exact, not estimated. */
    double shift() {
        return shift;
    }

    /** The same for the values that the trials read, which leave out {@link Game#delayKeys}. */
    double shiftOfScores() {
        return shiftOfScores;
    }

    int keysRead() {
        return clues.size();
    }

    /**
     * Each trial's score. If all is well it is standard normal without the target, and higher by {@link #shiftOfScores} with it.
     * A listed key gives the target away. The target is present in odd trials.
     */
    double[] scores(long seed, int trials) {
        List<byte[]> keys = IntStream.range(0, trials)
                .mapToObj(game::keysOf)
                .flatMap(own -> clues.stream().map(clue -> own.get(clue.key)))
                .toList();
        List<Reading> readings = game.play(seed, trials, trial -> trial % 2 == 1, keys);
        double[] scores = new double[trials];
        for (int at = 0; at < readings.size(); at++) {
            Reading reading = readings.get(at);
            double[] weights = clues.get(at % clues.size()).weights;
            double sum = reading.listed() ? Double.POSITIVE_INFINITY : 0;
            for (int minute = 0; minute < weights.length; minute++) {
                sum += weights[minute] * reading.excess(minute);
            }
            scores[at / clues.size()] += sum / shiftOfScores;
        }
        return scores;
    }

    private static double[] difference(Reading with, Reading without) {
        return IntStream.range(0, Minutes.PER_DAY)
                .mapToDouble(minute -> with.excess(minute) - without.excess(minute))
                .toArray();
    }
}
