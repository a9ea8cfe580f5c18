package hushcount.server.ledger;

import static hushcount.server.ledger.BareLedgers.until;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.raft.RaftHost;
import hushcount.server.raft.Replica;
import hushcount.server.raft.host.RatisHost;
import hushcount.server.raft.host.TestGroup;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.store.Directories;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.StagedViews;
import hushcount.server.view.View;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test begins when a, which should lead, has restarted without a view and loaded its copy. */
class HeadStartTest {
    private static final Event EVENT = new Event(1, 1, Minutes.startMillis(NOON), "x");

    /** The machine that a's host was last given, by the method's name. */
    private final Map<String, LedgerMachine> given = new ConcurrentHashMap<>();

    private final LateViews late = new LateViews();
    private BareLedgers ledgers;
    private volatile Replica replicaOfA;

    private static final class LateViews extends StagedViews {
        void arrive(View first) {
            show(first);
        }
    }

    @BeforeEach
    void restartWithoutAView(@TempDir Path root) throws IOException {
        ledgers = new BareLedgers(
                Environment.SYSTEM,
                (directory, peers, copier) -> {
                    RaftHost host = new RatisHost(directory, peers, copier, new PrometheusRegistry());
                    return peers.self().equals("a") ? watched(host) : host;
                },
                root,
                List.of("a", "b", "c"));
        assertThat(ledgers.send(1, EVENT).verdict(0)).isIn(Verdict.COUNTED, Verdict.DUPLICATE);
        until(() -> Files.exists(root.resolve("a/ledger/leads")) && isReady());
        until(() -> {
            replicaOfA.snapshotSoon();
            return hasListenersInASnapshot(root.resolve("a/raft"));
        });
        ledgers.stop("a");
        given.clear();

        ledgers.start("a", late);
        until(() -> given.containsKey("loadAhead") && given.get("loadAhead").isLoaded());
    }

    @AfterEach
    void stop() throws IOException {
        ledgers.close();
    }

    @Test
    void theCopyAnswersNobodyUntilTheViewBearsItOut() {
        var stranger = new GroupLink(ledgers.network.join("d"), 1, TestGroup.TUNING);
        assertThat(stranger.standing("a", 0, Duration.ofMinutes(1)).join()).isEmpty();
        assertThat(ledgers.on("a").report()).isEmpty();

        late.arrive(ledgers.current());

        until(this::isReady);
        assertThat(given.get("open")).isSameAs(given.get("loadAhead"));
        assertThat(ledgers.send(1, EVENT).verdict(0)).isEqualTo(Verdict.DUPLICATE);
    }

    @Test
    void aCopyWhoseShardHasOtherMembersByNowBeginsAnew() {
        ledgers.place(new LedgerShard(1, HashRange.ALL, Placement.on(List.of("b", "a", "c")), 0, 0, null));

        late.arrive(ledgers.current());

        until(this::isReady);
        assertThat(given.get("open")).isNotSameAs(given.get("loadAhead"));
        assertThat(given.get("loadAhead").isLoaded()).isFalse();
    }

    @Test
    void aCopyWhoseListenersAreDueForErasureIsDroppedAtOnce() throws IOException {
        // This stands in for a's own head start, whose horizon only a wait until midnight would move.
        UpgradingMachine loaded = (UpgradingMachine) given.get("loadAhead");
        RaftHost idle = (RaftHost) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {RaftHost.class},
                (_, method, _) -> method.getName().equals("storedGroups") ? Set.of(1L) : null);
        var headStart = new HeadStart(
                Environment.SYSTEM, "a", idle, ledgers.directoryOf("a").resolve("ledger"));
        headStart.begin(1L << 30, (_, _) -> loaded);

        headStart.goOn(Minutes.day(NOON) + 1);

        assertThat(loaded.isLoaded()).isFalse();
    }

    private static boolean hasListenersInASnapshot(Path raft) {
        try {
            return Directories.filesUnder(raft).stream()
                    .anyMatch(file -> file.toString().endsWith(".run")
                            && Files.exists(file.getParent().resolveSibling(".label")));
        } catch (IOException | UncheckedIOException changedMeanwhile) {
            return false;
        }
    }

    private boolean isReady() {
        return ledgers.copy("a", 1).filter(copy -> copy.ready()).isPresent();
    }

    private RaftHost watched(RaftHost host) {
        return (RaftHost) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {RaftHost.class}, (_, method, arguments) -> {
                    if (arguments != null && arguments[arguments.length - 1] instanceof LedgerMachine machine) {
                        given.put(method.getName(), machine);
                    }
                    Object result = method.invoke(host, arguments);
                    if (result instanceof Replica opened) {
                        replicaOfA = opened;
                    }
                    return result;
                });
    }
}
