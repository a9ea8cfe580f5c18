package hushcount.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import hushcount.env.Environment;
import hushcount.rpc.RpcHandler;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.store.MemoryNetwork;
import hushcount.wire.Envelope;
import hushcount.wire.Payload;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

/** The door's clock moves only as the test says. */
class ForwarderTest {
    private final TreeMap<Long, List<Runnable>> alarms = new TreeMap<>();
    private final BlockingQueue<Integer> lettersPerMessage = new LinkedBlockingQueue<>();
    private final Forwarder forwarder;
    private long now;
    private boolean thirdAnswersPings = true;

    ForwarderTest() {
        MemoryNetwork network = new MemoryNetwork();
        network.join("leader").register(PeerMethod.FORWARDED_INGEST, message -> {
            lettersPerMessage.add(Envelope.decode(message).letters().size());
            return new CompletableFuture<>();
        });
        forwarder = new Forwarder(
                handDriven(),
                new Pinging(network.join("door")),
                _ -> new CompletableFuture<>(),
                () -> List.of("door", "leader", "third"));
    }

    @Test
    void busyProducersEnvelopesGoTogetherAndLateOnesInTheNextRound() throws Exception {
        for (int envelope = 0; envelope < 12; envelope++) {
            runUntil(320 + 4 * envelope);
            var _ = post();
        }
        assertThat(alarms.keySet()).containsExactly(370L);
        runUntil(371);
        assertThat(lettersPerMessage.take()).isEqualTo(12);

        var _ = post();
        assertThat(alarms.keySet()).containsExactly(450L);
    }

    @Test
    void whenALetterLeavesDoesNotDependOnTheLettersBeforeIt() throws Exception {
        Random random = new Random(3251);
        for (int round = 0; round < 100; round++) {
            long arrival = random.nextLong(200, 1200);
            long[] earlier = random.longs(1 + random.nextInt(2), arrival - 200, arrival)
                    .sorted()
                    .toArray();

            assertThat(new ForwarderTest().departureOf(arrival, earlier))
                    .isEqualTo(new ForwarderTest().departureOf(arrival));
        }
    }

    @Test
    void aDoorThatHearsNoneOfItsCellSoonFailsItsLettersAndRefusesEvenAnEmptyEnvelope() throws Exception {
        thirdAnswersPings = false;
        CompletableFuture<byte[]> answer = post();
        runUntil(1200);
        assertThat(answer).isNotDone();

        runUntil(1500);
        assertThat(answer).isCompletedExceptionally();
        runUntil(60_000);
        assertThatIOException().isThrownBy(() -> forwarder.forward(List.of())).withMessageContaining("cut off");

        thirdAnswersPings = true;
        runUntil(61_000);
        assertThat(forwarder.forward(List.of())).isEmpty();
    }

    @Test
    void oneSilentLeaderIsNoCut() throws Exception {
        var _ = post();
        runUntil(5000);

        assertThat(forwarder.forward(List.of())).isEmpty();
    }

    private long departureOf(long arrival, long... earlier) throws IOException {
        for (long time : earlier) {
            runUntil(time);
            var _ = post();
        }
        runUntil(arrival);
        var _ = post();
        return alarms.firstKey();
    }

    private CompletableFuture<byte[]> post() throws IOException {
        return forwarder
                .forward(List.of(new Envelope.Letter("leader", 10_000, Payload.of(new byte[1]))))
                .getFirst();
    }

    private void runUntil(long millis) {
        while (!alarms.isEmpty() && alarms.firstKey() <= millis) {
            now = alarms.firstKey();
            alarms.pollFirstEntry().getValue().forEach(Runnable::run);
        }
        now = millis;
    }

    /** Answers pings on the caller's thread. */
    private final class Pinging implements Peers {
        private final Peers peers;

        Pinging(Peers peers) {
            this.peers = peers;
        }

        @Override
        public String self() {
            return peers.self();
        }

        @Override
        public void register(int method, RpcHandler handler) {}

        @Override
        public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
            if (method != PeerMethod.CLOCK) {
                return peers.call(lane, node, method, request, Duration.ofHours(1));
            }
            return thirdAnswersPings && node.equals("third")
                    ? CompletableFuture.completedFuture(new byte[0])
                    : new CompletableFuture<>();
        }
    }

    private Environment handDriven() {
        return (Environment) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Environment.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "currentTimeMillis" -> now;
                    case "nanoTime" -> now * 1_000_000;
                    case "schedule" -> schedule((Duration) arguments[0], (Runnable) arguments[1]);
                    default -> method.invoke(Environment.SYSTEM, arguments);
                });
    }

    private Environment.Alarm schedule(Duration delay, Runnable task) {
        alarms.computeIfAbsent(now + delay.toMillis(), _ -> new ArrayList<>()).add(task);
        return () -> {};
    }
}
