package hushcount.server.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.identity.NodeAddress;
import hushcount.server.settings.Settings;
import hushcount.server.view.Cells;
import hushcount.server.view.Placement;
import hushcount.server.view.Roster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellPlannerTest {
    @ParameterizedTest
    @CsvSource({"24, false", "64, false", "192, false", "256, true"})
    void onlyAClusterBeyondWhatDirectLinksHaveCarriedFormsCellsUnasked(int nodes, boolean relayed) {
        assertThat(cells(new PaperCluster(nodes, 3)).relayed()).isEqualTo(relayed);
    }

    @ParameterizedTest
    @CsvSource({"100, 0, 9", "192, 3, 15", "200, 2, 15", "250, 5, 15", "1000, 3,"})
    void aLargeClusterBeginsWithEachShardInOneCellAndNeedsNoMoves(int nodes, int zones, Integer cellSize) {
        Settings settings = cellSize == null ? Settings.DEFAULT : Settings.DEFAULT.withCellSize(cellSize);
        PaperCluster cluster = new PaperCluster(nodes, zones, settings);
        Cells cells = cells(cluster);
        List<Set<String>> first = members(cluster);
        cluster.settle();
        assertThat(members(cluster)).isEqualTo(first);
        assertThat(cells(cluster).roster()).isEqualTo(cells.roster());
        assertThat(cells.roster().cells().stream().flatMap(List::stream))
                .containsExactlyInAnyOrderElementsOf(
                        cells.roster().nodes().stream().map(NodeAddress::id).toList());
        assertThat(cluster.placements()).noneMatch(cells::straddles);
        assertThat(mostPeers(cells)).isLessThan((int) (2.3 * Math.sqrt(nodes)));
    }

    @Test
    void threeNodesGrowIntoCellsThatEachHoldWholeShardsAcrossZones() {
        PaperCluster cluster = new PaperCluster(3, 3, Settings.DEFAULT.withCellSize(12));
        IntStream.range(3, 150).forEach(i -> cluster.order(new AdminRequest.AddNode(PaperCluster.node(i, 3))));
        cluster.settle();
        Cells cells = cells(cluster);
        assertThat(cells.count()).isBetween(7, 16);
        assertThat(cluster.placements())
                .noneMatch(cells::straddles)
                .allSatisfy(placement -> assertThat(placement.members())
                        .map(node -> cells.roster().node(node).orElseThrow().zone())
                        .containsExactlyInAnyOrder("z0", "z1", "z2"));
        assertThat(cells.roster().nodes())
                .allMatch(node -> cluster.placements().stream().anyMatch(placement -> placement.heldBy(node.id())));
    }

    @Test
    void aNodeThatLeavesIsRepairedInItsCellAndMovesOnlyOneOtherNode() {
        PaperCluster cluster = new PaperCluster(144, 3, Settings.DEFAULT.withCellSize(12));
        cluster.settle();
        Cells before = cells(cluster);
        List<String> cell = before.members(4);
        cluster.order(new AdminRequest.Drain(cell.get(2)));
        cluster.settle();
        Cells after = cells(cluster);
        assertThat(after.members(4).subList(3, cell.size() - 1)).isEqualTo(cell.subList(3, cell.size() - 1));
        assertThat(after.members(4).subList(0, 3)).containsExactly(cell.get(0), cell.get(1), cell.getLast());
        assertThat(IntStream.range(0, before.count())
                        .filter(i -> !before.members(i).equals(after.members(i))))
                .containsExactly(4);
        assertThat(cluster.placements()).noneMatch(after::straddles);
    }

    @Test
    void aRestartMovesNothing() {
        PaperCluster cluster = new PaperCluster(144, 3, Settings.DEFAULT.withCellSize(12));
        cluster.settle();
        cluster.down.add("n77");
        List<Placement> before = cluster.placements();
        for (int second = 0; second < 40; second++) {
            cluster.plan();
            assertThat(cluster.placements()).isEqualTo(before);
        }
    }

    @Test
    void aCellThatCannotRepairItsShardsHandsThemToAnother() {
        PaperCluster cluster = new PaperCluster(9, 3, Settings.DEFAULT.withCellSize(3));
        cluster.settle();
        Cells cells = cells(cluster);
        assertThat(cells.count()).isEqualTo(3);
        cluster.down.add(cells.members(2).getFirst());
        cluster.waitUntilGone();
        cluster.settle();
        assertThat(cluster.placements())
                .noneMatch(cells::straddles)
                .noneMatch(placement -> cells.cellOf(placement) == 2);
        cluster.down.clear();
        cluster.settle();
        assertThat(cluster.placements())
                .noneMatch(cells::straddles)
                .anyMatch(placement -> cells.cellOf(placement) == 2);
    }

    @Test
    void theOperatorsSizeTakesEffectAtOnceAndMovesNoLedger() {
        PaperCluster cluster = new PaperCluster(12, 3);
        cluster.settle();
        List<Set<String>> before = members(cluster);
        cluster.order(new AdminRequest.ApplyConfig(Settings.DEFAULT.withCellSize(3)));
        cluster.settle();
        assertThat(cells(cluster).count()).isEqualTo(4);
        assertThat(members(cluster)).isEqualTo(before);
        cluster.order(new AdminRequest.ApplyConfig(Settings.DEFAULT));
        cluster.settle();
        assertThat(cells(cluster).relayed()).isFalse();
    }

    @Test
    void aDeadRelaysWorkIsSpreadOverItsZone() {
        Cells cells = cells(new PaperCluster(225, 3, Settings.DEFAULT.withCellSize(15)));
        Roster roster = cells.roster();
        List<String> seconds = IntStream.range(1, cells.count())
                .mapToObj(cell -> cells.relays(cells.members(cell).get(4), 0).get(1))
                .toList();
        assertThat(Set.copyOf(seconds))
                .hasSizeGreaterThan(3)
                .map(node -> roster.node(node).orElseThrow().zone())
                .containsOnly(roster.node(cells.members(0).get(4)).orElseThrow().zone());
    }

    private static Cells cells(PaperCluster cluster) {
        return Cells.of(cluster.state.topology().roster());
    }

    private static List<Set<String>> members(PaperCluster cluster) {
        return cluster.placements().stream()
                .map(Placement::members)
                .map(Set::copyOf)
                .toList();
    }

    private static int mostPeers(Cells cells) {
        Map<String, Set<String>> peers = new HashMap<>();
        for (NodeAddress node : cells.roster().withoutSpared(cells.roster().nodes())) {
            peers.computeIfAbsent(node.id(), _ -> new HashSet<>()).addAll(cells.members(cells.cellOf(node.id())));
            for (int cell = 0; cell < cells.count(); cell++) {
                String relay = cells.relays(node.id(), cell).getFirst();
                peers.computeIfAbsent(node.id(), _ -> new HashSet<>()).add(relay);
                peers.computeIfAbsent(relay, _ -> new HashSet<>()).add(node.id());
            }
        }
        return peers.values().stream().mapToInt(Set::size).max().orElseThrow();
    }
}
