package hushcount.bench.scale;

import hushcount.bench.StandInController;
import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Parameters;
import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.counter.CounterService;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.peer.Peers;
import hushcount.server.shuffle.feed.PeerFeed;
import hushcount.server.store.FileCopier;
import hushcount.server.view.Day;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Origin;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import hushcount.server.view.Roster;
import hushcount.server.view.Schedule;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import hushcount.wire.HashRange;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One node's real counters and feed, in a view where every other node leads two ledger shards. It is its own controller. */
final class MirrorNode implements AutoCloseable {
    private final Topology topology;
    private final Schedule schedule;
    private final PeerFeed feed;
    private final FileCopier copier;
    private final CounterService counters;
    private final StandInController controller;

    MirrorNode(Genesis genesis, Peers peers, Path directory) {
        int minute = Minutes.of(System.currentTimeMillis());
        List<NodeAddress> nodes = genesis.nodes();
        List<HashRange> ranges = HashRange.ALL.split(2 * nodes.size());
        List<LedgerShard> ledgers = IntStream.range(0, ranges.size())
                .mapToObj(i -> new LedgerShard(
                        i + 1,
                        ranges.get(i),
                        Placement.on(List.of(nodes.get(i / 2).id())),
                        0,
                        0,
                        null))
                .toList();
        Origin origin = new Origin(
                minute,
                0,
                ledgers.stream()
                        .map(shard -> new Origin.Shard(shard.id(), shard.range()))
                        .toList());
        Placement here = Placement.on(List.of(peers.self()));
        topology = new Topology(
                1,
                new Roster(1, nodes, here),
                origin,
                ledgers,
                Collections.nCopies(genesis.counterShards(), here),
                List.of());
        DayPlan plan = new DayPlan(
                Minutes.day(minute), Calibration.of(Parameters.DEFAULT), DaySecret.generate(new SecureRandom()));
        schedule = new Schedule(1, minute, 0, List.of(new Day(plan, Duration.ZERO, Duration.ZERO, false, null)));
        controller = new StandInController(viewOf(null, minute));
        feed = new PeerFeed(Environment.SYSTEM, peers, controller);
        copier = new FileCopier(Environment.SYSTEM, peers);
        counters = new CounterService(
                Environment.SYSTEM, genesis, directory, controller, peers, feed, copier, new PrometheusRegistry());
    }

    Topology topology() {
        return topology;
    }

    /** Waits until every copy has closed the open minute, publishes it, and returns the seconds since it ended. */
    double publish() throws InterruptedException {
        List<CounterCopy> copies = List.of();
        while (copies.isEmpty()
                || copies.stream().anyMatch(copy -> copy.digests().isEmpty())) {
            controller.awaitReport(Duration.ofMinutes(1));
            copies = counters.report();
        }
        int minute = controller.current().progress().nextMinute();
        double lag = Minutes.secondsSinceEnd(minute, System.currentTimeMillis());
        controller.show(viewOf(
                new Publication(
                        minute,
                        copies.stream().map(copy -> copy.digests().getFirst()).toList()),
                minute + 1));
        return lag;
    }

    @Override
    public void close() {
        counters.close();
        copier.close();
        feed.close();
    }

    private View viewOf(@Nullable Publication published, int next) {
        return new View(next, topology, schedule, new Progress(published, next, 0, 0, 0));
    }
}
