package hushcount.server.ledger;

import hushcount.env.Urgency;
import java.io.IOException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Lets one shard at a time take a step of its files' upkeep, so that the node needs the memory for only one checkpoint. Thread-safe. */
final class UpkeepTurn {
    interface Step {
        /** Returns whether any work was due. */
        boolean run() throws IOException;
    }

    private final Lock turn = new ReentrantLock(true);

    boolean take(Step step) throws IOException {
        turn.lock();
        try {
            return step.run();
        } finally {
            turn.unlock();
        }
    }

    /**
     * For a thread that applies entries, which Raft ranks anew for each entry. A follower's may rank so low that one checkpoint takes
     * half a minute on a busy core, and the shards that the node leads would have no upkeep meanwhile.
     */
    void takeUrgently(Step step) throws IOException {
        Urgency.VERDICT.adopt();
        take(step);
    }
}
