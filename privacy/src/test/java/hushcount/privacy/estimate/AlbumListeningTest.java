package hushcount.privacy.estimate;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.RollupCaps;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.estimate.SimulatedDay.Reading;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlbumListeningTest {
    private static final RuleVersions FOURTH = new RuleVersions(3, 4);

    private static Parameters withRollup(@Nullable Integer points, @Nullable Integer perKey, String... fields) {
        KeySpec rollup = new KeySpec(List.of(fields), 0.1, RollupCaps.withDefaults(points, perKey, null, null));
        List<KeySpec> keys = List.of(new KeySpec(List.of("track", "region"), 0.9), rollup);
        return new Parameters(2, 1e-9, Lookups.ANY, Parameters.DEFAULT.caps(), keys, Parameters.DEFAULT.estimation());
    }

    /** The newest rules spend the budget otherwise, which alone would move every value. */
    private static Calibration withNoiseOf(RuleVersions older, Parameters parameters) {
        Calibration noise = Calibration.of(parameters, older);
        return new Calibration(
                parameters, noise.levelShares(), noise.z(), noise.anchorZ(), noise.scales(), noise.floors());
    }

    private static long misses(List<Reading> readings) {
        return readings.stream()
                .limit(DayOfAlbums.RELEASES)
                .filter(key -> !key.estimate().saturated()
                        && key.raw() > key.estimate().high())
                .count();
    }

    @ParameterizedTest
    @CsvSource({"artist, 400, 12, 1", "artist, , , 2", "album, 200, 8, 3", "label, 400, 16, 4"})
    void theUpperEndHoldsKeysWhoseFansPlayWholeAlbums(
            String field, @Nullable Integer points, @Nullable Integer perKey, int seed) {
        DayOfAlbums day = new DayOfAlbums(withRollup(points, perKey, field), seed);

        assertThat(day.totals(MINUTES - 1)).noneMatch(key -> key.estimate().saturated());
        for (int minute : new int[] {719, 1100, MINUTES - 1}) {
            assertThat(misses(day.totals(minute))).isLessThanOrEqualTo(1);
            assertThat(misses(day.changes(minute - 240, minute))).isLessThanOrEqualTo(1);
        }
    }

    @Test
    void theFourthEstimatorHasTheSameValuesAndKeepsItsIntervals() {
        Parameters parameters = withRollup(400, 12, "artist");
        List<Reading> fourth = new DayOfAlbums(parameters.withVersions(FOURTH), 1).totals(MINUTES - 1);
        List<Reading> fifth = new DayOfAlbums(withNoiseOf(FOURTH, parameters), 1).totals(MINUTES - 1);

        assertThat(misses(fourth)).isGreaterThan(5);
        assertThat(fifth).zipSatisfy(fourth, (now, before) -> {
            assertThat(now.estimate().value()).isEqualTo(before.estimate().value());
            assertThat(now.estimate().withheld()).isEqualTo(before.estimate().withheld());
        });
    }

    @Test
    void onAPricedDayARollupsUpperEndsAllowForTheMainKeysPrices() {
        Parameters priced = withRollup(4000, 50, "artist").priced(1.2);
        List<Reading> sixth = new DayOfAlbums(priced.withVersions(new RuleVersions(3, 6)), 1).totals(MINUTES - 1);
        List<Reading> now = new DayOfAlbums(withNoiseOf(new RuleVersions(3, 6), priced), 1).totals(MINUTES - 1);

        assertThat(now)
                .zipSatisfy(
                        sixth,
                        (one, before) -> assertThat(one.estimate().value())
                                .isEqualTo(before.estimate().value()));
        Estimate largest = sixth.get(DayOfAlbums.RELEASES).estimate();
        assertThat(now.get(DayOfAlbums.RELEASES).estimate().high())
                .isGreaterThan(largest.high() + largest.value() / 20);
    }

    @Test
    void onlyAKeyOfManyTracksUnderALowCapIsWidened() {
        assertThat(AlbumListening.mostRatio(withRollup(400, 10, "region", "album_id"), 1))
                .isEqualTo(3);
        assertThat(AlbumListening.mostRatio(withRollup(400, 10, "artist", "track"), 1))
                .isZero();
        assertThat(AlbumListening.mostRatio(withRollup(400, 10, "artist"), 0)).isZero();
        assertThat(AlbumListening.mostRatio(withRollup(4000, 50, "artist"), 1)).isZero();
    }
}
