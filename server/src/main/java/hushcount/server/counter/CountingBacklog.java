package hushcount.server.counter;

import hushcount.env.Clock;
import java.time.Duration;
import java.util.BitSet;

/**
 * Tells for how long the counters have failed to keep up with the ledgers. They cannot see how many rows wait, only that a round
 * of counting was <em>late</em>: it took long, or a ledger's answer was full, so that more rows were probably ready. Thread-safe.
 */
final class CountingBacklog {
    /** Counters that keep up make four rounds in this time. A backlog ends at the latest when it passes without a late one. */
    private static final long LONG_NANOS = Duration.ofSeconds(1).toNanos();

    private final Clock clock;

    /** The ledgers whose last answer was full, or took long to count. */
    private final BitSet withMoreRows = new BitSet();

    /** The ledgers whose newest rows the counters have reached at some time since a copy was last loaded. */
    private final BitSet reached = new BitSet();

    private final BitSet ofRound = new BitSet();
    private boolean inRound;
    private boolean roundHasFullAnswer;
    private boolean isRecount;
    private long roundBeganNanos;
    private long behindSinceNanos;
    private long behindUntilNanos;

    CountingBacklog(Clock clock) {
        this.clock = clock;
        behindUntilNanos = clock.nanoTime();
    }

    synchronized void roundBegins() {
        inRound = true;
        ofRound.clear();
        roundHasFullAnswer = false;
        roundBeganNanos = clock.nanoTime();
        if (roundBeganNanos - behindUntilNanos >= 0) {
            behindSinceNanos = roundBeganNanos;
            withMoreRows.clear();
            isRecount = reached.isEmpty();
        }
    }

    synchronized void noteAnswer(int ledger, boolean isFull) {
        ofRound.set(ledger);
        roundHasFullAnswer |= isFull;
        isRecount |= !reached.get(ledger) && isFull;
        withMoreRows.set(ledger, isFull);
        if (!isFull) {
            reached.set(ledger);
        }
    }

    synchronized void roundEnds() {
        inRound = false;
        long now = clock.nanoTime();
        boolean tookLong = now - roundBeganNanos > LONG_NANOS;
        if (tookLong) {
            withMoreRows.or(ofRound);
        }
        if (roundHasFullAnswer || tookLong) {
            behindUntilNanos = now + LONG_NANOS;
        } else if (!ofRound.isEmpty() && withMoreRows.isEmpty()) {
            behindUntilNanos = now;
        }
    }

    /** A copy that was loaded has all rows since its last saved minute before it. */
    synchronized void noteLoadedCopy() {
        reached.clear();
        isRecount = true;
    }

    /** Whether the backlog is of rows that piled up while a copy was away, and so shows no overload. */
    synchronized boolean isRecount() {
        return isRecount;
    }

    /** Zero while they keep up. */
    synchronized Duration age() {
        long now = clock.nanoTime();
        boolean isBehind = now - behindUntilNanos < 0 || (inRound && now - roundBeganNanos > LONG_NANOS);
        return Duration.ofNanos(isBehind ? now - behindSinceNanos : 0);
    }
}
