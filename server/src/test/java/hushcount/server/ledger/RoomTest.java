package hushcount.server.ledger;

import static hushcount.server.ledger.BareLedgers.until;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.server.cluster.Placement;
import hushcount.server.store.MemoryNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoomTest {
    private final MemoryNetwork network = new MemoryNetwork();
    private final Room leader = node("leader", true, true);

    @Test
    void oneFollowerOutOfMemoryStopsTheShard() {
        node("roomy", true, true);
        node("crowded", true, false);
        until(() -> !leader.onOtherNodes(on("roomy", "crowded")));
    }

    @Test
    void aFullDiskStopsTheShardUnlessAMajorityHasRoom() {
        node("roomy", true, true);
        node("full", false, true);
        until(() -> !leader.onOtherNodes(on("full", "silent")));
        until(() -> leader.onOtherNodes(on("full", "roomy")));
        assertThat(leader.onOtherNodes(on("silent", "roomy"))).isTrue();
    }

    private Room node(String id, boolean disk, boolean memory) {
        return new Room(Environment.SYSTEM, network.join(id), () -> disk, () -> memory);
    }

    private static Placement on(String first, String second) {
        return Placement.on(List.of("leader", first, second));
    }
}
