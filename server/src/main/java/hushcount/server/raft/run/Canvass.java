package hushcount.server.raft.run;

import hushcount.env.Clock;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * The votes that a candidate has been given in one term. A voter may restart and forget its vote. Its gate then waits out
 * the window, and learns of the term from the others that have voted. It would miss one that votes later, so such a vote
 * counts only once the voters before it have confirmed theirs.
 */
final class Canvass {
    private final Clock clock;
    private final long term;
    private final long endNanos;
    private final Set<String> granted = new HashSet<>();

    /** To be made before the first voter is asked. */
    Canvass(Clock clock, long term, Duration window) {
        this.clock = clock;
        this.term = term;
        endNanos = clock.nanoTime() + window.toNanos();
    }

    long term() {
        return term;
    }

    /** Notes a vote, and returns the voters that must give theirs again before it counts. */
    synchronized Set<String> grantedBy(String voter) {
        granted.add(voter);
        // This one too, since its answer may have been long on its way.
        return clock.nanoTime() - endNanos < 0 || granted.size() == 1 ? Set.of() : Set.copyOf(granted);
    }
}
