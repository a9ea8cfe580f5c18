package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Minutes;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.state.ControllerState;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.Role;
import hushcount.server.view.Progress;
import hushcount.server.view.Roster;
import hushcount.wire.Greeting;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OtherNodesTest {
    private static final List<NodeAddress> NODES = IntStream.range(0, 100)
            .mapToObj(n -> new NodeAddress("n" + n, "host" + n, 7700, ""))
            .toList();

    @Test
    void aCallerWhoDialledANodeIsToldOfAFewOthers() {
        assertThat(OtherNodes.toName(NODES, "HOST3:7700", Role.ANALYST)
                        .orElseThrow()
                        .split(","))
                .hasSize(8)
                .doesNotHaveDuplicates()
                .allMatch(address -> address.matches("host\\d+:7700"));
    }

    @Test
    void nodesOnLoopbackAreNotNamedThroughAForwardedPort() {
        List<NodeAddress> local = List.of(new NodeAddress("n1", "127.0.0.1", 7700, ""));

        assertThat(OtherNodes.toName(local, "127.0.0.1:9000", Role.INGEST)).isEmpty();
        assertThat(OtherNodes.toName(local, "localhost:7700", Role.INGEST)).contains("127.0.0.1:7700");
    }

    @Test
    void theLiveNodesRefuseAProducerThatARehearsalHasNamedThemTo() {
        ControllerState made = new PaperCluster(3, 0).state;
        Roster first = made.topology().roster();
        List<NodeAddress> nodes = first.nodes().stream()
                .map(node -> new NodeAddress(node.id(), "host-" + node.id(), 7700, ""))
                .toList();
        ControllerState live =
                made.withNext(new Roster(first.version(), nodes, first.controller()).with(first.level()));
        ControllerState halted = live.with(live.progress().with(Progress.Hold.COPIED));
        ControllerState trial = Calendar.abandon(halted, Minutes.day(PaperCluster.FIRST_MINUTE), nodes);

        assertThat(OtherNodes.headersFor(halted.view(), "proxy:443", null, Role.INGEST))
                .isEmpty();
        assertThatThrownBy(() -> OtherNodes.headersFor(live.view(), "host-n1:7700", runOf(trial), Role.INGEST))
                .hasMessageContaining("Another run");
        assertThat(OtherNodes.headersFor(live.view(), "host-n1:7700", runOf(live), Role.INGEST))
                .containsOnlyKeys(OtherNodes.NODES);

        assertThat(OtherNodes.runOfRoute(halted.view(), "proxy:443")).contains(Greeting.HALTED);
        assertThat(OtherNodes.runOfRoute(trial.view(), "proxy:443")).contains(runOf(trial));
        assertThat(OtherNodes.runOfRoute(trial.view(), "host-n1:7700")).isEmpty();
    }

    private static String runOf(ControllerState state) {
        return OtherNodes.headersFor(state.view(), "proxy:443", null, Role.INGEST)
                .get(OtherNodes.RUN);
    }

    @Test
    void behindAProxyOnlyProducersAre() {
        assertThat(OtherNodes.toName(NODES, "proxy:443", Role.ANALYST)).isEmpty();
        assertThat(OtherNodes.toName(NODES, "proxy:443", Role.INGEST)).isPresent();
    }
}
