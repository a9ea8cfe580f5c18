package hushcount.server.raft.run;

import hushcount.server.raft.FollowerLag;
import hushcount.server.raft.log.EntryLog;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** What a leader has heard of its followers' progress. No election or commit rests on it. */
final class Followers {
    /** A busy follower puts some applying off on purpose, and makes up for it in a moment. */
    private static final long HARMLESS_UNAPPLIED_BYTES = 2 * Backlog.MOST_PUT_OFF_BYTES;

    private record Progress(long term, long loggedIndex, long appliedIndex, long heardNanos, long loggedNanos) {}

    private final Map<String, Progress> heard = new ConcurrentHashMap<>();

    private final Map<String, Duration> lastBatchTimes = new ConcurrentHashMap<>();

    final RoundTrips roundTrips;

    Followers(RoundTrips roundTrips) {
        this.roundTrips = roundTrips;
    }

    void hear(String node, long term, long loggedIndex, long appliedIndex, boolean hasAll) {
        long now = System.nanoTime();
        Progress before = heard.get(node);
        long loggedNanos = before == null || hasAll || loggedIndex > before.loggedIndex() ? now : before.loggedNanos();
        heard.put(node, new Progress(term, loggedIndex, appliedIndex, now, loggedNanos));
    }

    void tookForABatch(String node, Duration time) {
        lastBatchTimes.put(node, time);
    }

    /** About how long it needs at most to log all entries up to that one, since a batch holds one at least. */
    Duration timeToLog(String node, long lastIndex) {
        Progress progress = heard.get(node);
        long lacking = progress == null ? 0 : Math.max(0, lastIndex - progress.loggedIndex());
        return lastBatchTimes.getOrDefault(node, Duration.ZERO).multipliedBy(lacking);
    }

    /** Whether within that time it has logged more, or had nothing left to log. */
    boolean takesEntries(String node, long term, Duration time) {
        Progress progress = heard.get(node);
        return progress != null
                && progress.term() == term
                && System.nanoTime() - progress.loggedNanos() < time.toNanos();
    }

    /** Of those voters that have answered in this term, and within that time. A dead follower must set no pace. */
    Map<String, FollowerLag> lags(Collection<String> voters, long term, Duration silence, EntryLog log) {
        heard.keySet().retainAll(voters);
        lastBatchTimes.keySet().retainAll(voters);
        Map<String, Progress> answering = new TreeMap<>(heard);
        answering
                .values()
                .removeIf(progress ->
                        progress.term() != term || System.nanoTime() - progress.heardNanos() >= silence.toNanos());
        // Every commit waits for a sole follower, so only the log's end shows what that one lacks.
        long due = log.weightThrough(answering.size() == 1 ? log.getNextIndex() - 1 : log.getLastCommittedIndex());
        Map<String, FollowerLag> lags = new TreeMap<>();
        answering.forEach((node, progress) -> lags.put(node, lagOf(progress, due, log)));
        return lags;
    }

    private static FollowerLag lagOf(Progress progress, long dueBytes, EntryLog log) {
        long done = Math.min(
                log.weightThrough(progress.loggedIndex()),
                log.weightThrough(progress.appliedIndex()) + HARMLESS_UNAPPLIED_BYTES);
        // Otherwise each shortening of the log would pass for the follower's progress.
        boolean isWithinLog = Math.min(progress.loggedIndex(), progress.appliedIndex()) + 1 >= log.getStartIndex();
        return new FollowerLag(isWithinLog ? done : 0, Math.max(0, dueBytes - done));
    }
}
