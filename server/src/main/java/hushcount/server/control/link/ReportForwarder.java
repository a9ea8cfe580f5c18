package hushcount.server.control.link;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.view.RowAllowance;
import hushcount.server.view.Worker;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A head's part in reporting: it merges its nodes' heartbeats, and keeps the latest for a leader that is new. */
final class ReportForwarder implements AutoCloseable {
    /** A routine heartbeat waits for others at most this part of its period. */
    private static final int ROUNDS_PER_HEARTBEAT = 4;

    private static final class Held {
        final byte[] heartbeat;
        final long atNanos;
        long heardInTerm = -1;

        Held(byte[] heartbeat, long atNanos) {
            this.heartbeat = heartbeat;
            this.atNanos = atNanos;
        }
    }

    private final Environment env;
    private final RosterKeeper rosters;
    private final LeaderCaller leader;
    private final Worker worker;
    private final Map<String, Held> latest = new TreeMap<>();
    private long term;
    private volatile RowAllowance allowance = RowAllowance.UNKNOWN;

    ReportForwarder(Environment env, RosterKeeper rosters, LeaderCaller leader) {
        this.env = env;
        this.rosters = rosters;
        this.leader = leader;
        worker = new Worker(env, "report-forwarder", Urgency.RELEASE, this::forward);
    }

    /** @param urgent whether a release or a move may be waiting for it */
    static byte[] request(String node, boolean urgent, byte[] heartbeat) {
        return new ByteWriter()
                .writeString(node)
                .writeBoolean(urgent)
                .writeBytes(heartbeat)
                .toByteArray();
    }

    void start() {
        worker.start();
    }

    /** Fails while the leader is out of reach, so that the node tries another head too. */
    CompletableFuture<byte[]> take(byte[] request) {
        ByteReader in = new ByteReader(request);
        String node = in.readString();
        boolean urgent = in.readBoolean();
        boolean first;
        synchronized (this) {
            first = latest.isEmpty();
            latest.put(node, new Held(in.readBytes(), env.nanoTime()));
        }
        if (urgent || first) {
            worker.wake();
        }
        return leader.isInReach()
                ? CompletableFuture.completedFuture(
                        allowance.writeTo(new ByteWriter()).toByteArray())
                : CompletableFuture.failedFuture(new IOException("the controller's leader does not answer"));
    }

    @Override
    public void close() {
        worker.close();
    }

    private Duration forward() throws InterruptedException {
        Duration heartbeat = rosters.heartbeat();
        List<Held> unheard;
        synchronized (this) {
            // An older one would make a dead node look alive.
            latest.values().removeIf(held -> env.nanoTime() - held.atNanos > 2 * heartbeat.toNanos());
            if (latest.isEmpty()) {
                return Duration.ofHours(1);
            }
            unheard = latest.values().stream()
                    .filter(held -> held.heardInTerm != term)
                    .toList();
        }
        if (unheard.isEmpty()) {
            return heartbeat.dividedBy(ROUNDS_PER_HEARTBEAT);
        }
        CompletableFuture<LeaderCaller.Heard> report =
                leader.report(unheard.stream().map(held -> held.heartbeat).toList());
        if (!LeaderCaller.succeeds(report)) {
            env.sleep(leader.pause());
            return Duration.ZERO;
        }
        boolean newLeader = report.join().term() != term;
        term = report.join().term();
        allowance = report.join().allowance();
        unheard.forEach(held -> held.heardInTerm = term);
        env.sleep(Reporter.BETWEEN_REPORTS);
        return newLeader ? Duration.ZERO : heartbeat.dividedBy(ROUNDS_PER_HEARTBEAT);
    }
}
