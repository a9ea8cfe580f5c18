package hushcount.privacy;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.noise.Publisher;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ListingTest {
    @ParameterizedTest
    @ValueSource(doubles = {2, 1e7})
    void theBarAndTheFirstMinuteFollowThePublishedValues(double epsilon) {
        Calibration calibration = Calibration.of(Parameters.DEFAULT.withEpsilon(epsilon));
        Publisher publisher = Fixtures.publisher(calibration);
        SplittableRandom random = new SplittableRandom(3);
        for (int number = 0; number < 300; number++) {
            byte[] key = Fixtures.key(number);
            long[] noise = Fixtures.noise(publisher, key);
            int first = random.nextInt(MINUTES);
            int last = random.nextInt(first, MINUTES);
            long bar = publisher.listingBar(key, 0, key.length, first, last);
            assertThat(publisher.firstListed(key, 0, key.length, first, last, bar - 1))
                    .isEqualTo(Publisher.NOT_LISTED);
            for (long count : new long[] {bar, bar + 500}) {
                int expected = IntStream.rangeClosed(first, last)
                        .filter(minute -> count + noise[minute] >= calibration.threshold(0, minute))
                        .findFirst()
                        .orElseThrow();
                assertThat(publisher.firstListed(key, 0, key.length, first, last, count))
                        .isEqualTo(expected);
            }
        }
    }

    @Test
    void onlyAnExactTestListsFromUnder100WhateverTheCaps() {
        Parameters loose = Parameters.DEFAULT.withCaps(new Caps(1_000_000, 1000, 0));
        Calibration exact = Calibration.of(loose.withEpsilon(1e7));
        assertThat(IntStream.range(0, MINUTES).mapToLong(minute -> exact.threshold(0, minute)))
                .allMatch(threshold -> threshold < 100);
        assertThat(Calibration.of(loose.withEpsilon(20)).mostOnOneKey(0)).isEqualTo(1000);
    }

    @Test
    void neitherAKeyBelowTheFloorNorATallyIsListedWhateverItsNoise() {
        Calibration usual = Calibration.of(Parameters.DEFAULT);
        Publisher lax = Fixtures.publisher(
                new Calibration(usual.parameters(), usual.levelShares(), 1, 1, usual.scales(), usual.floors()));
        List<byte[]> keys = IntStream.range(0, 50).mapToObj(Fixtures::key).toList();
        assertThat(keys)
                .allMatch(
                        key -> lax.firstListed(key, 0, key.length, 0, 1439, usual.floor(0) - 1) == Publisher.NOT_LISTED)
                .anyMatch(key -> lax.firstListed(key, 0, key.length, 0, 1439, usual.floor(0)) >= 0);
        assertThat(Tallies.keys(Parameters.DEFAULT, 0, List.of("US")))
                .allMatch(key -> lax.firstListed(key, 0, key.length, 0, 1439, 1L << 60) == Publisher.NOT_LISTED)
                .allMatch(key -> lax.listingBar(key, 0, key.length, 0, 1439) == Long.MAX_VALUE);
    }

    /** The sum includes the noise that rounds up to exactly the threshold. */
    @ParameterizedTest
    @CsvSource({"ANY, 2, 0", "ANY, 2, 0.01", "LISTED, 2, 0", "LISTED, 20, 0.01"})
    void theChanceOfCrossingFromBelowTheFloorFitsListingsDelta(Lookups lookups, double epsilon, double estimates) {
        Calibration calibration =
                Calibration.of(Parameters.of(epsilon, 1e-9, lookups, new Caps(64, 4, 0), List.of("track"), List.of())
                        .withEstimation(new Estimation(estimates, List.of())));
        long highest = calibration.floor(0) - 1 + 4;
        double chance = IntStream.range(0, MINUTES)
                .mapToDouble(minute ->
                        Normal.tail((calibration.threshold(0, minute) - highest - 0.5) / calibration.stddev(0, minute)))
                .sum();
        assertThat(chance * (lookups == Lookups.ANY ? 0x1p48 : 64)).isBetween(0.01e-9, 0.09e-9);
    }

    /** The worst listener spends everything on a key that the others have left one short of the floor. */
    @Test
    void atALargeDeltaOneListenersKeyIsListedNoMoreOftenThanClaimed() {
        Calibration calibration =
                Calibration.of(Parameters.of(0.2, 0.1, Lookups.LISTED, new Caps(1, 1, 0), List.of("track"), List.of()));
        Publisher publisher = Fixtures.publisher(calibration);
        int keys = 20_000;
        long listed = IntStream.range(0, keys)
                .mapToObj(Fixtures::key)
                .filter(key -> publisher.firstListed(key, 0, key.length, 0, 1439, calibration.floor(0)) >= 0)
                .count();
        assertThat((double) listed / keys).isBetween(0.0005, 0.009);
    }
}
