package hushcount.server.control.link;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Json;
import hushcount.server.admin.NodeReport;
import hushcount.server.control.reports.Heartbeat;
import hushcount.server.control.witness.Witness;
import hushcount.server.peer.PeerMethod;
import hushcount.server.view.RowAllowance;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import hushcount.wire.ByteReader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends this node's heartbeats to the controller, through a head of its cell if it has one. */
final class Reporter implements AutoCloseable {
    /** Shards close their minute one after another; this merges their reports. */
    static final Duration BETWEEN_REPORTS = Duration.ofMillis(10);

    /** A head answers at once, so one that takes this long is not waited for. */
    private static final Duration HEDGE = Duration.ofMillis(250);

    /** What a heartbeat is made of. */
    record Sources(
            Supplier<NodeReport> reports,
            Supplier<@Nullable View> views,
            Witness witness,
            LongSupplier fencedVersion) {}

    private final Environment env;
    private final RosterKeeper rosters;
    private final HeadCaller heads;
    private final LeaderCaller leader;
    private final Sources sources;
    private final Worker worker;
    private final AtomicBoolean urgent = new AtomicBoolean(true);
    private final long run;
    private long serial;
    private volatile RowAllowance rowAllowance = RowAllowance.UNLIMITED;

    Reporter(Environment env, RosterKeeper rosters, HeadCaller heads, LeaderCaller leader, Sources sources) {
        this.env = env;
        this.rosters = rosters;
        this.heads = heads;
        this.leader = leader;
        this.sources = sources;
        run = env.random().nextLong();
        worker = new Worker(env, "reporter", Urgency.RELEASE, this::report);
    }

    void start() {
        worker.start();
    }

    RowAllowance rowAllowance() {
        return rowAllowance;
    }

    void reportSoon() {
        urgent.set(true);
        worker.wake();
    }

    @Override
    public void close() {
        worker.close();
    }

    private Duration report() throws InterruptedException {
        boolean hurried = urgent.getAndSet(false);
        // Read first, so that the report is made under this view or a newer one.
        View seen = sources.views().get();
        NodeReport report = sources.reports().get();
        long version = seen == null ? 0 : seen.version();
        boolean fenced = seen != null && version <= sources.fencedVersion().getAsLong();
        byte[] heartbeat =
                Json.write(new Heartbeat(report, sources.witness().minute(), version, run, ++serial, fenced));
        CompletableFuture<RowAllowance> sent = heads.inUse()
                ? heads.call(
                                PeerMethod.CELL_REPORT,
                                ReportForwarder.request(report.node(), hurried, heartbeat),
                                rosters.heartbeat(),
                                HEDGE)
                        .thenApply(answer -> RowAllowance.readFrom(new ByteReader(answer)))
                : leader.report(List.of(heartbeat)).thenApply(LeaderCaller.Heard::allowance);
        if (LeaderCaller.succeeds(sent)) {
            rowAllowance = sent.join().or(rowAllowance);
            env.sleep(BETWEEN_REPORTS);
            return rosters.heartbeat();
        }
        env.sleep(leader.pause());
        urgent.set(true);
        return Duration.ZERO;
    }
}
