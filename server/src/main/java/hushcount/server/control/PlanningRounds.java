package hushcount.server.control;

import hushcount.env.Clock;
import hushcount.server.control.placement.Planner;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.reports.Silence;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.view.Cells;
import hushcount.server.view.Roster;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** When a leader runs the {@link Planner}. Every change goes to every node, so changes are spaced, and a release goes first. */
final class PlanningRounds {
    private static final int PLANS_PER_HEARTBEAT = 4;
    /** After a minute's end, planning waits this long at most for the release. */
    private static final long RELEASE_FIRST_MILLIS = 2000;

    private static final int PLANNING_TIME_DIVISOR = 20;
    /** About what it takes a small leader to send one node a change and hear back. */
    private static final long TELLING_MILLIS_PER_CALLER = 5;

    private final Clock clock;
    private final Replica replica;
    private final WitnessedLog log;
    private final NodeReports nodeReports;
    private long planAtMillis;
    private long listedMillis;
    private long plannedVersion;
    private boolean unplannedReport;

    PlanningRounds(Clock clock, Replica replica, WitnessedLog log, NodeReports nodeReports) {
        this.clock = clock;
        this.replica = replica;
        this.log = log;
        this.nodeReports = nodeReports;
        listedMillis = steadyMillis();
        planAtMillis = listedMillis;
    }

    void noteNewReport() {
        unplannedReport = true;
    }

    /** @param releaseAwaitedMillis empty unless a release is due */
    void runIfDue(OptionalLong releaseAwaitedMillis) throws ExecutionException, InterruptedException, TimeoutException {
        log.reviewHold();
        long awaitedMillis = releaseAwaitedMillis.orElse(Long.MAX_VALUE);
        boolean releasing = awaitedMillis < RELEASE_FIRST_MILLIS;
        listChildren(releasing ? awaitedMillis : Long.MAX_VALUE);
        if (steadyMillis() >= planAtMillis && !releasing) {
            plan();
        }
    }

    /** Between two rounds the cluster could look settled with moves still to come. */
    void runBeforeStatus() throws ExecutionException, InterruptedException, TimeoutException {
        if ((unplannedReport || plannedVersion != log.state().version())
                && new Diagnosis(log.state(), nodeReports).movingShards() == 0) {
            plan();
        }
    }

    /** Producers wait for this, but a flurry of changes would hold up the release. */
    private void listChildren(long releaseAwaitedMillis)
            throws ExecutionException, InterruptedException, TimeoutException {
        long gap = TELLING_MILLIS_PER_CALLER * Cells.controllerCallers(roster());
        if (Math.min(releaseAwaitedMillis, steadyMillis() - listedMillis) >= gap
                && log.commit(Planner.listChildren(log.state(), nodeReports))) {
            listedMillis = steadyMillis();
        }
    }

    private void plan() throws ExecutionException, InterruptedException, TimeoutException {
        ReplicaStatus group = replica.status();
        List<String> voters = group.membersSettled() && log.mayChangeMembers() ? group.members() : List.of();
        long start = steadyMillis();
        unplannedReport = false;
        plannedVersion = log.state().version();
        nodeReports.watchMoves(log.state().view());
        Optional<ControllerState> next = Planner.next(log.state(), nodeReports, voters);
        long end = steadyMillis();
        long gap = Silence.heartbeat(roster().nodes().size()).toMillis() / PLANS_PER_HEARTBEAT;
        planAtMillis = end + Math.max(gap, PLANNING_TIME_DIVISOR * (end - start));
        log.commit(next);
        replica.changeMembers(roster().controller().target());
    }

    private Roster roster() {
        return log.state().topology().roster();
    }

    private long steadyMillis() {
        return clock.nanoTime() / 1_000_000;
    }
}
