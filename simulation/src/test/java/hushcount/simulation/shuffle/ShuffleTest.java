package hushcount.simulation.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.fixtures.KnownBug;
import hushcount.rpc.RpcHandler;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.simulation.shuffle.ShuffleCluster.Shape;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are simulated. Asking for a lag also checks every node's count of that minute. */
class ShuffleTest {
    private static final int NODES = 18;
    private static final int CELL = 6;
    private static final int RATE = 2_000;

    private interface Steps {
        void run(ShuffleCluster cluster) throws IOException, InterruptedException;
    }

    @ParameterizedTest
    @CsvSource({"18, 17", "6, 7"})
    void aRoundOfChunksTakesOneDeliveryOnEachLink(int cellSize, int peers) {
        run(cellSize, cluster -> {
            cluster.runUntil(70);
            double before = cluster.messages();
            cluster.runUntil(130);
            assertThat(cluster.lagSeconds(0)).isLessThan(0.15);
            assertThat(cluster.lagSeconds(1)).isLessThan(0.15);
            assertThat(cluster.mostPeers()).isEqualTo(peers);
            // A minute has 33 rounds, of which the seals take several deliveries. A credit and a delivery go each way.
            assertThat(cluster.messages() - before).isLessThan(peers * 4 * 42);
        });
    }

