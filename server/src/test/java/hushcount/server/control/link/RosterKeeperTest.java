package hushcount.server.control.link;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.rpc.RpcHandler;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.orders.Protocol;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.peer.Peers;
import hushcount.server.settings.Settings;
import hushcount.server.view.Placement;
import hushcount.server.view.Roster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RosterKeeperTest implements Peers {
    private final List<NodeAddress> nodes =
            IntStream.range(0, 3).mapToObj(i -> PaperCluster.node(i, 0)).toList();
    private final NodeAddress self = nodes.getLast();
    private final List<String> asked = new ArrayList<>();

    @TempDir
    Path directory;

    @Test
    void aFirstNodeThatWasRemovedIsNotAskedForRosters() throws IOException {
        RosterKeeper keeper = keeper(nodes);
        keeper.adoptFromController(new Roster(9, nodes.subList(1, 3), Placement.on(List.of(self.id()))));
        nodes.forEach(_ -> keeper.askAround(List.of()));
        nodes.forEach(_ -> keeper.askAround(List.of()));
        assertThat(asked)
                .contains(nodes.get(1).id())
                .doesNotContain(nodes.get(0).id());
    }

    @Test
    void aNewNodeAsksSeedsThatTheFirstRosterLacks() throws IOException {
        RosterKeeper keeper = keeper(nodes.subList(0, 1));
        nodes.forEach(_ -> keeper.askAround(List.of()));
        assertThat(asked).contains(nodes.get(1).id());
    }

    @Test
    void aLoneFounderWaitsForNodesThatItHasForgottenUnlessItHasNeverRun() throws IOException {
        RosterKeeper blank = keeper(List.of(self));
        blank.askAround(List.of());
        assertThat(blank.confirmed()).isFalse();

        Genesis genesis = Genesis.create(List.of(self), Settings.DEFAULT, List.of(), null);
        RosterKeeper.noteNeverRun(new NodeConfig(self, nodes, false, genesis), directory.resolve("roster"));
        RosterKeeper unused = keeper(List.of(self));
        unused.askAround(List.of());
        assertThat(unused.confirmed()).isTrue();
    }

    private RosterKeeper keeper(List<NodeAddress> firstNodes) throws IOException {
        Genesis genesis = Genesis.create(firstNodes, Settings.DEFAULT, List.of(), null);
        return new RosterKeeper(
                new NodeConfig(self, nodes, false, genesis), directory.resolve("roster"), this, (_, _, _) -> {});
    }

    @Override
    public String self() {
        return self.id();
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        asked.add(node);
        return CompletableFuture.completedFuture(Protocol.NOTHING);
    }

    @Override
    public void register(int method, RpcHandler handler) {}
}
