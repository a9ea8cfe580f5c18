package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.GENESIS;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.server.admin.FailedAudit;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.protocol.JudgedEntry;
import hushcount.server.ledger.state.Entry;
import hushcount.server.raft.Replica;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A day's only event is logged once, or twice by a faulty leader. The clock then ends the day, long before any checkpoint. */
class AuditBeforeErasureTest {
    private final List<FailedAudit> failures = new CopyOnWriteArrayList<>();
    private volatile boolean erased;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theDayIsAuditedAndThenErasedWhateverIsFound(int timesLogged, @TempDir Path directory) throws IOException {
        try (var threads = new JudgingThreads(Environment.SYSTEM);
                var machine = new LedgerMachine(new LedgerMachine.Setting(
                        Environment.SYSTEM,
                        GENESIS,
                        Fixtures.origin(NOON, 0),
                        1,
                        directory,
                        surroundings(),
                        threads,
                        LedgerLimits.DEFAULT))) {
            machine.reset();
            long now = Minutes.startMillis(NOON);
            var rules = List.of(Fixtures.rules(DAY, new Caps(100, 1, 0)));
            machine.logOn(replicaThatLogs(timesLogged, machine))
                    .add(new Entry(
                            rules, now, 0, List.of(Fixtures.batch(new Event(1, 1, now, "x"))), OptionalLong.of(1)))
                    .join();

            machine.keepFrom(DAY + 1);
            assertThat(machine.firstDayToSpare()).isEqualTo(DAY);
            while (machine.tendFiles()) {}

            assertThat(failures).hasSize(timesLogged - 1);
            assertThat(machine.firstDayToSpare()).isEqualTo(DAY + 1);
            assertThat(erased).isTrue();
        }
    }

    private LedgerMachine.Surroundings surroundings() {
        return standIn(LedgerMachine.Surroundings.class, (_, method, arguments) -> {
            switch (method.getName()) {
                case "auditFailed" -> failures.add((FailedAudit) arguments[0]);
                case "listenersDropped" -> erased = true;
                case "allowanceAhead" -> {
                    return Long.MAX_VALUE;
                }
                case "isBusyWithLeads" -> {
                    return false;
                }
                default -> {}
            }
            return null;
        });
    }

    /** Only proposals reach it, and each is applied at once. */
    private static Replica replicaThatLogs(int times, LedgerMachine machine) {
        return standIn(
                Replica.class,
                (_, _, arguments) -> CompletableFuture.completedFuture(
                        machine.apply(0, withEventsRepeated(times, (byte[]) arguments[0]))));
    }

    static byte[] withEventsRepeated(int times, byte[] proposed) {
        JudgedEntry entry = JudgedEntry.decode(proposed);
        List<JudgedEntry.DayPart> days = entry.days().stream()
                .flatMap(part -> Collections.nCopies(times, part).stream())
                .toList();
        return new JudgedEntry(entry.position(), entry.advance(), entry.stamps(), days).encode();
    }

    static <T> T standIn(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
