package hushcount.server.shuffle.feed;

import static hushcount.server.ledger.Fixtures.GENESIS;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.rpc.RpcHandler;
import hushcount.server.peer.Peers;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.server.shuffle.outbox.RowSums;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedServerTest implements Peers {
    @TempDir
    Path root;

    private Outbox slow;
    private Outbox other;
    private FeedServer server;

    private record Source(Outbox outbox, Optional<String> leader) implements FeedServer.Source {}

    @BeforeEach
    void open() throws IOException {
        slow = sealedOnce(1);
        other = sealedOnce(2);
        server = new FeedServer(
                Environment.SYSTEM,
                this,
                Map.of(1, new Source(slow, Optional.of(self())), 2, new Source(other, Optional.of(self()))));
    }

    @AfterEach
    void close() throws IOException {
        server.close();
        slow.close();
        other.close();
    }

    @Test
    void sealsAreServedWhileAnOutboxWaitsForAWrite() throws Exception {
        // A snapshot, a trim and an append each hold this lock for as long as the disk takes.
        Outbox waiting = slow;
        synchronized (waiting) {
            assertThat(sealOf(ask(Cursor.first(1, NOON)))).isEqualTo(NOON);
            assertThat(sealOf(ask(Cursor.first(2, NOON)))).isEqualTo(NOON);
        }
    }

    @Test
    void sealsAreServedWhileALaggingCounterWaitsForARead() throws Exception {
        Cursor newest = Cursor.first(1, NOON);
        for (int segment = 1; segment <= 2; segment++) {
            slow.linkInto(Files.createDirectory(root.resolve("snapshot" + segment)))
                    .vouch();
            newest = seal(slow);
        }
        // Opening a pipe waits for its other end, as a read waits for a stalled disk.
        Path oldest = Directories.list(root.resolve("1")).stream()
                .sorted()
                .findFirst()
                .orElseThrow();
        Files.delete(oldest);
        assertThat(new ProcessBuilder("mkfifo", oldest.toString()).start().waitFor())
                .isZero();
        CompletableFuture<Delivery> lagging = ask(Cursor.first(1, NOON));
        try {
            assertThat(sealOf(ask(newest))).isEqualTo(NOON + 2);
            assertThat(sealOf(ask(Cursor.first(2, NOON)))).isEqualTo(NOON);
            assertThat(lagging).isNotDone();
        } finally {
            Files.newOutputStream(oldest).close();
        }
        assertThat(lagging.get(20, TimeUnit.SECONDS).items())
                .containsExactly(new Delivery.Item(0, Reply.NoRows.REFUSED));
    }

    @Test
    void aPatientAskGetsOnlyTheStartOfABacklog() throws Exception {
        Cursor from = pileUpTenChunks();
        assertThat(chunksDelivered(new Ask(self(), from, new int[] {0, 1, 2, 3}, false)))
                .isEqualTo(10);
        assertThat(chunksDelivered(new Ask(self(), from, new int[] {0, 1, 2, 3}, true)))
                .isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 400, 1000})
    void theAnswersOfAllLedgersTogetherFitTheReceiversHeap(int ledgers) throws Exception {
        long heapBytes = 32 << 20;
        Ask ask = new Ask(self(), pileUpTenChunks(), new int[] {0, 1, 2, 3}, false);
        Credit credit = new Credit("n2", 0, 0, Credit.streamBytesWithin(heapBytes, ledgers), List.of(ask));
        Delivery delivery = server.grant(Credit.decode(credit.encode())).get(20, TimeUnit.SECONDS);

        long chunks = ((Rows) delivery.items().getFirst().reply()).next().seq()
                - ask.from().seq();
        long beforeTheLastChunk = delivery.rowBytes() / chunks * (chunks - 1);
        assertThat(ledgers * beforeTheLastChunk).isLessThanOrEqualTo(heapBytes);
    }

    private Cursor pileUpTenChunks() throws IOException {
        Cursor from = Objects.requireNonNull(other.end());
        Random random = new Random(1);
        byte[] key = new byte[100];
        for (int chunk = 0; chunk < 10; chunk++) {
            RowSums rows = new RowSums();
            for (int row = 0; row < 8000; row++) {
                random.nextBytes(key);
                rows.add(random.nextLong(), key, 0, key.length);
            }
            other.append(rows.cut(Objects.requireNonNull(other.end()), 64, from.sealedMinute(), 0)
                    .getFirst());
        }
        return from;
    }

    @Override
    public String self() {
        return "n1";
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void register(int method, RpcHandler handler) {}

    /** Each cursor has a receiver of its own. */
    private CompletableFuture<Delivery> ask(Cursor from) {
        return server.grant(new Credit(
                from.toString(),
                60_000,
                0,
                Delivery.STREAM_BYTES,
                List.of(new Ask(self(), from, new int[] {0}, false))));
    }

    private long chunksDelivered(Ask ask) throws Exception {
        Delivery delivery = server.grant(new Credit("n2", 0, 0, Delivery.STREAM_BYTES, List.of(ask)))
                .get(20, TimeUnit.SECONDS);
        return ((Rows) delivery.items().getFirst().reply()).next().seq()
                - ask.from().seq();
    }

    private static int sealOf(CompletableFuture<Delivery> delivery) throws Exception {
        return ((Rows) delivery.get(20, TimeUnit.SECONDS).items().getFirst().reply())
                .next()
                .sealedMinute();
    }

    private Outbox sealedOnce(int shard) throws IOException {
        Outbox outbox = new Outbox(Environment.SYSTEM, root.resolve(Integer.toString(shard)));
        outbox.restart(Cursor.first(shard, NOON), null);
        seal(outbox);
        return outbox;
    }

    /** Returns the cursor before the seal. */
    private static Cursor seal(Outbox outbox) throws IOException {
        Cursor from = Objects.requireNonNull(outbox.end());
        outbox.append(new RowSums()
                .cut(from, GENESIS.counterShards(), from.openMinute(), 0)
                .getFirst());
        return from;
    }
}
