package hushcount.bench.scale;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.admin.DayRuns;
import hushcount.server.admin.NodeRelease;
import hushcount.server.admin.NodeReport;
import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.admin.NodeReport.Seal;
import hushcount.server.admin.NodeReport.Seals;
import hushcount.server.admin.PriceCheck;
import hushcount.server.admin.Space;
import hushcount.server.control.link.ControllerLink;
import hushcount.server.control.link.RosterKeeper;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.peer.PeerNetwork;
import hushcount.server.tls.TlsFiles;
import hushcount.server.view.ClockOffset;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.NodeMemory;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** A node's real link to the controller, with imagined shards that close each minute the moment it ends. */
final class StandInNode implements AutoCloseable {
    private static final long ROOM_BYTES = 1 << 30;
    private static final NodeMemory MEMORY = new NodeMemory(ROOM_BYTES, ROOM_BYTES, 0);

    private final String self;
    private final PeerNetwork peers;
    private final ControllerLink link;
    private volatile int nextMinute;
    private volatile double lagSeconds;

    StandInNode(NodeConfig config, NodeDirectory directory) throws IOException {
        NodeAddress address = config.self();
        self = address.id();
        peers = new PeerNetwork(
                self, new InetSocketAddress(address.host(), address.peerPort()), TlsFiles.load(directory.tls()));
        link = new ControllerLink(
                Environment.SYSTEM, peers, new RosterKeeper(config, directory.roster(), peers, peers), directory);
        link.onChange(this::noteRelease);
    }

    void start() {
        link.start(this::report);
    }

    void reportNow() {
        link.reportSoon();
    }

    int nextMinute() {
        return nextMinute;
    }

    /** From the end of the newest published minute until this node learned of it. */
    double lagSeconds() {
        return lagSeconds;
    }

    private synchronized void noteRelease() {
        View view = link.current();
        if (view != null && view.progress().agreed() != null) {
            link.reportSoon();
        }
        if (view != null && view.progress().nextMinute() > nextMinute) {
            lagSeconds = Minutes.secondsSinceEnd(view.progress().nextMinute() - 1, System.currentTimeMillis());
            nextMinute = view.progress().nextMinute();
        }
    }

    private NodeReport report() {
        View view = link.current();
        if (view == null) {
            return new NodeReport(
                    self,
                    NodeRelease.NEWEST,
                    List.of(),
                    false,
                    false,
                    ClockOffset.NONE,
                    NodeReport.Machine.SMALL,
                    MEMORY,
                    new Space(ROOM_BYTES, ROOM_BYTES),
                    List.of(),
                    List.of(),
                    NodeReport.ControllerCopy.WORKING,
                    List.of(),
                    List.of(),
                    null,
                    null,
                    null);
        }
        Topology topology = view.topology();
        int over = Minutes.of(System.currentTimeMillis()) - 1;
        return new NodeReport(
                self,
                NodeRelease.NEWEST,
                List.of(),
                false,
                false,
                ClockOffset.NONE,
                NodeReport.Machine.SMALL,
                MEMORY,
                new Space(ROOM_BYTES, ROOM_BYTES),
                List.of(),
                view.sharedFiles(),
                NodeReport.ControllerCopy.WORKING,
                topology.ledgers().stream()
                        .filter(shard -> shard.placement().heldBy(self))
                        .map(shard -> ledger(shard, view.progress().nextMinute(), over))
                        .toList(),
                IntStream.range(0, topology.counters().size())
                        .filter(shard -> topology.counters().get(shard).heldBy(self))
                        .mapToObj(shard -> counter(view, shard, over))
                        .toList(),
                null,
                new PriceCheck(PriceCheck.holdersIn(topology), DayRuns.NONE),
                null);
    }

    private LedgerCopy ledger(LedgerShard shard, int next, int over) {
        List<String> members = shard.placement().target();
        Seals seals = new Seals(next, Collections.nCopies(Math.max(0, over + 1 - next), new Seal(0, List.of())));
        return new LedgerCopy(
                shard.id(),
                members.getFirst().equals(self),
                true,
                members,
                over,
                List.of(),
                seals,
                Space.NONE,
                0,
                null,
                List.of());
    }

    private static CounterCopy counter(View view, int shard, int over) {
        int next = view.progress().nextMinute();
        return new CounterCopy(
                shard,
                view.topology().origin().firstMinute(),
                next,
                digests(shard + 1, next, over),
                digests(0, next, over),
                Collections.nCopies(
                        Math.max(0, over + 1 - next), view.progress().salting().seedOf(next)),
                view.progress().firstUnagreedMinute() - 1,
                true,
                DayRuns.NONE,
                DayRuns.NONE,
                false,
                false,
                false,
                false,
                null);
    }

    private static List<Long> digests(long seed, int first, int last) {
        return IntStream.rangeClosed(first, last)
                .mapToObj(minute -> (seed << 32 | minute) * 0x9E3779B97F4A7C15L)
                .toList();
    }

    @Override
    public void close() {
        link.close();
        peers.close();
    }
}
