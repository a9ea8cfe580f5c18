package hushcount.server.ledger;

import static hushcount.server.ledger.BareLedgers.until;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.server.store.MemoryNetwork;
import hushcount.server.view.Placement;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerCapacityTest {
    private static final int SHARD = 1;

    private final MemoryNetwork network = new MemoryNetwork();
    private final PeerCapacity leader = node("leader", true, true);

    @Test
    void aFullFollowerStopsOnlyTheShardsThatItStillDecides() {
        node("roomy", true, true);
        node("crowded", true, false);
        until(() -> !leader.onOtherNodes(SHARD, on("roomy", "crowded")));
        assertThat(leader.onOtherNodes(SHARD + 1, on("roomy", "crowded"))).isTrue();
    }

    @Test
    void aFullDiskStopsTheShardUnlessAMajorityHasRoom() {
        node("roomy", true, true);
        node("full", false, true);
        until(() -> !leader.onOtherNodes(SHARD, on("full", "silent")));
        until(() -> leader.onOtherNodes(SHARD, on("full", "roomy")));
        assertThat(leader.onOtherNodes(SHARD, on("silent", "roomy"))).isTrue();
    }

    @Test
    void aBacklogStopsTheShardUnlessAMajorityKeepsUp() {
        node("prompt", true, true);
        nodeThatIsBehind("slow");
        nodeThatIsBehind("slower");
        until(() -> !leader.onOtherNodes(SHARD, on("slow", "slower")));
        until(() -> leader.onOtherNodes(SHARD, on("slow", "prompt")));
        assertThat(leader.onOtherNodes(SHARD + 1, on("slow", "slower"))).isTrue();
    }

    private PeerCapacity node(String id, boolean disk, boolean memory) {
        return new PeerCapacity(
                Environment.SYSTEM, network.join(id), () -> disk, () -> memory ? List.of() : List.of(SHARD), List::of);
    }

    private PeerCapacity nodeThatIsBehind(String id) {
        return new PeerCapacity(Environment.SYSTEM, network.join(id), () -> true, List::of, () -> List.of(SHARD));
    }

    private static Placement on(String first, String second) {
        return Placement.on(List.of("leader", first, second));
    }
}
