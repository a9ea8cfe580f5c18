package hushcount.server.counter.serve;

import hushcount.env.Environment;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Keeps the connections for small reads open, so that a first top does not wait for a TLS handshake with every node. In
 * a cluster of several cells it keeps those within its own, through which all its reads go.
 */
final class ReadLinks implements AutoCloseable {
    private static final Duration ROUND = Duration.ofSeconds(20);
    private static final Duration PING_TIMEOUT = Duration.ofMillis(700);

    private final Peers peers;
    private final ClusterView views;
    private final Worker worker;
    private int turn;

    ReadLinks(Environment env, Peers peers, ClusterView views) {
        worker = new Worker(env, "read-links", this::pingNext);
        this.peers = peers;
        this.views = views;
        turn = peers.self().hashCode();
        worker.start();
    }

    /** An empty read. */
    static CompletableFuture<byte[]> ping(Peers peers, String node) {
        byte[] empty = new ReadRequest(false, false, 0, 0, List.of()).encode();
        return peers.call(Peers.Lane.READS, node, PeerMethod.READ_COUNTS, empty, PING_TIMEOUT);
    }

    private Duration pingNext() {
        View view = views.current();
        List<String> nodes = Stream.ofNullable(view)
                .flatMap(known -> known.topology().roster().cells().stream())
                .filter(cell -> cell.contains(peers.self()))
                .findFirst()
                .orElse(List.of());
        if (!nodes.isEmpty()) {
            var _ = ping(peers, nodes.get(Math.floorMod(turn++, nodes.size())));
        }
        return ROUND.dividedBy(Math.max(nodes.size(), 10));
    }

    @Override
    public void close() {
        worker.close();
    }
}
