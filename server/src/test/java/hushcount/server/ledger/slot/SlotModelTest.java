package hushcount.server.ledger.slot;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.PreferredKeys;
import hushcount.privacy.Publishing;
import hushcount.privacy.Repeats;
import hushcount.privacy.RollupCaps;
import hushcount.privacy.RollupRule;
import hushcount.privacy.SelfSetting;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Slots against {@link ModelLedger}, while they are repacked, divided, read from images, and take over from each other. */
class SlotModelTest {
    private static final int EVENTS = 40_000;
    private static final int MOST_SLOTS = 12;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Set<Long> counted = new HashSet<>();
    private final Set<Long> tallied = new HashSet<>();

    static Stream<Named<Calibration>> days() {
        SelfSetting paced = SelfSetting.WITHOUT_HINTS;
        return Stream.of(
                Named.of("a first day", Calibration.of(Parameters.DEFAULT)),
                Named.of("n² with a cap by the hour", day(new Caps(900, 9, 40))),
                Named.of("preferred keys", new PreferredKeys("AQ==").onDayWith(120, 4)),
                Named.of("heavy, paced", day(new Caps(8_700, 31, 0, Repeats.SPACED, paced))),
                Named.of("heavy, spaced, with a cap by the hour", day(new Caps(4_000, 8, 200, Repeats.SPACED))),
                Named.of("heavy, n², many on a key", day(new Caps(16_000, 100, 0))),
                Named.of("heavy, one on a key", day(new Caps(3_000, 1, 0))),
                Named.of(
                        "exact charges and prices",
                        day(new Caps(16_000, 100, 0, Repeats.EXACT, paced), new KeySpec(List.of("track"), 0.2))),
                Named.of("the largest caps", day(new Caps(Caps.MAX_POINTS, Caps.MAX_PER_KEY, 0))),
                Named.of(
                        "daily rollups",
                        day(
                                new Caps(16_000, 100, 0),
                                daily("artist", 200_000, 64),
                                daily("label", Caps.MAX_POINTS, 300),
                                daily("album", 900, 9))),
                Named.of(
                        "rollups with their own caps",
                        day(
                                new Caps(6_000, 16, 0, Repeats.SPACED, paced),
                                new KeySpec(List.of("track"), 0.2),
                                new KeySpec(List.of("album"), 0.2, new RollupCaps(200, 3, Repeats.SQUARED)),
                                new KeySpec(List.of("artist"), 0.2, new RollupCaps(5_000, 31, Repeats.SPACED)))));
    }

    static Calibration day(Caps caps, KeySpec... rollups) {
        return Calibration.of(Parameters.of(2, 1e-9, Lookups.ANY, caps, List.of("track", "region"), List.of(rollups))
                .withEstimation(Parameters.DEFAULT.estimation()));
    }

    static KeySpec daily(String field, int points, int perKey) {
        return new KeySpec(
                List.of(field),
                0.2,
                new RollupCaps(points, perKey, Repeats.SQUARED),
                new RollupRule(List.of(), Map.of(), Publishing.DAILY));
    }

    @ParameterizedTest
    @MethodSource("days")
    void everyVerdictIsTheModelsAndNoListenerPassesTheNorm(Calibration calibration) throws IOException {
        ModelLedger model = new ModelLedger(calibration);
        Map<TestEvent, Outcome> outcomes = new HashMap<>();
        try (TestShard first = new TestShard(calibration);
                TestShard second = new TestShard(calibration)) {
            for (List<TestEvent> block : blocks(Streams.day(calibration.parameters(), EVENTS, 2))) {
                TestShard leader = random.nextBoolean() ? first : second;
                TestShard follower = leader == first ? second : first;
                List<TestEvent> fresh = withoutDuplicates(leader, block);
                int logged = leader.log.size();
                List<Outcome> judged = leader.judge(fresh, event -> tallied.contains(event.id()), true);
                for (int at = 0; at < fresh.size(); at++) {
                    TestEvent event = fresh.get(at);
                    assertThat(judged.get(at)).isEqualTo(model.judge(event, tallied.contains(event.id())));
                    outcomes.put(event, judged.get(at));
                }
                Effects effects = leader.effectsFrom(logged);
                checkEffects(calibration, fresh, judged, effects);
                follower.replay(effects);
                disturb(first, 10);
                disturb(second, 60);
            }
            for (int slot = first.slots.size(); slot > 0; slot--) {
                first.repack(0, 1);
            }
        }
        assertThat(counted).hasSizeGreaterThan(EVENTS / 4);
        checkNorms(calibration, outcomes);
    }

    @ParameterizedTest
    @MethodSource("days")
    void aListenersVerdictsAreTheSameWithoutEveryoneElse(Calibration calibration) throws IOException {
        try (TestShard crowded = new TestShard(calibration);
                TestShard alone = new TestShard(calibration)) {
            for (List<TestEvent> block : blocks(Streams.day(calibration.parameters(), EVENTS / 2, 3))) {
                List<Outcome> judged = crowded.judge(block, _ -> false, true);
                for (int at = 0; at < block.size(); at++) {
                    if (block.get(at).listenerHash() == Streams.HEAVIEST) {
                        assertThat(alone.judge(block.get(at))).isEqualTo(judged.get(at));
                    }
                }
                disturb(crowded, 5);
            }
        }
    }

