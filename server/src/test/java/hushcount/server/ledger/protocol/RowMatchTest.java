package hushcount.server.ledger.protocol;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.GENESIS;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Delays;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Prices;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Tallies;
import hushcount.privacy.admission.SampleAudit;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.settings.SettingsToml;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.SipHash;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Spoils the rows of a real leader, which have every kind of reserved row, in one place at a time. */
class RowMatchTest implements Request.Reply {
    private static final long NOW = Minutes.startMillis(NOON);
    private static final Parameters PARAMETERS = SettingsToml.parse(
                    "rollups = [{key = ['region'], share = 0.2, points = 100, per_key = 7}]")
            .privacy();
    private static final Calibration CALIBRATION = Calibration.of(PARAMETERS);
    private static final Genesis.HashKey COUNT_KEY = GENESIS.countKey();
    private static final ReservedKey.Table RESERVED = new ReservedKey.Table(COUNT_KEY);
    private static final List<String> EVERYONE = List.of();
    private static final List<String> GROUP = List.of("US");

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Row(int minute, byte[] key) {}

    private final List<Row> rows = new ArrayList<>();
    private Effects effects;
    private Prices prices = Prices.NONE;

    @BeforeEach
    void judgeTwoBusyListeners(@TempDir Path directory) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        List<Event> events = IntStream.range(0, 1_600)
                .mapToObj(at -> new Event(2 * (at % 2), random.nextLong(), NOW - 5 * Minutes.MILLIS, "t" + at / 5))
                .toList();
        Deque<byte[]> proposed = new ArrayDeque<>();
        ByteWriter logged = new ByteWriter();
        try (var leader =
                new SimulatedCopy(directory, Fixtures.origin(NOON, 0), (_, _, entry) -> proposed.add(entry), random)) {
            var rules = List.of(new DayRules(DAY, CALIBRATION, 60 * Minutes.MILLIS, 0));
            leader.judging.submit(new Request(rules, NOW, 0, List.of(Fixtures.batch(Fixtures.FIELDS, events)), this));
            while (!proposed.isEmpty()) {
                byte[] entry = proposed.remove();
                assertThat(leader.apply(entry)).isPresent();
                leader.mailbox.remove().run();
                for (JudgedEntry.DayPart part : JudgedEntry.decode(entry).days()) {
                    logged.writeRaw(part.effects().bytes(), part.effects().offset(), part.effectBytes());
                    keep(part.rows());
                }
            }
        }
        effects = Effects.in(logged);
    }

    private void keep(Rows logged) {
        ByteReader in = new ByteReader(logged.bytes(), logged.offset(), logged.length());
        for (int minute = 0; in.hasRemaining(); ) {
            byte[] key = in.readBytes();
            if (key.length == 0) {
                minute = in.readInt();
            } else {
                rows.add(new Row(minute, key));
            }
        }
    }

    @Test
    void theLeadersRowsPass() {
        assertThat(passes(_ -> {})).isTrue();
        assertThat(rows.stream().map(row -> RESERVED.find(hash(row.key))))
                .contains(
                        new ReservedKey.Tally(0, 0),
                        new ReservedKey.Tally(0, 2),
                        new ReservedKey.Tally(1, 1),
                        new ReservedKey.Level(3),
                        ReservedKey.Delay.WHOLE_SAMPLE,
                        ReservedKey.Delay.CLASS);
        assertThat(rows.stream().map(row -> KeyCodec.keyIndex(row.key, 0)).filter(RefusedListeners::isOfOneKey))
                .as("each listener's note on each kind of key")
                .containsExactlyInAnyOrder(
                        RefusedListeners.indexOf(0),
                        RefusedListeners.indexOf(0),
                        RefusedListeners.indexOf(1),
                        RefusedListeners.indexOf(1));
    }

    @Test
    void noRowNorPairOfRowsCanBeRepeated() {
        assertThat(IntStream.range(0, rows.size() - 1))
                .noneMatch(at -> passes(changed -> changed.add(at, rows.get(at))))
                .noneMatch(at -> passes(changed -> changed.addAll(at, rows.subList(at, at + 2))));
    }

    @Test
    void noRowCanMoveToAnotherMinute() {
        assertThat(IntStream.range(0, rows.size()))
                .noneMatch(at -> passes(changed -> changed.set(at, new Row(NOON + 1, rows.get(at).key))));
    }

    @Test
    void noRowPassesForLessThanItsKeysPrice() {
        prices = new Prices.Builder(1)
                .add(KeyCodec.encode(0, List.of("t3", "US")), 2)
                .build();
        assertThat(passes(_ -> {})).isFalse();
    }

    @Test
    void noSingleRowCanBeLeftOut() {
        assertThat(IntStream.range(0, rows.size())).noneMatch(at -> passes(changed -> changed.remove((int) at)));
    }

    @Test
    void noEventCanBeSampledThatTheRulesPassOver() {
        List<List<Row>> additions = List.of(
                tally(0, 0),
                tally(0, 1),
                tally(1, 0),
                List.of(new Row(NOON, RefusedListeners.keyOfGroup(0, GROUP))),
                List.of(new Row(NOON, RefusedListeners.keyOf(KeyCodec.encode(0, List.of("t3", "US"))))),
                List.of(new Row(NOON, Activity.keys().getFirst())),
                List.of(new Row(NOON, Delays.sampleKey(EVERYONE)), new Row(NOON, Delays.sampleKey(GROUP))),
                List.of(new Row(NOON, Delays.classKey(EVERYONE, 3)), new Row(NOON, Delays.classKey(GROUP, 3))));
        for (List<Row> added : additions) {
            assertThat(IntStream.rangeClosed(0, rows.size()))
                    .noneMatch(at -> passes(changed -> changed.addAll(at, added)));
        }
    }

    @Test
    void aFullTierTakesNoMore() {
        int ofSecondTier = IntStream.range(0, rows.size())
                .filter(at -> Arrays.equals(rows.get(at).key, tally(0, 2).getFirst().key))
                .findFirst()
                .orElseThrow();

        assertThat(passes(changed -> {
                    changed.subList(ofSecondTier, ofSecondTier + 2).clear();
                    changed.addAll(ofSecondTier, tally(0, 1));
                }))
                .isFalse();
    }

    private static List<Row> tally(int keyIndex, int tier) {
        return List.of(
                new Row(NOON, Tallies.keys(PARAMETERS, keyIndex, EVERYONE).get(tier)),
                new Row(NOON, Tallies.keys(PARAMETERS, keyIndex, GROUP).get(tier)));
    }

    private boolean passes(Consumer<List<Row>> change) {
        List<Row> changed = new ArrayList<>(rows);
        change.accept(changed);
        ByteWriter keys = new ByteWriter();
        changed.forEach(row -> keys.writeRaw(row.key, 0, row.key.length));
        var part = new JudgedEntry.DayPart(DAY, new Rows(keys.array(), 0, keys.size()), effects);
        var match = new RowMatch(part, CALIBRATION, prices, new SampleAudit(CALIBRATION), COUNT_KEY.k0(), RESERVED);
        try {
            int start = 0;
            for (Row row : changed) {
                match.takeRow(start, start + row.key.length, hash(row.key), Minutes.ofDay(row.minute));
                start += row.key.length;
            }
            match.finish();
            return true;
        } catch (MismatchException _) {
            return false;
        }
    }

    private static long hash(byte[] key) {
        return SipHash.hash64(COUNT_KEY.k0(), COUNT_KEY.k1(), key);
    }

    @Override
    public void committed(List<Verdicts> verdicts, long judgedMillis) {}

    @Override
    public void failed() {
        throw new AssertionError("no proposal was lost");
    }
}
