package hushcount.server.shuffle.feed;

import static hushcount.server.ledger.Fixtures.GENESIS;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.rpc.RpcHandler;
import hushcount.server.peer.PeerMethod;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedServerTest implements Peers {
    @TempDir
    Path root;

    private Outbox slow;
    private Outbox other;
    private RpcHandler handler;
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
            assertThat(sealOf(poll(Cursor.first(1, NOON)))).isEqualTo(NOON);
            assertThat(sealOf(poll(Cursor.first(2, NOON)))).isEqualTo(NOON);
        }
    }

    @Test
    void sealsAreServedWhileALaggingCounterWaitsForARead() throws Exception {
        Cursor newest = Cursor.first(1, NOON);
        for (int segment = 1; segment <= 2; segment++) {
            slow.linkInto(Files.createDirectory(root.resolve("snapshot" + segment)));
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
        CompletableFuture<byte[]> lagging = poll(Cursor.first(1, NOON));
        try {
            assertThat(sealOf(poll(newest))).isEqualTo(NOON + 2);
            assertThat(sealOf(poll(Cursor.first(2, NOON)))).isEqualTo(NOON);
            assertThat(lagging).isNotDone();
        } finally {
            Files.newOutputStream(oldest).close();
        }
        assertThat(sealOf(lagging)).isEqualTo(NOON - 1);
    }

    @Override
    public String self() {
        return "n1";
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        return handler.handle(request);
    }

    @Override
    public void register(int method, RpcHandler registered) {
        handler = registered;
    }

    private CompletableFuture<byte[]> poll(Cursor from) {
        byte[] request = new Poll(0, List.of(new Poll.Ask(from, new int[] {0}))).encode();
        return call(Lane.DELTAS, self(), PeerMethod.POLL_ROWS, request, Duration.ZERO);
    }

    private static int sealOf(CompletableFuture<byte[]> answer) throws Exception {
        return Reply.decodeAll(answer.get(20, TimeUnit.SECONDS))
                .getFirst()
                .deltas()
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
