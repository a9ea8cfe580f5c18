package hushcount.server.control.orders;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.reports.Heartbeat;
import hushcount.server.control.state.ControllerState;
import hushcount.server.identity.NodeAddress;
import hushcount.server.peer.PeerMethod;
import hushcount.server.store.MemoryNetwork;
import hushcount.server.view.ClusterView;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Level;
import hushcount.server.view.Roster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two copies of a shard report trouble, and their nodes run. */
class FencingTest {
    private final PaperCluster cluster = new PaperCluster(7, 0);
    private final LedgerShard shard = cluster.state.topology().ledgers().getFirst();
    private final List<String> members = shard.placement().members();
    private final AdminRequest declareLost = new AdminRequest.DeclareLost(shard.id(), members.get(2));
    private final MemoryNetwork network = new MemoryNetwork();
    private final Map<String, Long> fenced = new ConcurrentHashMap<>();
    private final Set<String> outOfReach = ConcurrentHashMap.newKeySet();

    private long nowNanos;
    private final LeaseBook leases = new LeaseBook(new Clock() {
        @Override
        public long nanoTime() {
            return nowNanos;
        }

        @Override
        public long currentTimeMillis() {
            return 0;
        }
    });

    FencingTest() {
        cluster.state
                .topology()
                .roster()
                .nodes()
                .forEach(node -> network.join(node.id()).register(PeerMethod.FENCE, request -> {
                    if (outOfReach.contains(node.id())) {
                        return CompletableFuture.failedFuture(new IOException("timed out"));
                    }
                    fenced.put(node.id(), Json.read(request, Long.class));
                    return CompletableFuture.completedFuture(Protocol.NOTHING);
                }));
        cluster.disproven.addAll(members.subList(0, 2));
        cluster.waitOutARestart();
    }

    @Test
    void theShardsNodesAndNoOthersAreFencedAtTheVersionOfTheDecision() {
        assertThat(rule(new AdminRequest.Drain(members.getFirst())).outcome().status())
                .isEqualTo(200);
        assertThat(fenced).isEmpty();

        assertThat(rule(declareLost).outcome().status()).isEqualTo(200);
        assertThat(fenced).containsOnlyKeys(members);
        assertThat(fenced.values()).containsOnly(cluster.state.version());
    }

    @Test
    void aNodeThatReportsButCannotBeFencedHoldsTheOrderUp() {
        outOfReach.add(members.getFirst());
        Ruling ruling = rule(declareLost);
        assertThat(ruling.outcome().status()).isEqualTo(503);
        assertThat(ruling.next()).isSameAs(cluster.state);

        cluster.down.add(members.getFirst());
        cluster.waitUntilGone();
        assertThat(rule(declareLost).outcome().status()).isEqualTo(200);
    }

    @Test
    void aSilentNodeThatHasRenewedItsLeaseHoldsTheOrderUpAndCannotRenewItWithTheOldView() {
        String silent = members.getFirst();
        outOfReach.add(silent);
        cluster.down.add(silent);
        cluster.waitUntilGone();
        long version = cluster.state.version();
        assertThat(leases.renew(silent)).isLessThanOrEqualTo(version);
        nowNanos += ClusterView.LEASE.toNanos();
        assertThat(rule(declareLost).outcome().status()).isEqualTo(503);

        nowNanos += ClusterView.LEASE.toNanos();
        assertThat(rule(declareLost).outcome().status()).isEqualTo(200);
        assertThat(Fencing.lift(cluster.state, leases)).isEmpty();
        assertThat(leases.renew(silent)).as("before the order's commit").isEqualTo(version + 1);

        ControllerState lifted = Fencing.lift(cluster.state, leases).orElseThrow();
        assertThat(lifted.version()).isGreaterThan(version);
        assertThat(Fencing.lift(lifted, leases)).isEmpty();
    }

    @Test
    void inCellsASilentNodeIsSuspendedForALeaseFirstAndUntilItReports() {
        Roster roster = cluster.state.topology().roster();
        List<String> all = roster.nodes().stream().map(NodeAddress::id).toList();
        String silent = members.getFirst();
        cluster.down.add(silent);
        cluster.waitUntilGone();
        cluster.state = cluster.state.withNext(roster.withCells(List.of(all.subList(0, 3), all.subList(3, 7))));

        Ruling first = rule(declareLost);
        assertThat(first.outcome().status()).isEqualTo(503);
        cluster.state = first.next();
        assertThat(cluster.state.topology().roster().suspended()).containsOnlyKeys(silent);
        for (int status : List.of(503, 503, 200)) {
            assertThat(rule(declareLost).outcome().status()).isEqualTo(status);
            nowNanos += ClusterView.LEASE.toNanos();
        }

        assertThat(Fencing.reinstate(cluster.state, cluster.nodeReports)).isEmpty();
        cluster.down.clear();
        cluster.waitOutARestart();
        Roster reinstated = Fencing.reinstate(cluster.state, cluster.nodeReports)
                .orElseThrow()
                .topology()
                .roster();
        assertThat(reinstated.suspended()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void theFenceStandsBeforeAnUpgradeIsFinalized(int level) {
        cluster.state = cluster.state.withNext(cluster.state.topology().roster().with(Level.at(level)));
        assertThat(rule(declareLost).outcome().status()).isEqualTo(200);
        assertThat(fenced).containsOnlyKeys(members);
    }

    @Test
    void aFenceWithoutAnOrderIsLiftedByOneNewVersion() {
        Heartbeat waiting = new Heartbeat(
                cluster.nodeReports.report(members.getFirst()).orElseThrow(), 0, cluster.state.version(), 0, 0, true);
        ControllerState lifted = Fencing.lift(cluster.state, waiting).orElseThrow();
        assertThat(lifted.version()).isGreaterThan(cluster.state.version());
        assertThat(Fencing.lift(lifted, waiting)).isEmpty();
    }

    private Ruling rule(AdminRequest order) {
        Administration admin =
                new Administration(cluster.state, cluster.nodeReports, 0, true, (_, _) -> Optional.empty());
        return new Fencing(network.join("leader"), cluster.state, cluster.nodeReports, leases)
                .guard(() -> Ruling.of(admin, _ -> admin.decide(order)));
    }
}
