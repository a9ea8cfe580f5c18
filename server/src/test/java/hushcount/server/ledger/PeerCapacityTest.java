package hushcount.server.ledger;

import static hushcount.server.ledger.BareLedgers.until;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.server.ledger.Backlogs.Pressures;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.store.MemoryNetwork;
import hushcount.server.view.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
    void aBacklogSlowsTheShardUnlessAMajorityKeepsUp() {
        node("prompt", true, true);
        nodeThatIsBehind("slow", new Pressures(Map.of(SHARD, 1.5), 0));
        nodeThatIsBehind("slower", new Pressures(Map.of(SHARD, 3.0), 0));

        until(() -> leader.pressureOnMajority(SHARD, on("slower", "silent"), 0) == 3);
        until(() -> leader.pressureOnMajority(SHARD, on("slow", "slower"), 0) == 1.5);
        until(() -> leader.pressureOnMajority(SHARD, on("slow", "prompt"), 0) == 0);
        assertThat(leader.pressureOnMajority(SHARD + 1, on("slow", "slower"), 0))
                .isZero();
    }

    @Test
    void countersSlowAShardOnceThoseOfMostOfItsNodesAreBehind() {
        node("prompt", true, true);
        nodeThatIsBehind("slow", new Pressures(Map.of(), 1.5));

        until(() -> leader.pressureOnMajority(SHARD, on("slow", "prompt"), 2) == 1.5);
        assertThat(leader.pressureOnMajority(SHARD, on("slow", "prompt"), 0)).isZero();
    }

    @Test
    void theSmallestHeapDecidesHowManyRowsMayBeAhead() {
        node("alike", true, true);
        var _ = new PeerCapacity(
                Environment.SYSTEM, network.join("small"), () -> true, List::of, () -> Pressures.NONE, () -> 10);
        until(() -> leader.onOtherNodes(SHARD, on("alike", "small"))
                && leader.leastHeapAheadPerShare(on("alike", "small")) == 10);
        assertThat(leader.leastHeapAheadPerShare(on("alike", "silent"))).isEqualTo(1000);
    }

    @Test
    void release6IsAnsweredInItsOwnFormatAndUnderstood() {
        Peers old = network.join("old");
        byte[] answer = old.call(Peers.Lane.CONTROL, "leader", PeerMethod.ROOM, new byte[0], Duration.ofMinutes(1))
                .join();
        assertThat(answer).containsExactly(4, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0);

        answer[1] = 0;
        old.register(PeerMethod.ROOM, _ -> CompletableFuture.completedFuture(answer));
        until(() -> !leader.onOtherNodes(SHARD, on("old", "silent")));
        assertThat(leader.leastHeapAheadPerShare(on("old", "silent"))).isEqualTo(1000);
    }

    private PeerCapacity node(String id, boolean disk, boolean memory) {
        return new PeerCapacity(
                Environment.SYSTEM,
                network.join(id),
                () -> disk,
                () -> memory ? List.of() : List.of(SHARD),
                () -> Pressures.NONE,
                () -> 1000);
    }

    private PeerCapacity nodeThatIsBehind(String id, Pressures pressures) {
        return new PeerCapacity(
                Environment.SYSTEM, network.join(id), () -> true, List::of, () -> pressures, () -> 1000);
    }

    private static Placement on(String first, String second) {
        return Placement.on(List.of("leader", first, second));
    }
}
