package hushcount.server.shuffle.feed;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.rpc.RpcHandler;
import hushcount.server.peer.Peers;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Share;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RelayTest implements Peers {
    private static final Cursor START = Cursor.first(1, 100);

    private final AtomicLong head = new AtomicLong(1);
    private final Relay relay = new Relay(Environment.SYSTEM, this, this::seal);

    @AfterEach
    void close() {
        relay.close();
    }

    @Test
    void rowsFromBeforeARescueReachNobodyAfterIt() throws Exception {
        assertThat(headOfSeal(0)).isEqualTo(1);
        head.set(2);
        assertThat(headOfSeal(7)).isEqualTo(2);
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

    private long headOfSeal(long rescue) throws Exception {
        Credit credit = new Credit(
                "n2", 60_000, rescue, Delivery.STREAM_BYTES, List.of(new Ask(self(), START, new int[] {0}, false)));
        Delivery delivery = relay.grant(credit).get(60, TimeUnit.SECONDS);
        return ((Rows) delivery.items().getFirst().reply()).next().head();
    }

    private CompletableFuture<Delivery> seal(Credit credit) {
        int shards = credit.asks().getFirst().counterShards().length;
        Cursor next = new Cursor(1, 1, head.get(), START.openMinute());
        Rows rows = new Rows(next, 0, self(), Collections.nCopies(shards, new Share(0, List.of())));
        return CompletableFuture.completedFuture(new Delivery(List.of(new Delivery.Item(0, rows))));
    }
}
