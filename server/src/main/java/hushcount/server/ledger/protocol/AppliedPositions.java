package hushcount.server.ledger.protocol;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Which positions a shard's history has passed through, as far as one copy has applied it since its process began. Positions only rise,
 * and skip only where an epoch opens. So one that lies in such a gap belongs to a history that was lost. Thread-safe.
 */
public final class AppliedPositions {
    private static final int MOST_GAPS = 256;

    /** In the order of their weight: one copy's finding stands against another's later one. */
    public enum Finding {
        LOST,
        PASSED,
        /** It lies before all that the copy remembers. */
        FORGOTTEN,
        NOT_YET
    }

    private record Gap(Position after, Position before) {}

    private final Deque<Gap> gaps = new ArrayDeque<>();
    private Position knownFrom = Position.START;
    private Position newest = Position.START;

    /** A copy that loads an older snapshot applies the same entries again, so nothing is taken back. */
    public synchronized void load(Position loaded) {
        if (loaded.isAfter(newest)) {
            knownFrom = new Position(loaded.epoch(), 0);
            newest = loaded;
        }
    }

    public synchronized void apply(Position next) {
        if (!next.isAfter(newest)) {
            return;
        }
        if (next.opensEpoch()) {
            gaps.add(new Gap(newest, next));
            if (gaps.size() > MOST_GAPS) {
                Position dropped = gaps.remove().before();
                knownFrom = dropped.isAfter(knownFrom) ? dropped : knownFrom;
            }
        }
        newest = next;
    }

    public synchronized Position newest() {
        return newest;
    }

    public synchronized Finding find(Position sought) {
        if (sought.isAfter(newest)) {
            return Finding.NOT_YET;
        }
        if (gaps.stream()
                .anyMatch(gap -> sought.isAfter(gap.after()) && gap.before().isAfter(sought))) {
            return Finding.LOST;
        }
        return knownFrom.isAfter(sought) ? Finding.FORGOTTEN : Finding.PASSED;
    }
}
