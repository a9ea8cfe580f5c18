package hushcount.server.raft.run;

import hushcount.env.Clock;
import hushcount.server.raft.Tuning;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a leader which node is behind a congested link. A follower is <em>far</em> if it keeps answering, but for seconds has not once
 * done so promptly. If all are far, the link may be the leader's own.
 */
final class RoundTrips {
    /** It begins with an answer, and ends with a call, so that the late answers of one pause span no time. */
    private record SlowSpell(long term, long firstAnswerNanos, long lastCallNanos) {}

    private final Clock clock;
    private final Tuning tuning;
    private final Map<String, SlowSpell> spells = new HashMap<>();

    RoundTrips(Clock clock, Tuning tuning) {
        this.clock = clock;
        this.tuning = tuning;
    }

    /** A late answer counts only if the call needed no disk. */
    synchronized void answered(String node, long term, long sentNanos, boolean neededDisk) {
        long now = clock.nanoTime();
        SlowSpell before = spells.get(node);
        if (now - sentNanos <= tuning.promptAnswer().toNanos()) {
            spells.remove(node);
        } else if (!neededDisk) {
            long firstNanos = before != null && goesOn(before, term) ? before.firstAnswerNanos() : now;
            spells.put(node, new SlowSpell(term, firstNanos, sentNanos));
        }
    }

    synchronized boolean isFar(String node, long term) {
        SlowSpell spell = spells.get(node);
        return spell != null
                && goesOn(spell, term)
                && spell.lastCallNanos() - spell.firstAnswerNanos()
                        >= tuning.rollCall().toNanos();
    }

    private boolean goesOn(SlowSpell spell, long term) {
        return spell.term() == term
                && clock.nanoTime() - spell.lastCallNanos()
                        < tuning.longSilence().toNanos();
    }
}
