package hushcount.server.ledger.protocol;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An opening that nobody awaits holds all later entries in the heap, and a busy node may give it no time. */
class SpareOpeningTest implements Request.Reply {
    private static final long T0 = Minutes.startMillis(NOON);

    private final Deque<byte[]> proposed = new ArrayDeque<>();
    private int events;
    private boolean hasVerdict;

    @Test
    void aFollowerOpensOneSlotAtATimeAndGivesUpAnOpeningThatFallsFarBehind(@TempDir Path directory) throws IOException {
        try (var leader = copyIn(directory.resolve("leader"));
                var follower = copyIn(directory.resolve("follower"))) {
            follower.allowance = 0;
            while (events < 300) {
                countOne(leader, follower);
                follower.tendFiles();
            }

            follower.allowance = Long.MAX_VALUE / 4;
            countOne(leader, follower);
            assertThat(follower.reads).hasSize(1);
            assertThat(follower.judging.promisedBytes()).isPositive().isEqualTo(follower.judging.slotBytes());

            while (events < 500) {
                countOne(leader, follower);
                follower.tendFiles();
            }
            assertThat(follower.reads).as("with those that took its place").hasSizeGreaterThan(1);

            while (!follower.reads.isEmpty() || !follower.mailbox.isEmpty()) {
                (follower.mailbox.isEmpty() ? follower.reads.removeFirst() : follower.mailbox.removeFirst()).run();
            }
            assertThat(follower.judging.isWarm()).isTrue();
            assertThat(follower.judging.promisedBytes()).isZero();
        }
    }

    /** Its allowance follows what it needs. If that fell, the slot would not fit once it was open, and be opened again for ever. */
    @Test
    void aSlotThatWasLargerThanItsEstimateNeedsNoLessWhileItOpensAgain(@TempDir Path directory) throws IOException {
        try (var leader = copyIn(directory.resolve("leader"));
                var follower = copyIn(directory.resolve("follower"))) {
            follower.allowance = 0;
            while (events < 300) {
                countOne(leader, follower);
                follower.tendFiles();
            }
            long estimate = follower.judging.neededBytes();
            follower.allowance = Long.MAX_VALUE / 4;
            follower.judging.step();
            while (!follower.reads.isEmpty() || !follower.mailbox.isEmpty()) {
                (follower.mailbox.isEmpty() ? follower.reads.removeFirst() : follower.mailbox.removeFirst()).run();
            }
            follower.allowance = 0;
            follower.judging.step();
            long known = follower.judging.neededBytes();
            assertThat(known).isGreaterThan(estimate);

            follower.allowance = Long.MAX_VALUE / 4;
            follower.judging.step();
            assertThat(follower.reads).hasSize(1);
            while (!follower.reads.isEmpty() || !follower.mailbox.isEmpty()) {
                assertThat(follower.judging.neededBytes()).isGreaterThanOrEqualTo(known);
                (follower.mailbox.isEmpty() ? follower.reads.removeFirst() : follower.mailbox.removeFirst()).run();
            }
        }
    }

    /** Time passes here only as reads are let through. */
    @Test
    @KnownBug(
            ids = {"H20", "H2652"},
            shownBy = "slots that one event waits for")
    void aColdLeadersFirstVerdictDoesNotWaitForAllItsListeners(@TempDir Path directory) throws IOException {
        try (var leader = copyIn(directory.resolve("leader"));
                var heir = copyIn(directory.resolve("heir"))) {
            heir.allowance = 0;
            while (events < 300) {
                countOne(leader, heir);
                heir.tendFiles();
            }
            heir.allowance = Long.MAX_VALUE / 4;

            assertThat(countOne(heir, leader))
                    .as("slots that one event waits for")
                    .isLessThanOrEqualTo(2);
        }
    }

    private SimulatedCopy copyIn(Path directory) throws IOException {
        return new SimulatedCopy(
                directory, Fixtures.origin(NOON, 0), (_, _, entry) -> proposed.add(entry), new SplittableRandom(1));
    }

    /** The follower's reads get no turn. Returns the leader's reads before the verdict. */
    private int countOne(SimulatedCopy leader, SimulatedCopy follower) {
        var rules = List.of(Fixtures.rules(DAY, new Caps(100, 2, 0)));
        events++;
        int reads = 0;
        hasVerdict = false;
        var batches = List.of(Fixtures.batch(new Event(events, events, T0, "x")));
        leader.judging.submit(new Request(rules, T0, 0, batches, this));
        while (!proposed.isEmpty() || !leader.mailbox.isEmpty() || !leader.reads.isEmpty()) {
            if (proposed.isEmpty()) {
                reads += leader.mailbox.isEmpty() && !hasVerdict ? 1 : 0;
                (leader.mailbox.isEmpty() ? leader.reads.removeFirst() : leader.mailbox.removeFirst()).run();
            } else {
                assertThat(follower.apply(proposed.getFirst())).isPresent();
                assertThat(leader.apply(proposed.removeFirst())).isPresent();
            }
        }
        while (!follower.mailbox.isEmpty()) {
            follower.mailbox.removeFirst().run();
        }
        return reads;
    }

    @Override
    public void committed(List<Verdicts> verdicts, long judgedMillis) {
        assertThat(verdicts.getFirst().verdict(0)).isEqualTo(Verdict.COUNTED);
        hasVerdict = true;
    }

    @Override
    public void failed() {
        throw new AssertionError("no proposal was lost");
    }
}
