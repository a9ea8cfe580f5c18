package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.ledger.SplitCopier.Phase;
import hushcount.server.ledger.state.Ledger;
import hushcount.server.ledger.state.Standing;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.ClusterView;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A node's work before and after splits, and the tidying of idle shards' tables, on a thread of its own and for one shard at a time. On a test clock nobody knows
 * when the minute will end, so nothing is prepared, and a shard pauses for its split.
 */
final class Splits implements AutoCloseable {
    /** From here until the seal, the events of the child's listeners are judged and written twice. */
    private static final long PREPARE_FROM_MILLIS = 40_000;
    /** Until here the release and the children's start need the processor. */
    private static final long TIDY_FROM_MILLIS = 3_000;

    private static final Duration FOLLOWING_GAP = Duration.ofMillis(50);
    private static final Duration IDLE_GAP = Duration.ofMillis(500);

    private final String self;
    private final Map<Integer, Copy> copies;
    private final ClusterView cluster;
    private final ClusterClock clock;

    private final Map<Integer, Ledger> firstStates = new ConcurrentHashMap<>();
    private final Worker worker;

    /** Starts at once. */
    Splits(Environment env, String self, Map<Integer, Copy> copies, ClusterView cluster, ClusterClock clock) {
        worker = new Worker(env, "ledger-splits", this::step);
        this.self = self;
        this.copies = copies;
        this.cluster = cluster;
        this.clock = clock;

        worker.start();
    }

    /** For a leader's next seal; 0 if none. The followers began to prepare at about the same time. */
    int childToSplitOff(Copy copy) {
        boolean isReady = copy.inMemory()
                .map(machine -> machine.splitPhase() == Phase.READY)
                .orElse(true);
        return !clock.flows() || isReady ? copy.shard.splitChild() : 0;
    }

    /** Holds a child's state until its replica starts, which then need not read the seed. */
    void keepFirstState(int child, Ledger state) {
        Optional.ofNullable(firstStates.put(child, state)).ifPresent(Ledger::close);
    }

    boolean hasFirstState(int child) {
        return firstStates.containsKey(child);
    }

    Optional<Ledger> claimFirstState(int child) {
        return Optional.ofNullable(firstStates.remove(child));
    }

    @Override
    public void close() {
        worker.close();
        firstStates.keySet().forEach(this::dropFirstState);
    }

    private Duration step() throws IOException {
        dropUnwantedStates();
        boolean busy = false;
        for (Copy copy : copies.values()) {
            if (copy.machine instanceof LedgerMachine machine) {
                busy |= machine.splitPhase() != Phase.IDLE && machine.copySome();
                busy |= isPastRelease(copy) && machine.tidySome();
            }
        }
        for (Copy copy : copies.values()) {
            if (copy.machine instanceof LedgerMachine machine && !anyIs(Phase.COPYING)) {
                beginWhatIsDue(copy, machine);
            }
        }
        if (busy || anyIs(Phase.COPYING)) {
            return Duration.ZERO;
        }
        return anyIs(Phase.READY) ? FOLLOWING_GAP : IDLE_GAP;
    }

    private boolean anyIs(Phase phase) {
        return copies.values().stream()
                .flatMap(copy -> copy.inMemory().stream())
                .anyMatch(machine -> machine.splitPhase() == phase);
    }

    private void beginWhatIsDue(Copy copy, LedgerMachine machine) throws IOException {
        LedgerShard shard = copy.shard;
        Standing standing = copy.machine.standing();
        if (isPastRelease(copy)) {
            machine.forgetChildsListeners();
        }
        // Otherwise the view or the copy has passed a split that the other has yet to reach.
        if (standing != null && standing.range().equals(shard.range())) {
            if (shard.splitChild() == 0) {
                machine.callOffSplit();
            } else if (clock.flows() && millisIntoMinute(copy) >= PREPARE_FROM_MILLIS) {
                machine.prepareSplit();
            }
        }
    }

    private boolean isPastRelease(Copy copy) {
        return !clock.flows() || millisIntoMinute(copy) >= TIDY_FROM_MILLIS;
    }

    private long millisIntoMinute(Copy copy) {
        return clock.agreedMillis(copy.shard.placement().members()).orElse(0) % Minutes.MILLIS;
    }

    /** A replay splits again, although the child runs already or has moved on. An abandoned day's never starts, and one that only stores never loads. */
    private void dropUnwantedStates() {
        for (int child : firstStates.keySet()) {
            Copy copy = copies.get(child);
            if (!isExpectedHere(child) || (copy != null && copy.machine.standing() != null)) {
                dropFirstState(child);
            }
        }
    }

    private boolean isExpectedHere(int child) {
        View view = cluster.current();
        return view == null
                || view.topology().ledgers().stream()
                        .filter(shard -> shard.id() == child || shard.splitChild() == child)
                        .anyMatch(shard -> shard.placement().heldBy(self) && !shard.isOnlyStoredBy(self));
    }

    private void dropFirstState(int child) {
        claimFirstState(child).ifPresent(Ledger::close);
    }
}
