package hushcount.cli.plan;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Prices;
import hushcount.privacy.adaptive.KnownKeys;
import hushcount.privacy.adaptive.LookUps;
import hushcount.privacy.adaptive.PriceChooser;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A generated day as a controller would plan it from the day before.
 *
 * @param knownKeys their thresholds, as {@link Releases#knowing} takes them
 */
public record PlannedDay(Calibration calibration, Prices prices, Map<Long, Double> knownKeys) {
    /** A day that learns nothing from an earlier one. */
    public static PlannedDay first(Calibration calibration) {
        return new PlannedDay(calibration, Prices.NONE, Map.of());
    }

    /**
     * The day after a trial that has bounded all of its population.
     *
     * @param scale how many real listeners each of that population's stands for
     * @param listed the published counts of its keys that were listed at {@link Activity#MINUTE}
     * @param unlisted the same of other keys, as far as they are known. The rest are taken to be mere noise.
     * @param day with the caps that were chosen for the new day
     * @param tracks a catalogue has those from 0 up to this number, played or not
     * @param releases the tracks that a catalogue says come out
     */
    public static PlannedDay after(
            Trial before,
            double scale,
            Map<Long, Long> listed,
            Map<Long, Long> unlisted,
            Parameters day,
            int tracks,
            List<Integer> releases) {
        Calibration earlier = before.plan().calibration();
        KnownKeys known = new KnownKeys(day, "track");
        listed.forEach((key, count) -> known.addListed(earlier, before.nameOf(key), count));
        Releases tallies = new Releases(before, scale);
        tallies.mostRefusedShare(Activity.MINUTE)
                .ifPresent(share -> known.addRefusedShare(earlier, share, before.publishedActivity(scale)));
        Map<Long, Long> published = new HashMap<>(unlisted);
        published.putAll(listed);
        SplittableRandom random = new SplittableRandom(before.plan().fingerprint());
        double noise = earlier.stddev(0, Activity.MINUTE);
        LookUps.Release release = (keys, counts) -> keys.forEach(key -> {
            long number = numberOf(key);
            Long count = published.get(number);
            if (count == null) {
                double ownNoise = noise * Prices.noiseFactor(before.prices().stepOf(key));
                counts.accept(key, Math.round(ownNoise * random.nextGaussian()));
            } else if (!listed.containsKey(number)) {
                counts.accept(key, count);
            }
        });
        known.lookUp(
                new LookUps(earlier, before.prices(), release),
                () -> IntStream.range(0, tracks).mapToObj(Integer::toString),
                tracks);
        OptionalDouble counted = tallies.countedEvents(Activity.MINUTE);
        PriceChooser.Choice choice =
                counted.isPresent() ? known.choosePrices(counted.getAsDouble()) : PriceChooser.Choice.NONE;
        Map<Long, Double> thresholds = new HashMap<>();
        known.choose(releases.stream().map(String::valueOf).toList(), (key, deviations) -> {
            if (KeyCodec.keyIndex(key, 0) == 0) {
                thresholds.merge(numberOf(key), deviations, Math::min);
            }
        });
        Calibration calibration = Calibration.of(day.priced(choice.meanPrice()))
                .withPrices(choice.prices().isEmpty() ? null : "simulated");
        return new PlannedDay(calibration, choice.prices(), thresholds);
    }

    private static long numberOf(byte[] key) {
        List<String> values = KeyCodec.decode(key);
        return GeneratedPopulation.key(Integer.parseInt(values.get(0)), Integer.parseInt(values.get(1)));
    }

    public Trial trial(Population population, long seed) {
        return new Trial(calibration, prices, population, seed);
    }
}
