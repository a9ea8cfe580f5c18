package hushcount.server.ledger.slot;

import static hushcount.server.ledger.slot.SlotModelTest.day;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.RuleVersions;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlotTest {
    private static final Calibration SMALL = day(new Caps(120, 2, 0));
    private static final Calibration LARGE = day(new Caps(8_000, 4, 0, Repeats.SPACED));
    private static final long LISTENER = 7;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void anEventThatLacksRoomOrIsRefusedOutsideTheSampleChangesNothing() {
        try (TestShard shard = new TestShard(SMALL)) {
            shard.judge(TestEvent.of(LISTENER, -1, 1, 0));
            shard.judge(TestEvent.of(LISTENER, -2, 1, 0));
            byte[] before = memoryOf(shard);

            List<Outcome> outcomes = shard.judge(
                    List.of(
                            TestEvent.of(LISTENER, -3, 1, 0),
                            TestEvent.of(LISTENER, -4, 2, 0),
                            TestEvent.of(8, -5, 1, 0)),
                    _ -> false,
                    false);

            assertThat(outcomes)
                    .extracting(Outcome::verdict)
                    .containsExactly(Verdict.CAPPED_PER_KEY, Verdict.RETRY, Verdict.RETRY);
            assertThat(outcomes).noneMatch(Outcome::hasEffect);
            assertThat(memoryOf(shard)).isEqualTo(before);
        }
    }

    @Test
    void keysWhoseShortFingerprintsCollideAreConfusedOnlyOnceTheListenerIsHeavy() throws IOException {
        List<Long> keys = Streams.collidingKeys(LISTENER, 20, 6);
        try (TestShard shard = new TestShard(LARGE)) {
            for (long key : keys.subList(0, 5)) {
                assertThat(play(shard, LISTENER, key, 0)).isEqualTo(Verdict.COUNTED);
                shard.repack(0, 1);
            }
            LongStream.range(-300, 0).forEach(key -> play(shard, LISTENER, key, 1));

            assertThat(play(shard, LISTENER, keys.getLast(), 2)).isEqualTo(Verdict.CAPPED_PER_KEY);
            shard.repack(0, 1);
            assertThat(play(shard, LISTENER, keys.getLast(), 2)).isEqualTo(Verdict.CAPPED_PER_KEY);
            assertThat(keys.stream().map(key -> play(shard, LISTENER + 1, key, 2)))
                    .containsOnly(Verdict.COUNTED);
        }
    }

    /** So many words in one bucket take the list's directory from one byte an entry to four. */
    @Test
    void hundredsOfPlaysOfOneKeyHideNoOtherKey() throws IOException {
        Calibration day = day(new Caps(Caps.MAX_POINTS, 700, 0));
        ModelLedger model = new ModelLedger(day);
        try (TestShard repacked = new TestShard(day);
                TestShard untouched = new TestShard(day)) {
            for (int at = 0; at < 19_000; at++) {
                long key = at < 17_000 ? at : at < 18_000 ? 0 : at % 1_000;
                TestEvent event = TestEvent.of(LISTENER, random.nextLong(), key, at / 20);
                assertThat(repacked.judge(event))
                        .isEqualTo(untouched.judge(event))
                        .isEqualTo(model.judge(event, false));
                if (at % 500 == 0) {
                    repacked.repack(0, 1);
                }
            }
            assertThat(repacked.log.toByteArray()).isEqualTo(untouched.log.toByteArray());
            Region region = repacked.slots.getFirst().region();
            int shape = Account.shape(region.layout.account(region.start() + Region.IMAGE_OFFSET, 0));
            assertThat(shape).isEqualTo(CompactList.shape(CompactList.words(shape), true));
        }
    }

    @Test
    void aHeavyListenersKeyTakesUnderThreeBytes() throws IOException {
        try (TestShard shard = new TestShard(LARGE)) {
            shard.repack(0, 1);
            long empty = shard.image().length;
            for (int key = 0; key < 2_000; key++) {
                play(shard, LISTENER, key, key * 1439 / 2_000);
                if (key % 250 == 249) {
                    shard.repack(0, 1);
                }
            }

            assertThat(shard.image().length - empty).isLessThan(3 * 2_000);
        }
    }

    @Test
    void aDailyRollupKeepsACountForEachKeyAndNotEachPlay() throws IOException {
        try (TestShard with = new TestShard(
                        day(LARGE.parameters().caps(), SlotModelTest.daily("label", Caps.MAX_POINTS, 300)));
                TestShard without = new TestShard(LARGE)) {
            for (TestShard shard : List.of(with, without)) {
                for (long track = 0; track < 3_000; track++) {
                    int minute = (int) track / 3;
                    shard.judge(new TestEvent(
                            LISTENER, 0, track, List.of(track, track % 10), minute, minute, false, false));
                }
                shard.repack(0, 1);
            }
            assertThat(with.image().length - without.image().length).isLessThan(600);
        }
    }

    /** Their effects then fall into one bucket of one partition, and are sorted by comparing. */
    @Test
    void listenersWhoseHashesAreCrowdedKeepTheirOwnPlaysInOrder() throws IOException {
        try (TestShard repacked = new TestShard(SMALL);
                TestShard untouched = new TestShard(SMALL)) {
            for (int at = 1; at <= 9_000; at++) {
                TestEvent event = TestEvent.of(random.nextInt(300), random.nextLong(), random.nextInt(20), at / 10);
                assertThat(repacked.judge(event)).isEqualTo(untouched.judge(event));
                if (at % 3_000 == 0) {
                    repacked.repack(0, 1);
                }
            }
            assertThat(repacked.slots.getFirst().listeners()).isEqualTo(300);
        }
    }

    @Test
    void aRollupWithoutTheRegionTakesNoListOfItsOwnUntilTheListenerTravels() throws IOException {
        Calibration day = day(new Caps(8_000, 4, 0, Repeats.SPACED), new KeySpec(List.of("track"), 0.2));
        try (TestShard shard = new TestShard(day)) {
            shard.repack(0, 1);
            long empty = shard.image().length;
            for (int track = 0; track < 2_000; track++) {
                playIn(shard, day, "a track's id, " + track, "NO");
            }
            shard.repack(0, 1);
            assertThat(shard.image().length - empty).isLessThan(3 * 2_000);

            assertThat(Stream.of("SE", "DK", "FI", "IS", "SE")
                            .map(region -> playIn(shard, day, "a track's id, 0", region)))
                    .containsExactly(0b11, 0b11, 0b11, 0b01, 0b01);
            shard.repack(0, 1);
            assertThat(shard.image().length - empty).isGreaterThan(4 * 2_000);
        }
    }

    /** Returns a bit for each key index on which it counted. */
    private int playIn(TestShard shard, Calibration day, String track, String region) {
        FieldHasher hasher = new FieldHasher(day.parameters(), 1);
        List<Long> keys = List.of(
                hasher.hash(KeyCodec.encode(0, List.of(track, region)), 0, 0),
                hasher.hash(KeyCodec.encode(1, List.of(track)), 0, 0));
        return shard.judge(new TestEvent(LISTENER, 0, random.nextLong(), keys, 0, 0, false, false))
                .countedKeys();
    }

    @Test
    void theFilterHasEveryIdAndFewOthersAndCanBeRefilledLarger() throws IOException {
        long[] ids = random.longs(TestShard.ID_CAPACITY).toArray();
        try (TestShard shard = new TestShard(LARGE)) {
            LongStream.of(ids).forEach(id -> shard.judge(TestEvent.of(LISTENER, id, id, 0)));
            shard.repack(0, 1);
            shard.repack(0, 1);
            Slot same = shard.slots.getFirst();
            assertThat(LongStream.of(ids)).allMatch(id -> same.mayHaveId(LISTENER, id));
            assertThat(falseHitsIn100000(same)).isLessThan(500);

            shard.repack(0, 1, 2L * ids.length);
            Slot larger = shard.slots.getFirst();
            assertThat(LongStream.of(ids)).allMatch(id -> larger.mayHaveId(LISTENER, id));
            assertThat(falseHitsIn100000(larger)).isLessThan(30);
        }
    }

    @Test
    void aFilterThatGetsTwentyTimesItsCapacityStillTakesFewNewIdsForKnown() throws IOException {
        long[] ids = random.longs(20 * TestShard.ID_CAPACITY).toArray();
        try (TestShard leader = new TestShard(SMALL);
                TestShard follower = new TestShard(SMALL)) {
            for (int at = 0; at < ids.length; at += 100) {
                leader.judge(
                        Arrays.stream(ids, at, at + 100)
                                .mapToObj(id -> TestEvent.of(id >> 52, id, id, 0))
                                .toList(),
                        _ -> false,
                        true);
            }
            follower.replay(leader.effectsFrom(0));
            follower.reopen(0);

            for (Slot slot : List.of(leader.slots.getFirst(), follower.slots.getFirst())) {
                assertThat(LongStream.of(ids).allMatch(id -> slot.mayHaveId(id >> 52, id)))
                        .isTrue();
                assertThat(falseHitsIn100000(slot)).isLessThan(500);
            }
        }
    }

    @Test
    void afterMidnightASlotKeepsOnlyItsIdsAndThoseThatItReplays() {
        try (TestShard leader = new TestShard(SMALL);
                TestShard follower = new TestShard(SMALL)) {
            LongStream.range(0, 2_000).forEach(listener -> leader.judge(TestEvent.of(listener, listener, 1, 0)));
            follower.replay(leader.effectsFrom(0));
            int logged = leader.log.size();
            leader.judge(TestEvent.of(2_000, 2_000, 1, 0));

            follower.slots.getFirst().keepOnlyIds();
            follower.replay(leader.effectsFrom(logged));

            Slot slot = follower.slots.getFirst();
            assertThat(LongStream.rangeClosed(0, 2_000)).allMatch(id -> slot.mayHaveId(id, id));
            assertThat(slot.listeners()).isZero();
            assertThat(slot.bytes()).isLessThan(leader.slots.getFirst().bytes() / 4);
            assertThatIllegalArgumentException().isThrownBy(() -> play(follower, LISTENER, 1, 0));
        }
    }

    @Test
    void anImageOfAnotherLengthVersionOrDayIsRefused() throws IOException {
        Calibration withRollup = day(new Caps(120, 2, 0), new KeySpec(List.of("track"), 0.2));
        try (TestShard shard = new TestShard(SMALL)) {
            play(shard, LISTENER, 1, 0);
            shard.repack(0, 1);
            byte[] image = shard.image();

            assertThatIOException().isThrownBy(() -> read(SMALL, image, image.length - 1));
            assertThatIOException().isThrownBy(() -> read(SMALL, image, 10));
            assertThatIOException().isThrownBy(() -> read(withRollup, image, image.length));
            image[image.length - ImageTrailer.BYTES]++;
            assertThatIOException()
                    .isThrownBy(() -> read(SMALL, image, image.length))
                    .withMessageContaining("version 2");
        }
    }

    @Test
    void misuseIsRefusedBeforeItReachesMemory() {
        HashRange lower = HashRange.ALL.split(2).getFirst();
        Slot slot = Slot.empty(SMALL, lower, 0);

        try (var repacker = new Repacker(SMALL, lower, 0)) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> repacker.write(HashRange.ALL, _ -> {}, new TestShard.NoIdFile()));
            assertThatIllegalArgumentException().isThrownBy(() -> repacker.add(new Effects(new byte[52], 0, 52)));
        }
        assertThatIllegalArgumentException().isThrownBy(() -> slot.replay(new Effects(new byte[52], 0, 52)));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Slot.empty(Calibration.of(Parameters.DEFAULT, RuleVersions.FIRST), lower, 0));
        slot.close();
        slot.close();
        assertThatIllegalStateException().isThrownBy(() -> slot.mayHaveId(1, 1));
    }

    private Verdict play(TestShard shard, long listener, long key, int minute) {
        return shard.judge(TestEvent.of(listener, random.nextLong(), key, minute))
                .verdict();
    }

    private long falseHitsIn100000(Slot slot) {
        return random.longs(100_000).filter(id -> slot.mayHaveId(LISTENER, id)).count();
    }

    private static byte[] memoryOf(TestShard shard) {
        return shard.slots.getFirst().region().used().toArray(ValueLayout.JAVA_BYTE);
    }

    private static void read(Calibration calibration, byte[] image, int length) throws IOException {
        Slot.read(
                        calibration,
                        HashRange.ALL,
                        length,
                        to -> to.copyFrom(MemorySegment.ofArray(image).asSlice(0, length)),
                        true)
                .close();
    }
}
