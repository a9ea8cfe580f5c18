package hushcount.privacy;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PreferredKeysTest {
    private static final Parameters SETTINGS = Parameters.DEFAULT.withCaps(Caps.DEFAULT.preferringKnownKeys());
    private static final Calibration PLAIN = Calibration.of(SETTINGS);
    private static final Calibration PREFERRING = PLAIN.preferring(PreferredKeys.of(List.of(key("hit", "US"))));

    private static byte[] key(String track, String region) {
        return KeyCodec.encode(0, List.of(track, region));
    }

    private static boolean holds(PreferredKeys.Filter filter, String track, String region) {
        byte[] key = key(track, region);
        return filter.contains(key, 0, key.length);
    }

    /** The counted shares of other and of preferred events, where every fourth is preferred. */
    private static double[] counted(Calibration calibration, int events, int fromMinute) {
        SplittableRandom random = new SplittableRandom(1);
        Admission admission = new Admission(calibration);
        Additions additions = new Additions();
        double[] counted = new double[2];
        double[] all = new double[2];
        for (int listener = 0; listener < 200; listener++) {
            Arrays.fill(admission.capStates, 0);
            for (int event = 0; event < events; event++) {
                int minute = event * MINUTES / events;
                int kind = event % 4 / 3;
                admission.keyStates[0] = 0;
                admission.preferred = kind == 1;
                int keys = additions.offer(admission, minute, random.nextLong(), 0);
                counted[kind] += minute < fromMinute ? 0 : keys;
                all[kind] += minute < fromMinute ? 0 : 1;
            }
            assertThat(CapRule.pointsSpent(admission.capStates[0])).isLessThanOrEqualTo(120);
        }
        return new double[] {counted[0] / all[0], counted[1] / all[1]};
    }

    @Test
    void otherKeysBearTheCaps() {
        assertThat(counted(PLAIN, 200, 0)[1]).isLessThan(0.65);
        assertThat(counted(PREFERRING, 200, 0)[1]).isGreaterThan(0.9);
        assertThat(counted(PREFERRING, 200, 0)[0]).isBetween(0.35, 0.5);
        assertThat(counted(PREFERRING, 80, 0)).containsOnly(1);
    }

    @Test
    void aHeavyListenersPreferredKeysCountUntilMidnight() {
        assertThat(counted(PREFERRING, 3000, 22 * 60)[1]).isGreaterThan(0.01);
    }

    @Test
    void theFilterHoldsItsKeysAndFewOthers() {
        PreferredKeys.Filter filter = PreferredKeys.of(IntStream.range(0, PreferredKeys.MOST)
                        .mapToObj(track -> key("t" + track, "US"))
                        .toList())
                .filter();
        assertThat(IntStream.range(0, PreferredKeys.MOST)).allMatch(track -> holds(filter, "t" + track, "US"));
        assertThat(IntStream.range(0, 100_000)
                        .filter(track -> holds(filter, "t" + track, "DE"))
                        .count())
                .isBetween(1500L, 3000L);
    }

    @Test
    void releasesAndYesterdaysLargestKeysArePreferred() {
        KnownKeys known = new KnownKeys(SETTINGS, "track");
        IntStream.range(0, 2 * PreferredKeys.MOST).forEach(size -> known.addListed(PLAIN, key("t" + size, "US"), size));
        PreferredKeys.Filter filter =
                PLAIN.preferring(known.preferred(List.of("new"))).preferences();

        assertThat(holds(filter, "new", "US")).isTrue();
        assertThat(IntStream.range(PreferredKeys.MOST + 1, 2 * PreferredKeys.MOST))
                .allMatch(size -> holds(filter, "t" + size, "US"));
        assertThat(IntStream.range(0, 1000)
                        .filter(size -> holds(filter, "t" + size, "US"))
                        .count())
                .isLessThan(50);
        assertThat(new KnownKeys(SETTINGS, "track").preferred(List.of("new"))).isNull();
    }

    @Test
    void theyChangeThePlansFingerprintAndNoNoise() {
        assertThat(new DayPlan(0, PREFERRING, Fixtures.SECRET).fingerprint())
                .isNotEqualTo(new DayPlan(0, PLAIN, Fixtures.SECRET).fingerprint());
        assertThat(PREFERRING.scales()).isEqualTo(PLAIN.scales());
        assertThat(Tallies.keys(SETTINGS, 0, List.of("US"), true))
                .doesNotContainAnyElementsOf(Tallies.keys(SETTINGS, 0, List.of("US"), false));
    }

    @Test
    void largeCapsPreferNoKeysAndRollupsOrFixedCapsAreRefused() {
        Caps large = new Caps(2000, 16, 0, Repeats.SPACED, SETTINGS.caps().selfSetting());
        assertThat(Calibration.of(SETTINGS.withCaps(large))
                        .preferring(PREFERRING.preferredKeys())
                        .preferredKeys())
                .isNull();
        assertThatThrownBy(() -> Fixtures.plain(SETTINGS.caps(), new KeySpec(List.of("track"), 0.2)))
                .hasMessageContaining("cannot go with rollups");
        assertThatThrownBy(() -> Caps.DEFAULT.fixed().preferringKnownKeys())
                .hasMessageContaining("leave out caps.points");
    }
}
