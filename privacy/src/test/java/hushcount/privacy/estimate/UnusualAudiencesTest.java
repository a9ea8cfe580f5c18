package hushcount.privacy.estimate;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Estimation;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.estimate.JudgedDay.Figure;
import hushcount.privacy.estimate.JudgedDay.Play;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Keys whose listeners play far less, or far more, than their region's. The days are seeded, and most have no noise. */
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

    /** The tallies sample one refusal in 16, so they often show few of these 40. */
    @Test
    void anArtistWhoHasAllOfAFewRefusalsMostlyStaysInHerInterval() {
        assertThat(missesOfFewRefusals(new RuleVersions(3, 6))).isGreaterThan(40);
        assertThat(missesOfFewRefusals(RuleVersions.NEWEST)).isLessThan(10);
    }

    /** Of 100 days. */
    private static long missesOfFewRefusals(RuleVersions versions) {
        List<String> key = List.of("artist");
        Parameters byArtist = Parameters.of(
                        EXACT.epsilon(), EXACT.delta(), Lookups.ANY, new Caps(120, 4, 0), key, List.of())
                .withEstimation(Estimation.withDefaults(null, null, key));
        Calibration day = Calibration.of(byArtist, versions);
        return IntStream.range(0, 100)
                .mapToObj(seed -> new JudgedDay(day, 1, seed)
                        .with(2000, (random, plays) -> plays.add(new Play(random.nextInt(MINUTES), JudgedDay.OTHER)))
                        .with(
                                10,
                                (random, plays) ->
                                        random.ints(8, 0, MINUTES).forEach(minute -> plays.add(new Play(minute, 0)))))
                .filter(judged -> judged.figures(-1, MINUTES - 1).getFirst().misses())
                .count();
    }

    /** With the default noise. Each fan is noted on one of its tracks, and on none are they clear of the noise. */
    @Test
    void theSumOfAnAlbumThatFansRepeatHasNoUpperEnd() {
        Calibration day = Calibration.of(CapChooser.firstDay(Parameters.DEFAULT));
        JudgedDay judged = new JudgedDay(day, 2 * TRACKS, 1)
                .with(100_000, (random, plays) -> {
                    listen(random, plays, 60, 0.003);
                    plays.replaceAll(play ->
                            play.key() == JudgedDay.OTHER ? play : new Play(play.minute(), TRACKS + play.key()));
                })
                .with(2000, (random, plays) -> {
                    int start = random.nextInt(1000);
                    IntStream.range(0, 10 * TRACKS)
                            .forEach(play -> plays.add(new Play(start + 3 * play, play % TRACKS)));
                });
        List<Estimate> tracks =
                judged.figures(-1, MINUTES - 1).stream().map(Figure::estimate).toList();

        assertThat(tracks.subList(0, TRACKS).stream().filter(Estimate::saturated))
                .hasSizeLessThan(2);
        assertThat(tracks.subList(0, TRACKS).stream()
                        .filter(track -> !track.saturated())
                        .reduce(Estimate.ZERO, Estimate::plus)
                        .saturated())
                .isTrue();
        assertThat(tracks.subList(TRACKS, 2 * TRACKS).stream()
                        .reduce(Estimate.ZERO, Estimate::plus)
                        .saturated())
                .as("another album's")
                .isFalse();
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