    private List<List<TestEvent>> blocks(List<TestEvent> events) {
        List<List<TestEvent>> blocks = new ArrayList<>();
        for (int from = 0, to; from < events.size(); from = to) {
            to = Math.min(events.size(), from + 1 + random.nextInt(SlotJudge.CAPACITY));
            blocks.add(events.subList(from, to));
        }
        return blocks;
    }

    /** Does what a ledger does before it judges, and checks on the way that the filter has every id that it should. */
    private List<TestEvent> withoutDuplicates(TestShard shard, List<TestEvent> block) {
        boolean[] mayHaveId = shard.screen(block);
        Set<Long> inBlock = new HashSet<>();
        List<TestEvent> fresh = new ArrayList<>();
        for (int at = 0; at < block.size(); at++) {
            long id = block.get(at).id();
            assertThat(mayHaveId[at] || !(counted.contains(id) || tallied.contains(id)))
                    .isTrue();
            if (!counted.contains(id) && inBlock.add(id)) {
                fresh.add(block.get(at));
            }
        }
        return fresh;
    }

    private void checkEffects(Calibration calibration, List<TestEvent> events, List<Outcome> judged, Effects effects) {
        var reader = new EffectReader(effects, EffectLayout.of(calibration));
        int effect = effects.offset();
        for (int at = 0; at < events.size(); at++) {
            TestEvent event = events.get(at);
            if (judged.get(at).hasEffect()) {
                boolean isCounted = judged.get(at).verdict() == Verdict.COUNTED;
                (isCounted ? counted : tallied).add(event.id());
                assertThat(reader.turnToNext()).isTrue();
                assertThat(List.of(
                                effects.listenerHash(effect),
                                effects.listenerTag(effect),
                                effects.id(effect),
                                Effects.minuteOf(effects.mark(effect)),
                                Effects.isCounted(effects.mark(effect)),
                                reader.countedKeys(),
                                reader.isOfKey(0, event.keyHashes().getFirst()),
                                reader.isOfKey(0, event.keyHashes().getFirst() + 1)))
                        .isEqualTo(List.of(
                                event.listenerHash(),
                                event.listenerTag(),
                                event.id(),
                                event.minute(),
                                isCounted,
                                judged.get(at).countedKeys(),
                                true,
                                false));
                effect = effects.next(effect);
            }
        }
        assertThat(effects.end()).isEqualTo(effect);
    }

    /** Now and then does something to a slot that must change no verdict. Each repacking also audits it. */
    private void disturb(TestShard shard, int oneIn) throws IOException {
        int slot = shard.slots.indexOf(
                random.nextBoolean() ? shard.slotOf(Streams.HEAVIEST) : shard.slotOf(random.nextLong()));
        switch (random.nextInt(oneIn)) {
            case 0 -> shard.repack(slot, 1);
            case 1 -> shard.reopen(slot);
            case 2 -> shard.repack(slot, shard.slots.size() < MOST_SLOTS ? 2 : 1);
            default -> {}
        }
    }

    /** By the true keys and minutes, and from the tree's definition. */
    private static void checkNorms(Calibration calibration, Map<TestEvent, Outcome> outcomes) {
        for (int keyIndex = 0; keyIndex < calibration.parameters().keys().size(); keyIndex++) {
            Map<Integer, Map<Long, List<Integer>>> minutesByListenerAndKey = new HashMap<>();
            for (Map.Entry<TestEvent, Outcome> entry : outcomes.entrySet()) {
                TestEvent event = entry.getKey();
                if ((entry.getValue().countedKeys() >>> keyIndex & 1) != 0) {
                    minutesByListenerAndKey
                            .computeIfAbsent(event.listenerTag(), _ -> new HashMap<>())
                            .computeIfAbsent(event.keyHashes().get(keyIndex), _ -> new ArrayList<>())
                            .add(event.minute());
                }
            }
            Caps caps = calibration.parameters().capsOf(keyIndex);
            for (Map<Long, List<Integer>> keys : minutesByListenerAndKey.values()) {
                assertThat(keys.values().stream().mapToInt(List::size).max().orElseThrow())
                        .isLessThanOrEqualTo(caps.perKey());
                assertThat(keys.entrySet().stream()
                                .mapToDouble(key -> priceOf(caps, key.getKey())
                                        * squaredNorm(calibration.levelShares(), key.getValue()))
                                .sum())
                        .isLessThanOrEqualTo(caps.points() + 1e-6);
            }
        }
    }

    private static double priceOf(Caps caps, long keyHash) {
        return caps.repeats() == Repeats.EXACT ? Math.pow(2, TestEvent.priceStepOf(keyHash) / 4.0) : 1;
    }

    private static double squaredNorm(List<Double> shares, List<Integer> minutes) {
        double sum = shares.getFirst() * minutes.size() * minutes.size();
        for (int level = 1, width = 2048; width > 1; level++, width /= 2) {
            Map<Integer, Integer> differences = new HashMap<>();
            for (int minute : minutes) {
                differences.merge(minute / width, minute % width < width / 2 ? 1 : -1, Integer::sum);
            }
            for (int difference : differences.values()) {
                sum += shares.get(level) * difference * difference;
            }
        }
        return sum;
    }
}
