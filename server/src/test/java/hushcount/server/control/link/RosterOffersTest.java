package hushcount.server.control.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.rpc.RpcHandler;
import hushcount.server.control.PaperCluster;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.peer.Peers;
import hushcount.server.settings.Settings;
import hushcount.server.view.Placement;
import hushcount.server.view.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** n1 starts from a folder as {@code init} wrote it. Calls are answered at once. */
class RosterOffersTest {
    private static final int MANY_ROUNDS = 100;

    private final List<NodeAddress> nodes =
            IntStream.range(0, 5).mapToObj(i -> PaperCluster.node(i, 0)).toList();
    private final Roster grown = new Roster(9, nodes.subList(0, 3), Placement.on(List.of("n1", "n2", "n3")));
    private final Map<String, RpcHandler.WithToken> handlers = new HashMap<>();
    private Genesis genesis = Genesis.create(nodes.subList(0, 1), Settings.DEFAULT, List.of(), null);

    @TempDir
    Path directory;

    @Test
    void aLoneFounderListensFirstAndLearnsThatTheClusterHasGrown() throws IOException {
        RosterKeeper founder = start(0);
        ask(founder, 10);
        assertThat(founder.confirmed()).isFalse();

        offer(1, grown, false);

        assertThat(founder.current()).isEqualTo(grown);
        assertThat(founder.stopped()).isNotDone();
    }

    @Test
    void aLoneFounderThatHearsNothingWaitsOnlyAtItsFirstStart() throws IOException {
        RosterKeeper founder = start(0);
        ask(founder, MANY_ROUNDS);
        assertThat(founder.confirmed()).isTrue();

        RosterKeeper restarted = start(0);
        ask(restarted, 1);
        assertThat(restarted.confirmed()).isTrue();
    }

    @Test
    void aFounderThatHearsTooLateStopsForGood() throws IOException {
        RosterKeeper founder = start(0);
        ask(founder, MANY_ROUNDS);

        offer(1, grown, false);
        founder.save();

        assertThat(founder.current().nodes()).hasSize(1);
        assertThat(founder.stopped()).isDone();
        assertThatThrownBy(() -> start(0)).hasMessageContaining("a cluster of its own");
    }

    @Test
    void theLeaderFindsANodeWhoseFirstPeersAreGone() throws IOException {
        genesis = Genesis.create(nodes.subList(0, 3), Settings.DEFAULT, List.of(), null);
        var replaced =
                new Roster(9, List.of(nodes.get(0), nodes.get(3), nodes.get(4)), Placement.on(List.of("n4", "n5")));
        RosterKeeper blank = start(0);

        offer(3, replaced, true);

        assertThat(blank.current()).isEqualTo(replaced);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNodeTakesNoOfferFromOneThatWasOrMayHaveBeenRemoved(boolean known) throws IOException {
        Roster saved = grown.withRemoved(known ? List.of("n4") : null);
        RosterKeeper member = start(0);
        member.adoptFromController(saved);
        member.save();
        RosterKeeper restarted = start(0);

        offer(3, new Roster(99, nodes, Placement.on(List.of("n4"))), true);

        assertThat(restarted.current()).isEqualTo(saved);
    }

    @Test
    void anOldFolderFindsTheClusterAfterAllItsPeersWereReplaced() throws IOException {
        RosterKeeper member = start(0);
        member.adoptFromController(grown);
        member.save();
        RosterKeeper old = start(0);
        var replaced =
                new Roster(20, List.of(nodes.get(0), nodes.get(3), nodes.get(4)), Placement.on(List.of("n4", "n5")));

        offer(3, replaced, true);
        ask(old, MANY_ROUNDS);

        assertThat(old.current()).as("the roster of an old folder").isEqualTo(replaced);
    }

    private void offer(int from, Roster roster, boolean leads) throws IOException {
        RosterKeeper member = start(from);
        member.adoptFromController(roster);
        new RosterOffers(Environment.SYSTEM, member, genesis).makeIfDue(leads);
    }

    private static void ask(RosterKeeper keeper, int rounds) throws IOException {
        for (int round = 0; round < rounds; round++) {
            keeper.askAround(List.of());
            keeper.save();
        }
    }

    private RosterKeeper start(int number) throws IOException {
        NodeAddress node = nodes.get(number);
        return new RosterKeeper(
                new NodeConfig(node, genesis.nodes(), false, genesis),
                Files.createDirectories(directory.resolve(node.id())).resolve("roster"),
                new DirectPeers(node.id(), handlers),
                (_, _, _) -> {});
    }

    private record DirectPeers(String self, Map<String, RpcHandler.WithToken> handlers) implements Peers {
        @Override
        public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
            return handlers.getOrDefault(
                            node + " " + method, (_, _) -> CompletableFuture.failedFuture(new IOException()))
                    .handle(self, request);
        }

        @Override
        public void register(int method, RpcHandler handler) {
            registerWithCaller(method, (_, request) -> handler.handle(request));
        }

        @Override
        public void registerWithCaller(int method, RpcHandler.WithToken handler) {
            handlers.put(self + " " + method, handler);
        }
    }
}
