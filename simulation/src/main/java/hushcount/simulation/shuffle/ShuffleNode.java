package hushcount.simulation.shuffle;

import hushcount.server.peer.Peers;
import hushcount.server.shuffle.feed.FeedServer;
import hushcount.server.shuffle.feed.PeerFeed;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.simulation.machine.Endpoint;
import hushcount.simulation.machine.SimulatedProcess;
import java.util.List;
import java.util.Map;

/** One life of a node. */
final class ShuffleNode {
    final SimulatedProcess process;
    final Endpoint endpoint;
    final FeedServer server;
    final StandInCounters counters;
    private final PeerFeed feed;

    /** @param peers the endpoint, or something that wraps it */
    ShuffleNode(
            SimulatedProcess process,
            Endpoint endpoint,
            Peers peers,
            Layout layout,
            Map<Integer, StandInLedger> ledgers,
            List<Cursor> starts) {
        this.process = process;
        this.endpoint = endpoint;
        server = new FeedServer(process, peers, ledgers);
        feed = new PeerFeed(process, peers, layout, server);
        counters = new StandInCounters(process, feed, layout.counterShardsOf(peers.self()));
        process.spawn(() -> {
            try {
                counters.count(starts);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    void end(boolean machineIsUp) {
        process.markDead();
        endpoint.close(machineIsUp);
        feed.close();
        server.close();
    }
}
