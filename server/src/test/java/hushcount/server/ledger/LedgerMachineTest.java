package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.FIELDS;
import static hushcount.server.ledger.Fixtures.GENESIS;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Caps;
import hushcount.server.config.Minutes;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.raft.ReplicatedMachine.Remainder;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerMachineTest implements LedgerMachine.Surroundings {
    private static final long T0 = Minutes.startMillis(NOON);
    private static final int LISTENERS = 5000;
    private static final DayRules RULES = Fixtures.rules(DAY, new Caps(100, 2, 0));

    @TempDir
    Path root;

    @Test
    void entriesWaitForASnapshotThatTheyHaveLeftTooFarBehind() throws Exception {
        try (var machine = new LedgerMachine(GENESIS, Fixtures.origin(NOON, 0), 1, root.resolve("1"), this, 100_000)) {
            machine.reset();
            play(machine, 1);
            Path snapshot = Files.createDirectory(root.resolve("snapshot"));
            Remainder remainder = machine.snapshot(snapshot);
            play(machine, 2);

            var third = new FutureTask<>(() -> play(machine, 3));
            Thread applying = Thread.ofPlatform().start(third);
            BareLedgers.until(() -> third.isDone() || applying.getState() == Thread.State.WAITING);
            assertThat(third).isNotDone();
            remainder.write();
            assertThat(third.get()).isEqualTo(LISTENERS);

            machine.restore(snapshot);
            assertThat(play(machine, 1)).isZero();
            assertThat(play(machine, 2)).isEqualTo(LISTENERS);
        }
    }

    @Test
    void aParentFreesItsChildsHalfAndRemembersItsOwn() throws Exception {
        try (var machine = new LedgerMachine(GENESIS, Fixtures.origin(NOON, 0), 1, root.resolve("1"), this, 100_000)) {
            machine.reset();
            for (int id = 1; id <= 60; id++) {
                play(machine, id);
            }
            long whole = machine.listenerBytes();
            machine.apply(61, new Entry(List.of(), T0 + Minutes.MILLIS, 2, List.of()).encode());
            assertThat(machine.listenerBytes()).isLessThan(whole * 3 / 4);

            List<Event> staying = IntStream.range(0, LISTENERS)
                    .mapToObj(user -> new Event(user, 1, T0, "t1"))
                    .filter(event -> machine.standing().range().contains(event.listenerHash()))
                    .toList();
            Entry again = new Entry(List.of(), T0, 0, List.of(Fixtures.batch(FIELDS, staying)));
            assertThat(Entry.decodeAnswer(machine.apply(62, again.encode()))
                            .getFirst()
                            .count(Verdict.DUPLICATE))
                    .isEqualTo(staying.size())
                    .isPositive();
        }
    }

    /** Sends one event for each listener, and returns how many were counted. */
    private static int play(LedgerMachine machine, int id) throws IOException {
        List<Event> events = IntStream.range(0, LISTENERS)
                .mapToObj(user -> new Event(user, id, T0, "t" + id))
                .toList();
        Entry entry = new Entry(List.of(RULES), T0, 0, List.of(Fixtures.batch(FIELDS, events)));
        return Entry.decodeAnswer(machine.apply(id, entry.encode())).getFirst().count(Verdict.COUNTED);
    }

    @Override
    public void chunkAdded() {}

    @Override
    public void listenersDropped(int shard) {}

    @Override
    public void childBorn(int child, Path snapshot) {}
}
