package hushcount.privacy.estimate;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.estimate.JudgedDay.Figure;
import hushcount.privacy.estimate.JudgedDay.Play;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Keys whose listeners play far less, or far more, than their region's. The days are seeded, and have no noise. */
class UnusualAudiencesTest {
    private static final Parameters EXACT = Parameters.DEFAULT.withEpsilon(Parameters.EXACT_EPSILON);
    private static final int TRACKS = 12;
    private static final String MISSES = "the intervals that miss";

    @Test
    @KnownBug(ids = "A3400", shownBy = MISSES)
    void aTrackThatLightAndHeavyListenersPlayAlikeStaysInItsInterval() {
        assertMostHold(new JudgedDay(Calibration.of(EXACT), TRACKS, 1).with(20_000, (random, plays) -> {
            listen(random, plays, 90, 0);
            plays.add(new Play(random.nextInt(MINUTES), random.nextInt(TRACKS)));
        }));
    }

    @Test
    @KnownBug(ids = "A3401", shownBy = MISSES)
    void soDoesAnAlbumWhoseFansPlayFarMoreThanOthers() {
        assertMostHold(new JudgedDay(Calibration.of(EXACT.withCaps(Caps.DEFAULT.fixed())), TRACKS, 1)
                .with(20_000, (random, plays) -> listen(random, plays, 30, 0.001))
                .with(1000, (random, plays) -> {
                    boolean isFan = random.nextInt(10) == 0;
                    int start = random.nextInt(800);
                    for (int play = 0; play < 200; play++) {
                        boolean ofAlbum = isFan && (play < 60 || play > 170);
                        plays.add(new Play(start + 3 * play, ofAlbum ? play % TRACKS : JudgedDay.OTHER));
                    }
                }));
    }

    private static void listen(SplittableRandom random, List<Play> plays, double meanEvents, double shareOfTracks) {
        for (int left = (int) (meanEvents * Math.exp(0.8 * (random.nextGaussian() - 0.4))); left > 0; left--) {
            plays.add(new Play(
                    random.nextInt(MINUTES),
                    random.nextDouble() < shareOfTracks ? random.nextInt(TRACKS) : JudgedDay.OTHER));
        }
    }

    private static void assertMostHold(JudgedDay day) {
        assertThat(day.figures(-1, MINUTES - 1).stream().filter(Figure::misses).count())
                .as(MISSES)
                .isLessThanOrEqualTo(2);
    }
}
