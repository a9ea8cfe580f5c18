package hushcount.server.control;

import hushcount.env.Environment;
import hushcount.server.admin.Status;
import hushcount.server.control.ControllerLeader.Office;
import hushcount.server.control.ControllerState.AuditEntry;
import hushcount.server.view.Progress;
import hushcount.server.view.Roster;
import java.time.Duration;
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
 * state to decide on until a majority of witnesses have shown that the log was not rolled back or copied.
 */
final class WitnessedLog {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerLeader.class);
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(3);

    private final Environment env;
    private final Office office;
    private final NodeReports nodeReports;
    private ControllerState state;
    private int witnessedMinute = -1;

    /** Creates the cluster if the log is empty, and adopts the roster if an operator has made a newer one. */
    WitnessedLog(Environment env, Office office, NodeReports nodeReports, Roster roster)
            throws ExecutionException, InterruptedException, TimeoutException {
        this.env = env;
        this.office = office;
        this.nodeReports = nodeReports;
        confirmLead();
        if (office.machine().state() == null) {
            long now = office.clock()
                    .agreedMillis(roster.controller().members())
                    .orElseThrow(() -> new TimeoutException("waiting for the other nodes' clocks"));
            await(office.replica()
                    .propose(ControllerMachine.encode(
                            Change.between(null, Calendar.create(office.genesis(), now), null))));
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

    /** Returns whether there was a change. */
    boolean commit(Optional<ControllerState> next) throws ExecutionException, InterruptedException, TimeoutException {
        if (next.isPresent()) {
            append(next.get(), null);
            reveal();
        }
        return next.isPresent();
    }

    /** Commits what an operator has ordered. */
    void commitOrder(ControllerState next, @Nullable AuditEntry action)
            throws ExecutionException, InterruptedException, TimeoutException {
        // Before the log: a leader that took over in between would find copies, and hold the cluster again.
        if (state.progress().copied() && !next.progress().copied()) {
            witness(new Witness.Request(next.progress().accountedMinute(), true));
        }
        append(next, action);
        reveal();
    }

    private void append(ControllerState next, @Nullable AuditEntry action)
            throws ExecutionException, InterruptedException, TimeoutException {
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
        while (witnessedMinute < state.progress().accountedMinute()
                && !state.progress().copied()) {
            int minute = state.progress().accountedMinute();
            Witness.Answer seen = witness(new Witness.Request(minute, false));
            if (!seen.vouches()) {
                append(state.with(state.progress().with(Progress.Hold.COPIED)), null);
            }
            witnessedMinute = minute;
            Optional<ControllerState> halted = Calendar.noticeRollback(state, seen.minute(), 0);
            if (halted.isPresent()) {
                append(halted.get(), null);
            }
        }
        office.board().post(state.view());
    }

    private Witness.Answer witness(Witness.Request request)
            throws ExecutionException, InterruptedException, TimeoutException {
        return await(WitnessQuorum.ask(office.peers(), state.topology().roster().controller(), request, STEP_TIMEOUT));
    }

    private <T> T await(CompletableFuture<T> future) throws ExecutionException, InterruptedException, TimeoutException {
        return env.await(future, STEP_TIMEOUT);
    }
}
