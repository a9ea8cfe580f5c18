package hushcount.server.shuffle.feed;

import hushcount.wire.SipHash;
import java.nio.charset.StandardCharsets;

/**
 * When one node polls another. Every node polls every other, so polls are rare in a large cluster, and each pair has its
 * own phase, which spreads the work evenly. They quicken towards the minute's end, to leave the seal few rows to carry.
 *
 * @param phase from 0 to 1
 */
record PollSchedule(int nodes, double phase) {
    static final int SHORTEST_PACE_MILLIS = 1_000;
    private static final int SHORTEST_PAUSE_MILLIS = 15;

    private static final int LONGEST_PACE_MILLIS = 10_000;
    /** Keeps a node at about 20 polls a second, until the longest pace is reached. */
    private static final int PACE_MILLIS_PER_NODE = 50;
    /** The last polls before the seal come after the ledgers' last cut, and at about 600 a second at most. */
    private static final int SHORTEST_CLOSING_MILLIS = 350;

    private static final double CLOSING_MILLIS_PER_NODE = 2.5;
    private static final double QUICKENING = 2.5;
    private static final int SHORTEST_WAIT_MILLIS = 50;
    private static final int PAUSE_MILLIS_PER_NODE = 4;
    /** A first poll costs both ends a TLS handshake, of which a core can make only so many at once. */
    private static final int HANDSHAKES_AT_ONCE = 64;

    private static final int MILLIS_PER_HANDSHAKE = 30;

    static PollSchedule between(String self, String other, int nodes) {
        long hash = SipHash.hash64(0, 0, (self + " " + other).getBytes(StandardCharsets.UTF_8));
        return new PollSchedule(nodes, (hash >>> 1) / 0x1p63);
    }

    int paceMillis() {
        return Math.clamp((long) nodes * PACE_MILLIS_PER_NODE, SHORTEST_PACE_MILLIS, LONGEST_PACE_MILLIS);
    }

    /** From a node's start until its first poll. */
    int startMillis() {
        return (int) (phase * Math.max(0, nodes - HANDSHAKES_AT_ONCE) * MILLIS_PER_HANDSHAKE);
    }

    /** How long a poll may be held. It ends at a fixed point of the minute, so that pulls fall back into step. */
    int waitMillis(int untilMinuteEnds) {
        int point = nextPoint(untilMinuteEnds);
        return untilMinuteEnds - point + (point == 0 ? SHORTEST_PACE_MILLIS : 0);
    }

    /** How long to put off a poll that would only be held. Pulls gather meanwhile, and a release goes out undisturbed. */
    int pauseMillis(int untilMinuteEnds) {
        int halfWay = (untilMinuteEnds - nextPoint(untilMinuteEnds)) / 2;
        return Math.max(SHORTEST_PAUSE_MILLIS, Math.min(halfWay, nodes * PAUSE_MILLIS_PER_NODE));
    }

    /** Counted back from the minute's end; 0 if only the seal is left. */
    private int nextPoint(int untilMinuteEnds) {
        double closing = Math.max(SHORTEST_CLOSING_MILLIS, nodes * CLOSING_MILLIS_PER_NODE);
        int next = 0;
        int point = (int) (closing / Math.pow(QUICKENING, phase));
        while (point <= untilMinuteEnds - SHORTEST_WAIT_MILLIS) {
            next = point;
            point = Math.min((int) (point * QUICKENING), point + paceMillis());
        }
        return next;
    }
}
