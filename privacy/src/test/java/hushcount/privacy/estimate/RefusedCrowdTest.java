package hushcount.privacy.estimate;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.privacy.Calibration;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.estimate.SimulatedDay.Reading;
import hushcount.privacy.estimate.SimulatedDay.Track;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fans repeat one track among two million ordinary listeners, at the default budget. The days and their noise are seeded. */
class RefusedCrowdTest {
    private static final Calibration DAY = Calibration.of(CapChooser.firstDay(Parameters.DEFAULT));
    private static final int LAST = MINUTES - 1;
    private static final String UPPER_END = "the upper end of the fans' track";

    /** A share of 0.0003 is 55,000 ordinary plays. */
    @ParameterizedTest
    @CsvSource({
        "1000, 15, 0",
        "1000, 15, 0.00003",
        "1000, 50, 0.0003",
        "500, 200, 0",
        "5000, 10, 0.0001",
        "20000, 30, 0.003"
    })
    void theirTracksIntervalHoldsOrHasNoUpperEnd(int fans, int plays, double ordinaryShare) {
        IntStream.range(0, 5)
                .forEach(draw -> assertHoldsOrEnds(
                        trackOf(fans, plays, ordinaryShare, draw).at(LAST)));
    }

    /** The estimate adds back more of these plays than the fans' notes stand for, so only the region's own notes show the fans. */
    @Test
    void soHasItAmongListenersWhoLoseMuch() {
        SimulatedDay heavy = new SimulatedDay(DAY, 300, 1e6, 1000, 0, 0, 0);

        assertHoldsOrEnds(new SimulatedDay(DAY, 1, 1, 1, 0, 1000, 100)
                .loopedAmong(heavy, 0.0003)
                .at(LAST));
    }

    /** All were noted long before, and nothing of theirs counts any more. */
    @Test
    void soHasALaterHourOfIt() {
        assertHoldsOrEnds(trackOf(1000, 200, 0, 0).between(LAST - 60, LAST));
    }

    @Test
    @KnownBug(ids = "A14", shownBy = UPPER_END)
    void soHasThatOfACrowdThatTheNoiseHides() {
        assertHoldsOrEnds(trackOf(150, 50, 0, 0).at(LAST));
    }

    @Test
    void aSumLosesItsUpperEndWithIt() {
        Estimate ordinary = ordinary(0).playedOnly(0, 24, 0.003, LAST).estimate();

        assertThat(ordinary.saturated()).isFalse();
        assertThat(ordinary.plus(trackOf(1000, 15, 0, 0).at(LAST).estimate()).saturated())
                .isTrue();
    }

    @Test
    void ordinaryAndUnplayedKeysKeepTheirs() {
        SimulatedDay day = ordinary(0);
        for (double share : new double[] {0, 0.00001, 0.0001, 0.001, 0.004}) {
            for (Track track : day.manyPlayedOnly(10, 0, 24, share)) {
                for (int minute = LAST; minute > 300; minute -= 97) {
                    assertThat(track.at(minute).estimate().unbounded()).isFalse();
                    assertThat(track.between(minute - 60, minute).estimate().unbounded())
                            .isFalse();
                }
            }
        }
    }

    private static SimulatedDay ordinary(int draw) {
        return new SimulatedDay(DAY, 92, 2e6, 1000, draw, 0, 0);
    }

    private static Track trackOf(int fans, int plays, double ordinaryShare, int draw) {
        // Each fan is simulated, beside one other listener whose events are left out of the track.
        return new SimulatedDay(DAY, 1, 1, 1, draw, fans, plays).loopedAmong(ordinary(draw), ordinaryShare);
    }

    private static void assertHoldsOrEnds(Reading track) {
        if (!track.estimate().saturated()) {
            assertThat(track.estimate().high()).as(UPPER_END).isGreaterThanOrEqualTo(track.raw());
        }
    }
}
