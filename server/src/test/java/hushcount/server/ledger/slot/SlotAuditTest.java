package hushcount.server.ledger.slot;

import static hushcount.server.ledger.slot.SlotModelTest.day;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.RollupCaps;
import hushcount.wire.LittleEndian;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy must catch a leader that is wrong. Each test's events are right up to the last, and pass the audit until then. */
class SlotAuditTest {
    private static final long LISTENER = 7;
    private static final String OVER = "over the caps";
    private static final String UNDERCHARGED = "less than its events cost";

    /** With 2,000 points the listener is heavy, and has a compact list. */
    @ParameterizedTest
    @ValueSource(ints = {100, 2_000})
    void oneEventPastThePoints(int points) throws IOException {
        // A collision would cost the leader a point, and so keep it within the day's caps.
        Set<Long> fingerprints = new HashSet<>();
        long[] keys = LongStream.range(0, 2L * points)
                .filter(key -> fingerprints.add(Streams.fingerprint(LISTENER, key, 0, 20)))
                .toArray();

        expectCaught(
                day(new Caps(points, 4, 0)),
                day(new Caps(points + 1, 4, 0)),
                points + 1,
                at -> play(at, keys[at]),
                OVER);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 600})
    void oneEventTooManyOnAKey(int events) throws IOException {
        expectCaught(
                day(new Caps(2_000, 2, 0, Repeats.SPACED)),
                day(new Caps(2_000, 3, 0, Repeats.SPACED)),
                events,
                at -> play(at, at == 1 || at == events - 1 ? 0 : at),
                OVER);
    }

    @Test
    void oneEventTooManyInAnHour() throws IOException {
        expectCaught(day(new Caps(100, 4, 40)), day(new Caps(100, 4, 41)), 41, at -> play(at, at), OVER);
    }

    @Test
    void oneEventPastARollupsOwnPoints() throws IOException {
        IntFunction<Calibration> withRollup =
                points -> day(new Caps(100, 4, 0), new KeySpec(List.of("track"), 0.2, new RollupCaps(points, 4, null)));

        expectCaught(withRollup.apply(20), withRollup.apply(21), 21, at -> play(at, at), OVER);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 600})
    void aRepeatThatIsChargedByACheaperRule(int events) throws IOException {
        expectCaught(
                day(new Caps(2_000, 4, 0, Repeats.SQUARED)),
                day(new Caps(2_000, 4, 0, Repeats.SPACED)),
                events,
                at -> play(at, at == events - 1 ? 0 : at),
                UNDERCHARGED);
    }

    @Test
    void aLeaderThatHasForgottenTheListener() throws IOException {
        Calibration day = day(new Caps(100, 4, 0));
        try (TestShard leader = new TestShard(day);
                TestShard forgetful = new TestShard(day);
                TestShard copy = new TestShard(day)) {
            leader.judge(play(0, 0));
            copy.replay(leader.effectsFrom(0));
            copy.repack(0, 1);
            forgetful.judge(play(1, 1));
            copy.replay(forgetful.effectsFrom(0));

            expectAuditToFail(copy, UNDERCHARGED);
        }
    }

    @Test
    void aPriceThatWasLoggedButNotCharged() {
        Calibration day = day(new Caps(100, 4, 0, Repeats.EXACT));
        try (TestShard leader = new TestShard(day);
                TestShard copy = new TestShard(day)) {
            leader.judge(play(0, 0));
            Effects effects = leader.effectsFrom(0);
            LittleEndian.putLong(effects.bytes(), Effects.CHANGES, Play.of(0, 0, 0, 1));
            copy.replay(effects);

            expectAuditToFail(copy, UNDERCHARGED);
        }
    }

    /** The bits are those of a tally, of the delays, of a level and of a note. */
    @ParameterizedTest
    @ValueSource(ints = {0, 8, 9, 14})
    void aSampleThatTheCapStatesDoNotShow(int bit) {
        Calibration day = Calibration.of(Parameters.DEFAULT);
        try (TestShard leader = new TestShard(day);
                TestShard copy = new TestShard(day)) {
            leader.judge(play(0, 0));
            Effects effects = leader.effectsFrom(0);
            effects.bytes()[Effects.SAMPLES + bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            copy.replay(effects);

            expectAuditToFail(copy, "does not follow from its listener's last cap state");
        }
    }

    private static TestEvent play(int number, long key) {
        return new TestEvent(LISTENER, 0, number, List.of(key, key), number / 2, number / 2, false, false);
    }

    /** The leader judges by other rules than the day's. The copy makes a checkpoint now and then, and before the last event. */
    private static void expectCaught(
            Calibration day, Calibration leaders, int events, IntFunction<TestEvent> eventAt, String message)
            throws IOException {
        try (TestShard leader = new TestShard(leaders);
                TestShard copy = new TestShard(day)) {
            for (int at = 0; at < events; at++) {
                if (at % 70 == 0 || at == events - 1) {
                    copy.repack(0, 1);
                    copy.reopen(0);
                }
                int logged = leader.log.size();
                leader.judge(eventAt.apply(at));
                copy.replay(leader.effectsFrom(logged));
            }

            expectAuditToFail(copy, message);
        }
    }

    private static void expectAuditToFail(TestShard copy, String message) {
        assertThatExceptionOfType(AuditException.class)
                .isThrownBy(() -> copy.repack(0, 1))
                .withMessageContaining(message);
    }
}
