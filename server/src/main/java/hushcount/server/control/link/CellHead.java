package hushcount.server.control.link;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.rpc.RpcHandler;
import hushcount.server.control.orders.Protocol;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.View;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Speaks to the controller for a third of its cell, and for the rest if their heads fail. It passes the leader's own bytes
 * on, which carry a checksum, so that a head with a damaged view cannot make two copies of a shard agree on it.
 */
final class CellHead implements AutoCloseable {
    private final Peers peers;
    private final HeadCaller cell;
    private final LeaderCaller leader;
    private final ViewFollower views;
    private final ReportForwarder reports;
    private final SharedRounds<byte[]> wholeViews;

    /** By the version that they wait to get past. Most nodes wait for the same. */
    private final Map<Long, CompletableFuture<byte[]>> watches = new ConcurrentHashMap<>();

    CellHead(
            Environment env,
            Peers peers,
            RosterKeeper rosters,
            HeadCaller cell,
            LeaderCaller leader,
            ViewFollower views) {
        this.peers = peers;
        this.cell = cell;
        this.leader = leader;
        this.views = views;
        reports = new ReportForwarder(env, rosters, leader);
        wholeViews = new SharedRounds<>(() -> leader.freshView(0));
        serve(PeerMethod.CELL_REPORT, reports::take);
        serve(PeerMethod.CELL_WATCH_VIEW, request -> watch(Json.read(request, Long.class)));
        serve(PeerMethod.CELL_FRESH_VIEW, request -> freshView(Json.read(request, Long.class)));
        serve(PeerMethod.CELL_STATUS, _ -> leader.status());
    }

    void start() {
        reports.start();
    }

    @Override
    public void close() {
        reports.close();
    }

    private void serve(int method, RpcHandler handler) {
        peers.register(
                method,
                request -> cell.isHead()
                        ? handler.handle(request)
                        : CompletableFuture.failedFuture(new IOException(peers.self() + " is no head of a cell")));
    }

    private CompletableFuture<byte[]> watch(long known) {
        CompletableFuture<byte[]> patch = new CompletableFuture<>();
        CompletableFuture<byte[]> running = watches.putIfAbsent(known, patch);
        if (running != null) {
            return running.copy();
        }
        var _ = leader.watchView(known).whenComplete((answer, failure) -> {
            watches.remove(known);
            if (failure == null) {
                patch.complete(answer);
            } else {
                patch.completeExceptionally(failure);
            }
        });
        return patch.copy();
    }

    /** The head's own read begins after the asker's did, so it is as fresh. */
    private CompletableFuture<byte[]> freshView(long known) {
        View own = views.current();
        if (known == 0) {
            return wholeViews.read();
        }
        if (own == null || own.version() != known) {
            return leader.freshView(known);
        }
        return views.readFromController()
                .thenCompose(fresh -> fresh.version() == known
                        ? CompletableFuture.completedFuture(Protocol.NOTHING)
                        : leader.freshView(known));
    }
}
