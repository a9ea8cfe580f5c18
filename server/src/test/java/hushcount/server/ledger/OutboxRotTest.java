package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.GENESIS;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.state.Entry;
import hushcount.server.raft.Replica;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.Manifest;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutboxRotTest {
    private static final long T0 = Minutes.startMillis(NOON);

    @TempDir
    Path root;

    @ParameterizedTest(name = "restarted first: {0}")
    @ValueSource(booleans = {true, false})
    void rotInAnOutboxFileFailsTheNextSnapshotAndIsNeverVouchedFor(boolean restarted) throws IOException {
        try (var threads = new JudgingThreads(Environment.SYSTEM);
                var machine = machine(threads)) {
            machine.reset();
            machine.allow(1 << 20);
            var log = machine.logOn(committingAtOnce(machine));
            var rules = List.of(Fixtures.rules(DAY, new Caps(100, 2, 0)));
            log.add(new Entry(rules, T0, 0, List.of(Fixtures.batch(new Event(1, 1, T0, "x"))), OptionalLong.of(1)))
                    .join();
            log.add(new Entry(rules, T0 + Minutes.MILLIS, 0, List.of(), OptionalLong.of(1)))
                    .join();
            Path first = Files.createDirectory(root.resolve("first"));
            machine.snapshot(first).write();
            Manifest.seal(first);
            if (restarted) {
                machine.restore(first);
            }
            Path chunks = Directories.list(first).stream()
                    .filter(file -> file.toString().endsWith(".chunks"))
                    .findFirst()
                    .orElseThrow();
            byte[] rotten = Files.readAllBytes(chunks);
            rotten[rotten.length - 1] ^= 1;
            Files.write(chunks, rotten);

            Path second = Files.createDirectory(root.resolve("second"));
            assertThatThrownBy(machine.snapshot(second)::write).isInstanceOf(DamagedFileException.class);
            Manifest.seal(second);
            assertThatThrownBy(() -> Manifest.verify(second)).isInstanceOf(DamagedFileException.class);
        }
    }

    private EffectsMachine machine(JudgingThreads threads) {
        return new EffectsMachine(new EffectsMachine.Setting(
                Environment.SYSTEM,
                GENESIS,
                Fixtures.origin(NOON, 0),
                1,
                root.resolve("shard"),
                stub(EffectsMachine.Surroundings.class, (_, _, _) -> null),
                threads,
                LedgerLimits.TINY));
    }

    private static Replica committingAtOnce(EffectsMachine machine) {
        return stub(
                Replica.class,
                (_, _, arguments) -> CompletableFuture.completedFuture(machine.apply(0, (byte[]) arguments[0])));
    }

    private static <T> T stub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
