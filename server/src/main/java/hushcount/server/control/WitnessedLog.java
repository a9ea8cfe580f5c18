package hushcount.server.control;

import hushcount.env.Environment;
import hushcount.server.admin.Status;
import hushcount.server.control.ControllerLeader.Office;
import hushcount.server.control.link.WitnessQuorum;
import hushcount.server.control.link.WitnessQuorum.Verdict;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.Change;
import hushcount.server.control.state.ControllerMachine;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.ControllerState.AuditEntry;
import hushcount.server.control.state.Invariants;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.control.witness.Witness.Adopt;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.Roster;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The controller's state during one leader's term. Each change is logged, witnessed and only then posted, and there is no
 * state to decide on until the witnesses have been asked whether the log was rolled back or copied. While too few vouch, the
 * cluster is held.
 */
final class WitnessedLog {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerLeader.class);
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    private final Environment env;
    private final Office office;
    private final NodeReports nodeReports;
    private final WitnessQuorum witnesses;
    private ControllerState state;
    private @Nullable CompletableFuture<Verdict> secondLook;
    private long lookAtNanos;
    private int witnessedMinute = -1;

    /** Creates the cluster if the log is empty, and adopts the roster if an operator has made a newer one. */
    WitnessedLog(Environment env, Office office, NodeReports nodeReports, Roster roster)
            throws ExecutionException, InterruptedException, TimeoutException {
        this.env = env;
        this.office = office;
        this.nodeReports = nodeReports;
        witnesses = new WitnessQuorum(office.peers());
        lookAtNanos = env.nanoTime();
        confirmLead();
        if (office.machine().state() == null) {
            long now = office.clock()
                    .foundingMillis(roster.controller().members())
                    .orElseThrow(() -> new TimeoutException("waiting for the other nodes' clocks"));
            ask(roster.controller().members(), 0, Adopt.UNUSED);
            await(office.replica()
                    .propose(ControllerMachine.encode(
                            Change.between(null, office.founding().create(now), null))));
        }
        state = Objects.requireNonNull(office.machine().state());
        if (roster.version() > state.topology().roster().version()) {
            append(Calendar.rescue(state, roster), null);
        }
        reveal();
    }

    ControllerState state() {
        return state;
    }

    void confirmLead() throws ExecutionException, InterruptedException, TimeoutException {
        await(office.replica().readBarrier());
    }

    /** Returns whether the change was made. */
    boolean commit(Optional<ControllerState> next) throws ExecutionException, InterruptedException, TimeoutException {
        if (next.isEmpty()) {
            return false;
        }
        long decidedOn = state.version();
        // A paused leader can keep its term while the other folders are put back, and a logged release will be shown.
        if (!Objects.equals(next.get().progress().published(), state.progress().published())) {
            heed(witness(0, Adopt.NONE));
        }
        boolean stands = state.version() == decidedOn;
        if (stands) {
            append(next.get(), null);
        }
        reveal();
        return stands;
    }

    /** Ends a hold once a witness that was silent makes enough that vouch. Silence does not block this. */
    void reviewHold() throws ExecutionException, InterruptedException, TimeoutException {
        CompletableFuture<Verdict> look = secondLook;
        if (!isUnvouched()) {
            secondLook = null;
        } else if (look == null) {
            if (env.nanoTime() - lookAtNanos >= 0) {
                secondLook = witnesses.ask(controller().members(), 0, Adopt.NONE);
            }
        } else if (look.isDone()) {
            secondLook = null;
            lookAtNanos = env.nanoTime() + BETWEEN_LOOKS.toNanos();
            heed(look.get());
            reveal();
        }
    }

    /**
     * Whether the controller's move may end. The new members must be able to vouch in the old ones' place, and must not end a
     * hold by knowing less than those.
     */
    boolean mayChangeMembers() throws ExecutionException, InterruptedException, TimeoutException {
        return !isChangingVoters()
                || (!state.progress().copied()
                        && ask(controller().target(), witnessedMinute, Adopt.NONE)
                                .vouched());
    }

    /** Commits what an operator has ordered. */
    void commitOrder(ControllerState next, @Nullable AuditEntry action)
            throws ExecutionException, InterruptedException, TimeoutException {
        // Before the log: a leader that took over in between would find copies, and hold the cluster again.
        if (state.progress().copied() && !next.progress().copied()) {
            witness(next.progress().accountedMinute(), Adopt.ALL);
            // So that each hears of the others' new generations.
            witness(0, Adopt.NONE);
        }
        append(CopiedFolders.notingAnswer(state, next, office.replica().status().lastIndex() + 1), action);
        reveal();
    }

    private void append(ControllerState next, @Nullable AuditEntry action)
            throws ExecutionException, InterruptedException, TimeoutException {
        Invariants.check(state, next);
        byte[] took = await(office.replica().propose(ControllerMachine.encode(Change.between(state, next, action))));
        ControllerState applied = office.machine().state();
        if (took[0] == 0 || applied == null) {
            throw new TimeoutException("another leader has changed the state");
        }
        if (applied.progress().halted() && !state.progress().halted()) {
            Status.Withheld withheld = new Diagnosis(applied, nodeReports).withheld();
            LOG.error("Releases are withheld. {} {}", withheld.reason(), withheld.remedy());
        }
        if (applied.topology().newestRescue() > state.topology().newestRescue()) {
            nodeReports.forgetCounters();
        }
        state = applied;
    }

    private void reveal() throws ExecutionException, InterruptedException, TimeoutException {
        while (witnessedMinute < state.progress().accountedMinute()) {
            witnessedMinute = state.progress().accountedMinute();
            heed(witness(witnessedMinute, Adopt.NONE));
        }
        office.board().post(state.view());
    }

    private void heed(Verdict seen) throws ExecutionException, InterruptedException, TimeoutException {
        nodeReports.doubt(seen.vouched() ? List.of() : seen.doubted());
        if (!seen.vouched() && !isUnvouched()) {
            append(state.with(state.progress().with(Progress.Hold.UNVOUCHED)), null);
        }
        Optional<ControllerState> halted = Calendar.noticeRollback(state, seen.minute(), 0);
        if (halted.isPresent()) {
            append(halted.get(), null);
        }
        if (seen.vouched() && isUnvouched() && !state.progress().rolledBack()) {
            LOG.info("Enough witnesses vouch for the controller's log again");
            append(state.with(state.progress().without(Progress.Hold.UNVOUCHED)), null);
        }
    }

    /** Once the log's voters include the newcomers, most of the members to be must record the minute too. */
    private Verdict witness(int minute, Adopt adopt) throws ExecutionException, InterruptedException, TimeoutException {
        Verdict old = ask(controller().members(), minute, adopt);
        if (!isChangingVoters()) {
            return old;
        }
        Verdict next = ask(controller().target(), minute, adopt);
        return new Verdict(Math.max(old.minute(), next.minute()), old.vouched(), old.doubted());
    }

    private Verdict ask(List<String> nodes, int minute, Adopt adopt)
            throws ExecutionException, InterruptedException, TimeoutException {
        return env.await(witnesses.ask(nodes, minute, adopt), WitnessQuorum.TIMEOUT.plus(STEP_TIMEOUT));
    }

    private boolean isUnvouched() {
        return state.progress().holds().contains(Progress.Hold.UNVOUCHED);
    }

    private boolean isChangingVoters() {
        return controller().moving()
                && office.replica().status().members().containsAll(controller().arriving());
    }

    private Placement controller() {
        return state.topology().roster().controller();
    }

    private <T> T await(CompletableFuture<T> future) throws ExecutionException, InterruptedException, TimeoutException {
        return env.await(future, STEP_TIMEOUT);
    }
}
