package hushcount.server.control.reports;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.control.PaperCluster;
import hushcount.server.store.MemoryShares;
import hushcount.server.view.Placement;
import hushcount.server.view.RowAllowance;
import hushcount.wire.ByteReader;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CounterRoomTest {
    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void rowsAreLimitedExactlyWhileSomeShardLacksAMajorityThatCountsAndHasRoom(int seed) {
        Random random = new Random(seed);
        int nodes = 3 + random.nextInt(6);
        PaperCluster cluster = new PaperCluster(nodes, 0);
        Set<String> full = new HashSet<>();
        for (int fault = random.nextInt(4); fault > 0; fault--) {
            String node = PaperCluster.node(1 + random.nextInt(nodes - 1), 0).id();
            (random.nextBoolean() ? full : cluster.down).add(node);
        }
        full.removeAll(cluster.down);
        full.forEach(node -> cluster.spareMemory.put(node, 0L));
        cluster.waitOutARestart();
        Set<String> unfit = new HashSet<>(full);
        unfit.addAll(cluster.down);

        RowAllowance allowance = allowance(cluster);
        if (!holdMostOfAShard(cluster, unfit)) {
            assertThat(allowance).isEqualTo(RowAllowance.UNLIMITED);
        } else if (full.isEmpty()) {
            long forKeys = new MemoryShares(PaperCluster.MEMORY_BYTES).countersBeforeRefusing();
            assertThat(allowance.bytes()).isBetween(1L, nodes * forKeys / 3);
        } else {
            assertThat(allowance.bytes()).isZero();
        }
    }

    @Test
    void rowsAreLimitedWhileTheCountersStayBehindAsForAWithheldRelease() {
        PaperCluster cluster = new PaperCluster(3, 0);
        cluster.waitOutARestart();
        assertThat(allowance(cluster)).isEqualTo(RowAllowance.UNLIMITED);

        cluster.furtherSealedMinutes = 2;
        cluster.waitOutARestart();
        assertThat(allowance(cluster).bytes())
                .isBetween(1L, new MemoryShares(PaperCluster.MEMORY_BYTES).countersBeforeRefusing());
    }

    @Test
    void aLeaderThatHasHeardNobodyLiftsNoLimitAndRelease6SetsNone() {
        RowAllowance stopped = new RowAllowance(0);
        assertThat(allowance(new PaperCluster(3, 0)).or(stopped)).isEqualTo(stopped);
        assertThat(RowAllowance.readFrom(new ByteReader(new byte[0])).or(stopped))
                .isEqualTo(RowAllowance.UNLIMITED);
    }

    private static boolean holdMostOfAShard(PaperCluster cluster, Set<String> nodes) {
        List<Placement> shards = cluster.state.topology().counters();
        return shards.stream()
                .anyMatch(shard ->
                        shard.members().stream().filter(nodes::contains).count() >= 2);
    }

    private static RowAllowance allowance(PaperCluster cluster) {
        return CounterRoom.allowance(cluster.state.topology(), cluster.nodeReports);
    }
}
