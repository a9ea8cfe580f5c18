package hushcount.client;

import hushcount.env.Environment;
import hushcount.wire.RouteTable;
import hushcount.wire.RouteTable.Node;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a receipt from each node that has answered this producer, and trades it for a newer one every second. A cluster whose disks were
 * put back cannot honour it, and halts. An idle producer goes on too, since a restarted cluster waits only seconds before it publishes.
 */
public final class ReceiptHolder implements AutoCloseable {
    private static final Duration GAP = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** Carries {@link hushcount.wire.Ingest#RECEIPT_METHOD}. It must not block. */
    public interface Exchange {
        CompletableFuture<byte[]> show(Node node, byte[] receipt, Duration timeout);
    }

    private final Environment env;
    private final Exchange exchange;
    private final Map<Node, byte[]> held = new LinkedHashMap<>();
    /** Those whose next exchange is timed or under way. */
    private final Set<Node> trading = new HashSet<>();

    private boolean closed;

    public ReceiptHolder(Environment env, Exchange exchange) {
        this.env = env;
        this.exchange = exchange;
    }

    /** Passes a node's answer to events through. The first one begins the exchanges with that node. */
    public CompletableFuture<byte[]> after(Node node, CompletableFuture<byte[]> answer) {
        if (!holdsOneOf(node)) {
            var unused = answer.thenRun(() -> begin(node));
        }
        return answer;
    }

    /** The other nodes' receipts stand for those of nodes that have left. */
    public void follow(RouteTable route) {
        List<Node> nodes = route.nodes();
        synchronized (this) {
            held.keySet().retainAll(new HashSet<>(nodes));
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
    }

    private synchronized boolean holdsOneOf(Node node) {
        return held.containsKey(node);
    }

    private synchronized void begin(Node node) {
        held.putIfAbsent(node, new byte[0]);
        if (trading.add(node)) {
            env.spawn(() -> trade(node));
        }
    }

    private void trade(Node node) {
        byte[] receipt;
        synchronized (this) {
            receipt = closed ? null : held.get(node);
            if (receipt == null) {
                trading.remove(node);
                return;
            }
        }
        // A node of 6.0.0 fails the call, and may be upgraded at any time.
        var unused = exchange.show(node, receipt, TIMEOUT).whenComplete((newer, failure) -> {
            if (failure == null && newer.length > 0) {
                replace(node, newer);
            }
            env.after(GAP).execute(() -> trade(node));
        });
    }

    private synchronized void replace(Node node, byte[] newer) {
        held.replace(node, newer);
    }
}
