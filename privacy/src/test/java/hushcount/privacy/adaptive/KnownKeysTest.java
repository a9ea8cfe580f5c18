package hushcount.privacy.adaptive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.KeySpec;
import hushcount.privacy.ListingLadder;
import hushcount.privacy.ListingThreshold;
import hushcount.privacy.Lookups;
import hushcount.privacy.Normal;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.noise.Publisher;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class KnownKeysTest {
    private static final Parameters WITH_ROLLUPS = Parameters.of(
            2,
            1e-9,
            Lookups.ANY,
            Caps.DEFAULT,
            List.of("track", "region"),
            List.of(new KeySpec(List.of("track"), 0.2), new KeySpec(List.of("region"), 0.1)));
    private static final Calibration USUAL = Calibration.of(Parameters.DEFAULT);

    @Test
    void ofMoreLongKeysThanASetHasRoomForTheLargestAreKept() {
        int room = (int) (KnownKeys.MOST_ROW_BYTES / KnownKeys.heapBytesOfRow(2, 1024));
        KnownKeys known = new KnownKeys(Parameters.DEFAULT, "track");
        for (int track = 0; track < room + 100; track++) {
            known.addListed(USUAL, key(0, "%01022d".formatted(track), "US"), 2000 + track);
        }
        BitSet chosen = new BitSet();
        known.choose(
                List.of(),
                (key, _) -> chosen.set(Integer.parseInt(KeyCodec.decode(key).getFirst())));

        assertThat(chosen.cardinality()).isEqualTo(room);
        assertThat(chosen.nextSetBit(0)).isEqualTo(100);
    }

    @Test
    void theMainKeyAndTheRollupsShareOneRoomAndTheSmallOnesKeepAll() {
        Calibration before = Calibration.of(WITH_ROLLUPS);
        KnownKeys known = new KnownKeys(WITH_ROLLUPS, "device");
        known.addListed(before, key(2, "US"), 1);
        for (int track = 0; track < KnownKeys.MOST_IN_SET; track++) {
            known.addListed(before, key(0, "%08d".formatted(track), "US"), 2000 + track);
            known.addListed(before, key(1, "%08d".formatted(track)), 2000 + track);
        }
        long[] chosen = new long[3];
        known.choose(List.of(), (key, _) -> chosen[KeyCodec.keyIndex(key, 0)]++);

        long half = KnownKeys.MOST_ROW_BYTES / 2;
        assertThat(chosen[0] * KnownKeys.heapBytesOfRow(2, 10)).isCloseTo(half, within(1000L));
        assertThat(chosen[1] * KnownKeys.heapBytesOfRow(1, 8)).isCloseTo(half, within(1000L));
        assertThat(chosen[2]).isOne();
    }

    @Test
    void yesterdaysKeysAndTheirCrossingsShareOneThresholdButForGiants() {
        KnownKeys known = new KnownKeys(Parameters.DEFAULT, "track");
        known.addListed(USUAL, key(0, "hit", "US"), 50_000);
        known.addListed(USUAL, key(0, "local", "DE"), 1500);
        Map<String, Double> chosen = choose(known, List.of("new"));

        assertThat(chosen.values()).allMatch(deviations -> deviations < USUAL.anchorZ());
        assertThat(chosen.remove("0[new, US]"))
                .isEqualTo(chosen.remove("0[new, DE]"))
                .isLessThan(6);
        assertThat(chosen).containsOnlyKeys("0[hit, US]", "0[local, DE]", "0[hit, DE]", "0[local, US]");
        assertThat(chosen.remove("0[hit, US]")).isEqualTo(6);
        assertThat(chosen.values()).containsOnly(ListingThreshold.USUAL.deviations());
    }

    @Test
    void theLessTheCapsRefusedTheSoonerKeysAreListed() {
        assertThat(thresholdAfter(USUAL, 0.02, null)).isCloseTo(6, within(0.01));
        assertThat(thresholdAfter(USUAL, 0.13, null)).isStrictlyBetween(7.0, 8.0);
        assertThat(thresholdAfter(USUAL, 0.5, null)).isEqualTo(10);
    }

    @Test
    void afterADayOfOtherPointsItsActivityTellsHowMuchWillBeRefused() {
        Calibration ample = Calibration.of(Parameters.DEFAULT.withCaps(
                new Caps(900, 4, 0, Repeats.EXACT, Parameters.DEFAULT.caps().selfSetting())));

        assertThat(thresholdAfter(ample, 0.02, Activity.withMeanDemand(10, 1_000_000)))
                .isCloseTo(6, within(0.01));
        assertThat(thresholdAfter(ample, 0.02, Activity.withMeanDemand(150, 1_000_000)))
                .isEqualTo(10);
        assertThat(thresholdAfter(ample, 0.02, null)).isEqualTo(ListingThreshold.USUAL.deviations());
    }

    private static double thresholdAfter(Calibration before, double refused, @Nullable Activity activity) {
        KnownKeys known = new KnownKeys(Parameters.DEFAULT, "track");
        known.addListed(before, key(0, "hit", "US"), 2000);
        known.addRefusedShare(before, refused, activity);
        return choose(known, List.of()).get("0[hit, US]");
    }

    @Test
    void aPlanReportsItsThresholdAndThoseOfEarlierReleasesAsTheyDid() {
        assertThat(ListingLadder.endingAt(new ListingThreshold(6.5)).thresholdWithoutPast())
                .isCloseTo(6.5, within(1e-9));
        assertThat(new ListingLadder(7).thresholdWithoutPast()).isEqualTo(7 - 2 * (Math.log(20.0 / 30) / Math.log(2)));
        assertThat(new ListingLadder(11.5).thresholdWithoutPast()).isEqualTo(10);
    }

    @Test
    void releasesThatNobodyPlaysAreListedOnOneDayInTenHoweverManyThereAre() {
        for (int releases : new int[] {1, 1000, 200_000}) {
            KnownKeys known = new KnownKeys(Parameters.DEFAULT, "track");
            known.addListed(USUAL, key(0, "hit", "US"), 50_000);
            known.addListed(USUAL, key(0, "hit", "DE"), 900);
            Map<String, Double> chosen = choose(
                    known, IntStream.range(0, releases).mapToObj(i -> "new" + i).toList());
            chosen.keySet().removeIf(key -> key.contains("hit"));

            assertThat(chosen).hasSizeLessThanOrEqualTo(KnownKeys.MOST_IN_SET).containsKey("0[new0, US]");
            assertThat(45 * chosen.size() * Normal.tail(chosen.get("0[new0, US]")))
                    .isCloseTo(0.1, within(1e-3));
        }
    }

    @Test
    void keysAreMatchedByTheirFieldsWhenTheSettingsChangeAndARollupsTracksAreKnownInEveryRegion() {
        Calibration before = Calibration.of(Parameters.of(
                2,
                1e-9,
                Lookups.ANY,
                Caps.DEFAULT,
                List.of("track"),
                List.of(new KeySpec(List.of("track", "region"), 0.4), new KeySpec(List.of("type"), 0.1))));
        KnownKeys known = new KnownKeys(WITH_ROLLUPS, "track");
        known.addListed(before, key(0, "spread"), 2000);
        known.addListed(before, key(1, "hit", "US"), 2000);
        known.addListed(before, key(2, "skip"), 2000);

        assertThat(choose(known, List.of("new")))
                .containsOnlyKeys("0[hit, US]", "0[spread, US]", "0[new, US]", "1[hit]", "1[spread]", "1[new]");
    }

    @Test
    void crossingsAreBoundedAndTheLargestAreKept() {
        KnownKeys known = new KnownKeys(Parameters.DEFAULT, "track");
        IntStream.range(0, 100).forEach(i -> known.addListed(USUAL, key(0, "t" + i, "r" + i), 100_000 / (i + 1)));

        assertThat(choose(known, List.of()))
                .hasSizeBetween(800, 900)
                .containsKeys("0[t0, r99]", "0[t99, r0]", "0[t99, r99]")
                .doesNotContainKey("0[t98, r99]");
    }

    @Test
    void aKnownKeyPassesExactlyWhenItsPublishedCountReachesItsThreshold() {
        Publisher publisher = new Publisher(new DayPlan(1, USUAL, new DaySecret("7".repeat(64))));
        for (int i = 0; i < 200; i++) {
            byte[] key = key(0, "t" + i, "US");
            int minute = KnownKeys.nextTest(7 * i);
            long bar = publisher.knownKeyBar(key, minute, 1.5);
            assertThat(publisher.publish(key, 0, key.length, minute, bar))
                    .isEqualTo((long) Math.ceil(1.5 * USUAL.stddev(0, minute)));
        }
    }

    @Test
    void plansWithOtherKnownKeysHaveOtherFingerprints() {
        DaySecret secret = new DaySecret("7".repeat(64));
        assertThat(List.of(
                        new DayPlan(1, USUAL, secret).fingerprint(),
                        new DayPlan(1, USUAL, secret, "a").fingerprint(),
                        new DayPlan(1, USUAL, secret, "b").fingerprint()))
                .doesNotHaveDuplicates();
    }

    @Test
    void thereAreNoneWhereSmallKeysAreHidden() {
        assertThat(KnownKeys.canList(Parameters.DEFAULT)).isTrue();
        assertThat(KnownKeys.canList(Parameters.of(2, 1e-9, Lookups.LISTED, Caps.DEFAULT, List.of("track"), List.of())))
                .isFalse();
    }

    private static Map<String, Double> choose(KnownKeys known, List<String> releases) {
        Map<String, Double> chosen = new HashMap<>();
        known.choose(
                releases,
                (key, deviations) -> chosen.merge(
                        KeyCodec.keyIndex(key, 0) + KeyCodec.decode(key).toString(), deviations, Math::min));
        return chosen;
    }

    private static byte[] key(int keyIndex, String... values) {
        return KeyCodec.encode(keyIndex, List.of(values));
    }
}
