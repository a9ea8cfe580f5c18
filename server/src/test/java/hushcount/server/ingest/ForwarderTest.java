package hushcount.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.server.peer.PeerMethod;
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

    ForwarderTest() {
        MemoryNetwork network = new MemoryNetwork();
        network.join("leader").register(PeerMethod.FORWARDED_INGEST, message -> {
            lettersPerMessage.add(Envelope.decode(message).letters().size());
            return new CompletableFuture<>();
        });
        forwarder = new Forwarder(handDriven(), network.join("door"), _ -> new CompletableFuture<>());
    }

    @Test
    void busyProducersEnvelopesGoTogetherAndLateOnesInTheNextRound() throws Exception {
        for (int envelope = 0; envelope < 12; envelope++) {
            runUntil(320 + 4 * envelope);
            post();
        }
        assertThat(alarms.keySet()).containsExactly(370L);
        runUntil(371);
        assertThat(lettersPerMessage.take()).isEqualTo(12);

        post();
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

    private long departureOf(long arrival, long... earlier) throws IOException {
        for (long time : earlier) {
            runUntil(time);
            post();
        }
        runUntil(arrival);
        post();
        return alarms.firstKey();
    }

    private void post() throws IOException {
        forwarder.forward(List.of(new Envelope.Letter("leader", 10_000, Payload.of(new byte[1]))));
    }

    private void runUntil(long millis) {
        while (!alarms.isEmpty() && alarms.firstKey() <= millis) {
            now = alarms.firstKey();
            alarms.pollFirstEntry().getValue().forEach(Runnable::run);
        }
        now = millis;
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
