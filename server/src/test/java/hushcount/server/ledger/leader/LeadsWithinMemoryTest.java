package hushcount.server.ledger.leader;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.rpc.RpcHandler;
import hushcount.server.peer.Peers;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.ManualClock;
import hushcount.server.view.Placement;
import hushcount.wire.HashRange;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three nodes share twelve equal shards. No follower ever gets warm, and no controller helps, as after a power cut. */
class LeadsWithinMemoryTest {
    private static final List<String> NAMES = List.of("a", "b", "c");
    private static final long SHARD_BYTES = 200 << 20;
    private static final int ROUND_MILLIS = 250;
    private static final List<LedgerShard> SHARDS =
            IntStream.rangeClosed(1, 12).mapToObj(LeadsWithinMemoryTest::shard).toList();

    private final ManualClock clock = new ManualClock();
    private final Map<String, RpcHandler> handlers = new HashMap<>();
    private final Map<Integer, String> leaders = new HashMap<>();
    /** These take effect at the end of a round, so all of its questions see the same leaders. */
    private final Map<Integer, String> transfers = new HashMap<>();

    private final List<Node> nodes = NAMES.stream().map(Node::new).toList();
    private int moves;

    @Test
    void theWinnerOfEveryElectionGivesUpJustWhatDoesNotFit() {
        giveRoomForLeads(5.5, 4.5, 4.5);
        SHARDS.forEach(shard -> leaders.put(shard.id(), "a"));

        run(Duration.ofSeconds(3), PlacementReconciler::shedIfShort);

        assertThat(nodes).map(Node::leads).containsExactlyInAnyOrder(5, 4, 3).startsWith(5);
        assertThat(moves).isEqualTo(7);
        assertThat(SHARDS)
                .filteredOn(shard -> preferredOf(shard).equals("a"))
                .allMatch(shard -> "a".equals(leaders.get(shard.id())));
    }

    @Test
    void coldWinnersThatAllDeferAtOnceDoNotOverfillANode() {
        giveRoomForLeads(12, 2.5, 1.5);
        SHARDS.forEach(shard -> leaders.put(shard.id(), "a"));

        run(Duration.ofSeconds(8), PlacementReconciler::deferToPreferred);

        assertThat(nodes).map(Node::leads).containsExactly(9, 2, 1);
    }

    @Test
    void aPreferredLeaderThatStaysShortGivesLeadsAwayAndIsNotHandedThemBack() {
        giveRoomForLeads(2.5, 5.5, 5.5);
        SHARDS.forEach(shard -> leaders.put(shard.id(), preferredOf(shard)));

        run(Duration.ofMinutes(2), (reconciler, shard) -> {
            reconciler.shedIfShort(shard);
            reconciler.tend(shard, Duration.ZERO, true);
        });

        assertThat(nodes).map(Node::leads).containsExactly(2, 5, 5);
        assertThat(moves).isEqualTo(2);
    }

    @Test
    void nodesThatAreAllShortShareTheShortageAndThenKeepStill() {
        giveRoomForLeads(3, 3, 3);
        SHARDS.forEach(shard -> leaders.put(shard.id(), "a"));

        run(Duration.ofMinutes(2), PlacementReconciler::shedIfShort);

        assertThat(nodes).map(Node::leads).containsExactlyInAnyOrder(5, 4, 3);
        assertThat(moves).isEqualTo(7);
    }

    @Test
    void leadsDoNotFollowBudgetsThatSwingWithTheGarbage() {
        SHARDS.forEach(
                shard -> leaders.put(shard.id(), shard.placement().target().getLast()));

        for (int swing = 0; swing < 10; swing++) {
            giveRoomForLeads(swing % 2 == 0 ? 1 : 4, swing % 2 == 0 ? 4 : 1, 3);
            run(Duration.ofSeconds(3), PlacementReconciler::shedIfShort);
        }

        assertThat(moves).isBetween(1, 2);
    }

    private void giveRoomForLeads(double... leads) {
        for (int at = 0; at < leads.length; at++) {
            nodes.get(at).budgetBytes = (long) (leads[at] * SHARD_BYTES);
        }
    }

    private void run(Duration time, BiConsumer<PlacementReconciler, LedgerShard> asLeader) {
        for (long millis = 0; millis < time.toMillis(); millis += ROUND_MILLIS) {
            clock.advanceMillis(ROUND_MILLIS);
            for (Node node : nodes) {
                node.room.review();
                SHARDS.stream()
                        .filter(shard -> node.isLeaderOf(shard.id()))
                        .forEach(shard -> asLeader.accept(node.reconcilers.get(shard.id() - 1), shard));
            }
            moves += transfers.size();
            leaders.putAll(transfers);
            transfers.clear();
        }
    }

    private static LedgerShard shard(int id) {
        List<String> order = new ArrayList<>(NAMES);
        Collections.rotate(order, id);
        return new LedgerShard(id, HashRange.ALL, Placement.on(order), 0, 0, null);
    }

    private static String preferredOf(LedgerShard shard) {
        return shard.placement().target().getFirst();
    }

    /** It answers calls on the caller's thread. */
    private final class Node implements Peers {
        private final String name;
        private final LeadRoom room;
        private final List<PlacementReconciler> reconcilers;
        private long budgetBytes;

        Node(String name) {
            this.name = name;
            room = new LeadRoom(
                    clock,
                    () -> budgetBytes,
                    () -> SHARDS.stream()
                            .map(shard -> new LeadRoom.Need(shard.id(), SHARD_BYTES, isLeaderOf(shard.id())))
                            .toList());
            var fitness = new LeaderFitness(
                    clock,
                    this,
                    shard -> Optional.of(replicaOf(shard)),
                    new Heirs(clock, _ -> Heirs.Warmth.COLD),
                    room,
                    () -> new LeadLoad(0, 1, 1));
            reconcilers = SHARDS.stream()
                    .map(shard -> new PlacementReconciler(clock, replicaOf(shard.id()), fitness))
                    .toList();
        }

        @Override
        public String self() {
            return name;
        }

        @Override
        public void register(int method, RpcHandler handler) {
            handlers.put(name, handler);
        }

        @Override
        public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
            return Objects.requireNonNull(handlers.get(node)).handle(request);
        }

        int leads() {
            return Collections.frequency(leaders.values(), name);
        }

        boolean isLeaderOf(int shard) {
            return name.equals(leaders.get(shard));
        }

        private Replica replicaOf(int shard) {
            return (Replica) Proxy.newProxyInstance(
                    Replica.class.getClassLoader(),
                    new Class<?>[] {Replica.class},
                    (_, method, arguments) -> switch (method.getName()) {
                        case "transferLeadership" -> transfers.put(shard, (String) arguments[0]);
                        case "missesAVoter" -> false;
                        default ->
                            new ReplicaStatus(
                                    isLeaderOf(shard) ? ReplicaStatus.Role.LEADER : ReplicaStatus.Role.FOLLOWER,
                                    1,
                                    NAMES,
                                    true,
                                    0,
                                    0,
                                    0,
                                    "");
                    });
        }
    }
}
