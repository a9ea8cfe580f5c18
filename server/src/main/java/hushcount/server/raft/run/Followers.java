package hushcount.server.raft.run;

import hushcount.server.raft.FollowerLag;
import hushcount.server.raft.log.EntryLog;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** What a leader has heard of its followers' progress. Raft's own decisions never use it. */
final class Followers {
    /** A busy follower puts some applying off on purpose, and makes up for it in a moment. */
    private static final long HARMLESS_UNAPPLIED_BYTES = 2 * Backlog.MOST_PUT_OFF_BYTES;

    private record Progress(long term, long loggedIndex, long appliedIndex, long heardNanos) {}

    private final Map<String, Progress> heard = new ConcurrentHashMap<>();

    void hear(String node, long term, long loggedIndex, long appliedIndex) {
        heard.put(node, new Progress(term, loggedIndex, appliedIndex, System.nanoTime()));
    }

    /** Of those voters that have answered in this term, and within that time. A dead follower must set no pace. */
    Map<String, FollowerLag> lags(Collection<String> voters, long term, Duration silence, EntryLog log) {
        heard.keySet().retainAll(voters);
        Map<String, FollowerLag> lags = new TreeMap<>();
        heard.forEach((node, progress) -> {
            if (progress.term() == term && System.nanoTime() - progress.heardNanos() < silence.toNanos()) {
                lags.put(node, lagOf(progress, log));
            }
        });
        return lags;
    }

    private static FollowerLag lagOf(Progress progress, EntryLog log) {
        long committed = log.weightThrough(log.getLastCommittedIndex());
        long done = Math.min(
                log.weightThrough(progress.loggedIndex()),
                log.weightThrough(progress.appliedIndex()) + HARMLESS_UNAPPLIED_BYTES);
        // Otherwise each shortening of the log would pass for the follower's progress.
        boolean isWithinLog = Math.min(progress.loggedIndex(), progress.appliedIndex()) + 1 >= log.getStartIndex();
        return new FollowerLag(isWithinLog ? done : 0, Math.max(0, committed - done));
    }
}
