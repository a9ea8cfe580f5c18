package hushcount.server.ledger;

import static hushcount.server.ledger.BareLedgers.until;
import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.fixtures.Eventually;
import hushcount.formats.Minutes;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.raft.host.NumberList;
import hushcount.server.store.DayKeys;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node hears no other, and both of its clocks leap past the day's end. It cannot tell a pause from a jump. */
class CutOffLeapTest {
    private static final List<String> NODES = List.of("a", "b", "c");
    private static final Event COUNTED = event(1);

    @TempDir
    Path root;

    private final AtomicLong aheadNanos = new AtomicLong();
    private volatile String alone = "";
    private volatile boolean isBack;
    private BareLedgers ledgers;

    @BeforeEach
    void countEnoughForFiles() throws IOException {
        ledgers = new BareLedgers(root, List.of(), LedgerLimits.TINY);
        ledgers.place(new LedgerShard(1, HashRange.ALL, Placement.on(NODES), 0, 0, null));
        ledgers.finalizeUpgrade();
        for (String node : NODES) {
            ledgers.start(
                    node,
                    ledgers,
                    machineOf(node),
                    group -> node.equals(alone) && !isBack ? hearNoOtherClock() : ledgers.clock.agreedMillis(group));
        }
        ledgers.send(1, IntStream.range(1, 100).mapToObj(CutOffLeapTest::event).toArray(Event[]::new));
        until(() -> NODES.stream().allMatch(node -> hasKeyIn(node, "ledger")));
    }

    @AfterEach
    void stop() throws IOException {
        ledgers.close();
    }

    @Test
    void afterAPauseItErasesEverything() {
        String node = cutOffALeader(false);
        leap(node);

        until(() -> !hasKeyIn(node, "raft"));
    }

    @Test
    void afterAJumpAnEntryThatOnlyItHasCostsTheOthersNoDay() throws IOException {
        String node = cutOffALeader(true);
        leap(node);
        assertThat(Eventually.holdsWithin(Duration.ofSeconds(3), () -> !hasKeyIn(node, "raft")))
                .isFalse();

        // With one other copy, only the longer log can win.
        ledgers.stop(node.equals("c") ? "b" : "c");
        isBack = true;
        ledgers.network.heal();

        Verdict verdict = Eventually.obtain(
                "a final verdict",
                () -> Optional.of(ledgers.send(1, COUNTED).verdict(0)).filter(given -> given != Verdict.RETRY));
        assertThat(verdict).isEqualTo(Verdict.DUPLICATE);
    }

    /** It tries again if the lead changes meanwhile. */
    private String cutOffALeader(boolean withUncommittedEntry) {
        return Eventually.obtain("a former leader", () -> {
            ledgers.network.heal();
            String leader = ledgers.leaderOf(1);
            ledgers.network.cut((_, _) -> true);
            if (withUncommittedEntry) {
                var _ = ledgers.offerAsAsked(leader, 1, event(100));
            }
            // Opening a group again gives its running replica.
            Replica replica = ledgers.raftOf(leader).open(1, NODES, false, new NumberList());
            until(() -> replica.status().role() != ReplicaStatus.Role.LEADER);
            ReplicaStatus status = replica.status();
            return Optional.of(leader)
                    .filter(_ -> withUncommittedEntry == (status.lastIndex() > status.appliedIndex()));
        });
    }

    /** Returns once the node has erased its listeners' files. */
    private void leap(String node) {
        aheadNanos.set(Duration.ofHours(14).toNanos());
        alone = node;
        until(() -> !hasKeyIn(node, "ledger"));
    }

    /** Each question takes some of the node's time, so that its minute of waiting soon passes. */
    private OptionalLong hearNoOtherClock() {
        aheadNanos.addAndGet(Duration.ofMillis(500).toNanos());
        return OptionalLong.empty();
    }

    private boolean hasKeyIn(String node, String folder) {
        try {
            return DayKeys.liveKeysIn(ledgers.directoryOf(node).resolve(folder)).stream()
                    .anyMatch(key -> key.endsWith("day-" + DAY + "/key"));
        } catch (IOException changedMeanwhile) {
            return hasKeyIn(node, folder);
        }
    }

    private Environment machineOf(String node) {
        LongSupplier ahead = () -> node.equals(alone) ? aheadNanos.get() : 0;
        return (Environment) Proxy.newProxyInstance(
                Environment.class.getClassLoader(),
                new Class<?>[] {Environment.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "nanoTime" -> System.nanoTime() + ahead.getAsLong();
                    case "currentTimeMillis" -> Minutes.startMillis(NOON) + ahead.getAsLong() / 1_000_000;
                    default -> method.invoke(Environment.SYSTEM, arguments);
                });
    }

    private static Event event(int number) {
        return new Event(number, number, Minutes.startMillis(NOON), "x");
    }
}