    @ParameterizedTest
    @CsvSource({"18, 17", "6, 7"})
    void fewRowsTakeFewDeliveriesAndAreNoLater(int cellSize, int peers) {
        ShuffleCluster.run(new Shape(NODES, cellSize, 10), cluster -> {
            cluster.runUntil(70);
            double before = cluster.messages();
            cluster.runUntil(130);
            assertThat(cluster.lagSeconds(1)).isLessThan(0.15);
            return assertThat(cluster.messages() - before).isLessThan(peers * 4 * 14);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {NODES, CELL})
    void aTripleWithoutLeadersIsLeftAloneAndThenHeardAtOnce(int cellSize) {
        run(cellSize, cluster -> {
            List<StandInLedger> stuck = cluster.ledgers.stream()
                    .filter(ledger -> ledger.end().shard() <= 6)
                    .toList();
            cluster.runUntil(30);
            long usual = cluster.nodes.get("n0").endpoint.messages();
            stuck.forEach(ledger -> ledger.leader = Optional.empty());
            cluster.runUntil(90);
            long before = cluster.nodes.get("n0").endpoint.messages();
            cluster.runUntil(120);
            assertThat(cluster.nodes.get("n0").endpoint.messages() - before).isLessThan(usual / 5);

            stuck.forEach(ledger -> ledger.leader = Optional.of(ledger.nodes.getLast()));
            cluster.runUntil(190);
            assertThat(cluster.lagSeconds(0)).isBetween(60.0, 60.2);
            assertThat(cluster.lagSeconds(2)).isLessThan(0.15);
        });
    }

    @ParameterizedTest
    @CsvSource({"18, true", "18, false", "6, true", "6, false"})
    void aNodeThatDiesAtAMinutesEndIsRoutedAround(int cellSize, boolean machineIsUp) {
        run(cellSize, cluster -> {
            cluster.runUntil(59.9);
            cluster.fail("n7", machineIsUp);
            cluster.runUntil(125);
            assertThat(cluster.lagSeconds(0)).isLessThan(1);
            assertThat(cluster.lagSeconds(1)).isLessThan(0.15);
        });
    }

    @Test
    void aLedgersLastCopyIsReachedAlthoughItsRelayDiesTooAndEachCostsFewPeers() {
        run(CELL, cluster -> {
            cluster.runUntil(59.9);
            cluster.fail("n0", false);
            cluster.fail("n7", false);
            cluster.runUntil(125);
            assertThat(cluster.lagSeconds(0)).isLessThan(2);
            assertThat(cluster.lagSeconds(1)).isLessThan(0.15);
            assertThat(cluster.mostPeers()).isLessThanOrEqualTo(7 + 2);
        });
    }

    @Test
    void aSlowRelayDelaysNoOtherNodeForLong() {
        run(CELL, cluster -> {
            cluster.runUntil(50);
            cluster.network.delay("n7", Duration.ofSeconds(3));
            cluster.runUntil(125);
            cluster.fail("n7", true);
            assertThat(cluster.lagSeconds(0)).isLessThan(1);
            assertThat(cluster.lagSeconds(1)).isLessThan(1);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {NODES, CELL})
    void aNodeThatIsMinutesBehindCatchesUpAndDelaysNobody(int cellSize) {
        run(cellSize, cluster -> {
            cluster.runUntil(179);
            cluster.fail("n7", true);
            cluster.start("n7", UnaryOperator.identity());
            cluster.runUntil(185);
            assertThat(cluster.lagSeconds(0)).isLessThan(120);
            assertThat(cluster.lagSeconds(2)).isLessThan(0.5);
        });
    }

    /** Late rows are asked of all three copies, so each is sent about three times. */
    @ParameterizedTest
    @CsvSource({"18, 4000", "6, 2000"})
    void slowNodesSendNoRowOverAndOverAfterARestartOfAll(int cellSize, int bytesAMilli) {
        assertThat(bytesSentByATripleAfterARestart(cellSize, bytesAMilli))
                .isLessThan(4 * bytesSentByATripleAfterARestart(cellSize, 100_000));
    }

    @Test
    @KnownBug(ids = "H3253", shownBy = "the bytes that three slow copies send")
    void threeSlowCopiesShareTheWorkOfARecount() {
        assertThat(bytesSentByATripleAfterARestart(CELL, 2000))
                .as("the bytes that three slow copies send")
                .isLessThan(2 * bytesSentByATripleAfterARestart(CELL, 100_000));
    }

    @Test
    void rowsThatARelayChangesAreFetchedAnotherWay() {
        run(CELL, cluster -> {
            cluster.fail("n7", true);
            cluster.start("n7", peers -> new Tapped(peers, PeerMethod.RELAYED_ROWS, ShuffleTest::raiseLastCount));
            cluster.runUntil(65);
            assertThat(cluster.lagSeconds(0)).isLessThan(0.5);
            assertThat(cluster.logged).isNotEmpty().allMatch(line -> line.contains("on their way through n7"));
        });
    }

    private static long bytesSentByATripleAfterARestart(int cellSize, int bytesAMilli) {
        return ShuffleCluster.run(new Shape(NODES, cellSize, RATE), cluster -> {
            AtomicLong sentBytes = new AtomicLong();
            cluster.runUntil(160);
            List.copyOf(cluster.nodes.keySet()).forEach(node -> cluster.fail(node, true));
            for (int node = 0; node < NODES; node++) {
                String name = Layout.name(node);
                AtomicLong freeAtNanos = new AtomicLong(Long.MIN_VALUE);
                Function<byte[], CompletableFuture<byte[]>> oneByOne = rows -> {
                    Environment env = Objects.requireNonNull(cluster.nodes.get(name)).process;
                    sentBytes.addAndGet(rows.length);
                    freeAtNanos.set(
                            Math.max(freeAtNanos.get(), env.nanoTime()) + rows.length * 1_000_000L / bytesAMilli);
                    var sent = new CompletableFuture<byte[]>();
                    env.schedule(Duration.ofNanos(freeAtNanos.get() - env.nanoTime()), () -> sent.complete(rows));
                    return sent;
                };
                cluster.start(
                        name,
                        node < 3 ? peers -> new Tapped(peers, PeerMethod.ROWS, oneByOne) : UnaryOperator.identity());
                cluster.runUntil(161 + node);
            }
            cluster.runUntil(245);
            assertThat(cluster.lagSeconds(3)).isLessThan(1);
            return sentBytes.get();
        });
    }

    private static void run(int cellSize, Steps steps) {
        ShuffleCluster.run(new Shape(NODES, cellSize, RATE), cluster -> {
            steps.run(cluster);
            return true;
        });
    }

    private static CompletableFuture<byte[]> raiseLastCount(byte[] delivery) {
        if (delivery[delivery.length - 1] == 1) {
            delivery[delivery.length - 1] = 2;
        }
        return CompletableFuture.completedFuture(delivery);
    }

    /** Its answers of one method pass through the tap. */
    private record Tapped(Peers peers, int tappedMethod, Function<byte[], CompletableFuture<byte[]>> tap)
            implements Peers {
        @Override
        public String self() {
            return peers.self();
        }

        @Override
        public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
            return peers.call(lane, node, method, request, timeout);
        }

        @Override
        public void register(int method, RpcHandler handler) {
            RpcHandler tapped = request -> handler.handle(request).thenCompose(tap);
            peers.register(method, method == tappedMethod ? tapped : handler);
        }
    }
}
