package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.stream.Stream;

/** The thread that runs the {@link SealAudit}s of a node's copies. The files' upkeep will not do, since a checkpoint can take minutes. */
final class SealAuditor implements AutoCloseable {
    /** A seal wakes it. This is for a copy that has loaded its seals from a snapshot. */
    private static final Duration LONGEST_REST = Duration.ofMillis(250);

    private final ClusterView cluster;
    private final Collection<Copy> copies;
    private final Worker worker;

    /** Starts at once. The collection is a live view. */
    SealAuditor(Environment env, ClusterView cluster, Collection<Copy> copies) {
        this.cluster = cluster;
        this.copies = copies;
        worker = new Worker(env, "ledger-audit", Urgency.RELEASE, this::auditAll);
        worker.start();
    }

    void wake() {
        worker.wake();
    }

    @Override
    public void close() {
        worker.close();
    }

    /** One copy's audit is enough for a release. So the leaders go first, and the followers' turn is mostly over before it comes. */
    private Duration auditAll() throws IOException {
        IOException failure = null;
        for (Copy copy : Stream.concat(copies.stream().filter(each -> each.replica.isLeader()), copies.stream())
                .distinct()
                .toList()) {
            View view = cluster.current();
            try {
                if (view != null && copy.machine.auditSeals(view.progress().firstUnagreedMinute())) {
                    cluster.reportSoon();
                }
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
        return LONGEST_REST;
    }
}
