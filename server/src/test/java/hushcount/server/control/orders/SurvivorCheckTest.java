package hushcount.server.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.peer.PeerMethod;
import hushcount.server.raft.LogEnd;
import hushcount.server.store.MemoryNetwork;
import hushcount.server.view.LedgerShard;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** The first member of a shard is dead, and the operator chooses between the others. */
class SurvivorCheckTest {
    private final PaperCluster cluster = new PaperCluster(7, 0);
    private final List<String> members = shard().placement().members();
    private final String dead = members.get(0);
    private final String fuller = members.get(1);
    private final String shorter = members.get(2);
    private final Map<String, LogEnd> ends =
            new ConcurrentHashMap<>(Map.of(fuller, new LogEnd(3, 90), shorter, new LogEnd(3, 50)));
    private final Set<String> mute = new HashSet<>();
    private final MemoryNetwork network = new MemoryNetwork();
    private final SurvivorCheck check =
            new SurvivorCheck(Environment.SYSTEM, network.join("leader"), null, null, null, null);

    SurvivorCheckTest() {
        cluster.state
                .topology()
                .roster()
                .nodes()
                .forEach(node -> network.join(node.id()).register(PeerMethod.TESTIFY, _ -> testify(node.id())));
        cluster.down.add(dead);
        cluster.waitUntilGone();
    }

    @Test
    void onlyTheFullestCopyPasses() {
        assertOnlyTheFullerPasses();
    }

    @Test
    void aDeposedLeadersLongerLogIsNotTheFullest() {
        ends.put(shorter, new LogEnd(2, 120));
        assertOnlyTheFullerPasses();
    }

    @Test
    void aHolderThatMissesTheQuestionIsWaitedForUntilItHasLongBeenSilent() {
        mute.add(fuller);
        assertThatThrownBy(() -> examine(shorter)).hasMessageContaining(fuller + " did not answer");

        cluster.down.add(fuller);
        for (int second = 0; second < 10; second++) {
            cluster.report((_, _) -> List.of());
        }
        assertThat(cluster.nodeReports.up(fuller)).isFalse();
        assertThatThrownBy(() -> examine(shorter)).hasMessageContaining(fuller + " did not answer");

        cluster.waitUntilGone();
        assertThat(examine(shorter)).isEmpty();
    }

    @Test
    void afterASurvivorHasFailedTheCopiesThatWereStoppedAreCompared() {
        cluster.down.addAll(List.of(fuller, shorter));
        cluster.down.remove(dead);
        cluster.waitUntilGone();
        cluster.order(new AdminRequest.DeclareLost(shard().id(), dead));
        ends.put(dead, new LogEnd(1000, 20));
        cluster.disproven.add(dead);
        cluster.down.clear();
        cluster.report((_, _) -> List.of());
        assertOnlyTheFullerPasses();

        ends.keySet().retainAll(Set.of(dead));
        assertThatThrownBy(() -> examine(shorter)).hasMessageContaining("lacks part");
    }

    @Test
    void aSurvivorMustBeUpWithACopy() {
        String outsider = cluster.state.topology().roster().nodes().stream()
                .map(node -> node.id())
                .filter(node -> !members.contains(node))
                .findFirst()
                .orElseThrow();
        cluster.down.add(shorter);
        cluster.waitUntilGone();
        assertIsRefused(outsider);
        assertIsRefused(dead);

        cluster.order(new AdminRequest.DeclareLost(shard().id(), fuller));
        assertIsRefused(dead);
    }

    private void assertIsRefused(String survivor) {
        assertThatThrownBy(() -> cluster.order(new AdminRequest.DeclareLost(shard().id(), survivor)))
                .hasMessageContaining(survivor + " is not up with a copy");
    }

    private void assertOnlyTheFullerPasses() {
        assertThatThrownBy(() -> examine(shorter)).hasMessageContaining(fuller + " holds more");
        assertThat(examine(fuller)).isEmpty();
    }

    private Optional<LedgerShard.Place> examine(String survivor) {
        return check.examine(cluster.state, cluster.nodeReports, shard(), survivor);
    }

    private LedgerShard shard() {
        return cluster.state.topology().ledgers().getFirst();
    }

    private CompletableFuture<byte[]> testify(String node) {
        return mute.contains(node)
                ? CompletableFuture.failedFuture(new IOException("timed out"))
                : CompletableFuture.completedFuture(Json.write(
                        new SurvivorCheck.CopyReport(node, ends.getOrDefault(node, LogEnd.EMPTY), false, List.of())));
    }
}
