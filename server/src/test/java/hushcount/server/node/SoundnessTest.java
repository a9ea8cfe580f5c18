package hushcount.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Json;
import hushcount.server.admin.NodeReport;
import hushcount.server.control.PaperCluster;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.View;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

class SoundnessTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 9})
    void aNodeThatCannotCallOutIsTheOnlyUnreadyOne(int size) {
        assertThat(unready(new PaperCluster(size, 0), (from, _) -> from.equals("n3")))
                .containsExactly("n3");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 9})
    void aNodeThatCannotBeCalledIsTheOnlyUnreadyOne(int size) {
        assertThat(unready(new PaperCluster(size, 0), (_, to) -> to.equals("n3")))
                .containsExactly("n3");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 9})
    void aNodeThatIsCutOffIsTheOnlyUnreadyOne(int size) {
        String last = "n" + size;
        assertThat(unready(new PaperCluster(size, 0), apart(last))).containsExactly(last);
    }

    @Test
    void theSideWithoutTheControllerIsUnready() {
        assertThat(unready(new PaperCluster(5, 0), apart("n4", "n5"))).containsExactly("n4", "n5");
    }

    @Test
    void oneBrokenDirectionIsDeclaredByItsCaller() {
        assertThat(unready(new PaperCluster(3, 0), (from, to) -> from.equals("n1") && to.equals("n2")))
                .containsExactly("n1");
    }

    @Test
    void nodesThatEachHaveABrokenLinkStayReady() {
        Set<Set<String>> links = Set.of(Set.of("n1", "n2"), Set.of("n3", "n4"));
        assertThat(unready(new PaperCluster(4, 0), (from, to) -> links.contains(Set.of(from, to))))
                .isEmpty();
    }

    @Test
    void fullNodesStayReadyBesideOneThatCannotCallOut() {
        PaperCluster cluster = new PaperCluster(3, 0);
        cluster.fullDisks.addAll(List.of("n1", "n2"));
        assertThat(unready(cluster, (from, _) -> from.equals("n3"))).containsExactly("n3");
    }

    @Test
    void someNodeStaysReadyInARingOfOneWayCuts() {
        Map<String, String> ring = Map.of("n1", "n2", "n2", "n3", "n3", "n1");
        assertThat(unready(new PaperCluster(3, 0), (from, to) -> to.equals(ring.get(from))))
                .as("the unready nodes of a ring")
                .containsExactly("n2", "n3");
    }

    @Test
    void noCutsMakeAllOfThreeNodesUnreadyWhileEachCanCallAnother() {
        List<String> nodes = List.of("n1", "n2", "n3");
        // A digit for each node names the one that it cannot call, or itself for none.
        for (int cuts = 0; cuts < 27; cuts++) {
            String digits = Integer.toString(27 + cuts, 3).substring(1);
            assertThat(unready(
                            new PaperCluster(3, 0),
                            (from, to) -> digits.charAt(nodes.indexOf(from)) - '0' == nodes.indexOf(to)))
                    .as(digits)
                    .hasSizeLessThan(3);
        }
    }

    private static BiPredicate<String, String> apart(String... nodes) {
        Set<String> side = Set.of(nodes);
        return (from, to) -> side.contains(from) != side.contains(to);
    }

    private static List<String> unready(PaperCluster cluster, BiPredicate<String, String> dropsCalls) {
        cluster.report((_, _) -> List.of());
        View view = cluster.state.view();
        return view.topology().roster().nodes().stream()
                .map(NodeAddress::id)
                .filter(node -> {
                    Map<String, Soundness.Opinion> answers = view.topology()
                            .peersOf(node)
                            .filter(peer -> !dropsCalls.test(node, peer))
                            .collect(Collectors.toMap(
                                    peer -> peer,
                                    peer -> Soundness.opinionOf(reportOf(peer, cluster, dropsCalls), view, node)));
                    return !Soundness.toDeclare(reportOf(node, cluster, dropsCalls), view, answers)
                            .isEmpty();
                })
                .toList();
    }

    private static NodeReport reportOf(String node, PaperCluster cluster, BiPredicate<String, String> dropsCalls) {
        List<String> silent = cluster.state
                .topology()
                .peersOf(node)
                .filter(peer -> dropsCalls.test(node, peer))
                .toList();
        ObjectNode report =
                Json.MAPPER.valueToTree(cluster.nodeReports.report(node).orElseThrow());
        report.set("unanswered", Json.MAPPER.valueToTree(new NodeReport.Unanswered(false, silent)));
        return Json.MAPPER.treeToValue(report, NodeReport.class);
    }
}
