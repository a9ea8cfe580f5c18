package hushcount.server.ledger.feed;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.cluster.ClusterView;
import hushcount.server.cluster.LedgerShard;
import hushcount.server.cluster.View;
import hushcount.server.cluster.Worker;
import hushcount.server.config.Minutes;
import hushcount.server.ledger.outbox.Cursor;
import hushcount.server.ledger.outbox.Outbox;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The counters' end of the feed. One thread gathers the open pulls into a poll for each node. Clocks only pace the
 * polls, so a wrong one costs time and messages, never rows.
 */
public final class PeerFeed implements DeltaFeed, AutoCloseable {
    private static final int GRACE_MILLIS = 3_000;
    private static final int SUSPICION_MILLIS = 5_000;
    private static final int TICK_MILLIS = 100;
    /** About what a poll and its rows take on a busy core. While many seals are still to come, none is late. */
    private static final int MILLIS_PER_OVERDUE_PULL = 1;

    /** From this long before a minute's end, leaders are asked, which have the seals first. */
    private static final int CLOSING_MILLIS = 5_000;

    private final Environment env;
    private final Peers peers;
    private final ClusterView cluster;
    /** Holds a task for each open pull and each poll at most. */
    private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();

    private final Worker worker;
    private final List<Pull> pulls = new ArrayList<>();
    private final Map<String, Draft> drafts = new HashMap<>();
    private final Map<Integer, String> leaders = new HashMap<>();
    private final Map<String, Long> suspectUntil = new HashMap<>();
    private final Map<Integer, List<String>> holders = new HashMap<>();
    private long topologyVersion = -1;
    private long startedAt;
    private long ownCopiesLagUntil = Long.MIN_VALUE;
    private int newestSeal;

    /** A poll that pulls may still join. */
    private record Draft(List<Pull> pulls, Rhythm rhythm, long earliestAt, long latestAt) {
        long dueAt(int lastOver) {
            for (Pull pull : pulls) {
                if (pull.ask.from().openMinute() <= lastOver) {
                    return earliestAt;
                }
            }
            return latestAt;
        }
    }

    public PeerFeed(Environment env, Peers peers, ClusterView cluster) {
        this.env = env;
        worker = new Worker(env, "ledger-feed", Urgency.RELEASE, this::step);
        this.peers = peers;
        this.cluster = cluster;
        worker.start();
    }

    @Override
    public CompletableFuture<Outcome> pull(Cursor from, int[] counterShards) {
        Pull pull = new Pull(new Poll.Ask(from, counterShards));
        post(() -> pulls.add(pull));
        return pull.outcome;
    }

    /** How a cursor relates to what one node's replica has applied. */
    public CompletableFuture<Outbox.Relation> locate(String node, Cursor cursor) {
        return call(node, new Poll(0, List.of(new Poll.Ask(cursor, new int[0]))))
                .thenApply(replies -> replies.getFirst().relation());
    }

    @Override
    public void close() {
        worker.close();
    }

    private void post(Runnable task) {
        inbox.add(task);
        worker.wake();
    }

    private Duration step() {
        for (Runnable task = inbox.poll(); task != null; task = inbox.poll()) {
            task.run();
        }
        pulls.removeIf(pull -> pull.outcome.isDone());
        View view = cluster.current();
        if (view == null) {
            return Duration.ofMillis(TICK_MILLIS);
        }
        long now = steadyMillis();
        follow(view, now);
        long testMillis = view.progress().testClockMillis();
        int lastOver = Math.max(newestSeal, Minutes.of(testMillis == 0 ? env.currentTimeMillis() : testMillis) - 1);
        long next = Math.min(draft(view, lastOver, now), sendDue(view, lastOver, now));
        return Duration.ofMillis(Math.max(1, next - now));
    }

    /** A child is on its parent's nodes, and may seal before the controller lists it. */
    private void follow(View view, long now) {
        if (view.topology().version() != topologyVersion) {
            startedAt = topologyVersion < 0 ? now : startedAt;
            topologyVersion = view.topology().version();
            holders.clear();
            for (LedgerShard shard : view.topology().ledgers()) {
                holders.put(shard.id(), shard.placement().holders());
                holders.putIfAbsent(shard.splitChild(), shard.placement().holders());
            }
            leaders.keySet().retainAll(holders.keySet());
        }
    }

    /** Adds each pull that is ready to a draft, and returns when to look again. */
    private long draft(View view, int lastOver, long now) {
        int crowdMillis = 0;
        for (Pull pull : pulls) {
            if (pull.ask.from().openMinute() <= lastOver) {
                pull.fallOverdue(now);
                crowdMillis += MILLIS_PER_OVERDUE_PULL;
            }
        }
        long next = now + TICK_MILLIS;
        boolean unhurried = !onTestClock(view) && untilMinuteEnds() > CLOSING_MILLIS && now > ownCopiesLagUntil;
        for (Pull pull : pulls) {
            String node = pull.readyAt(crowdMillis) <= now
                    ? pull.choose(
                            ranked(pull.ask.from(), unhurried && pull.ask.from().openMinute() > lastOver, now),
                            now,
                            crowdMillis,
                            view.topology().roster().nodes().size())
                    : null;
            if (node != null) {
                pull.sentTo(node, now);
                drafts.computeIfAbsent(node, _ -> newDraft(view, node, now))
                        .pulls()
                        .add(pull);
            }
            next = Math.min(next, pull.readyAt(crowdMillis));
        }
        return next;
    }

    private Draft newDraft(View view, String node, long now) {
        Rhythm rhythm = Rhythm.between(
                peers.self(), node, view.topology().roster().nodes().size());
        int pause = onTestClock(view) ? Rhythm.SHORTEST_PAUSE_MILLIS : rhythm.pauseMillis(untilMinuteEnds());
        long earliest = Math.max(now + 1, startedAt + rhythm.startMillis());
        return new Draft(new ArrayList<>(), rhythm, earliest, Math.max(earliest, now + pause));
    }

    /** Returns when the next draft is due. */
    private long sendDue(View view, int lastOver, long now) {
        long next = Long.MAX_VALUE;
        for (Iterator<Map.Entry<String, Draft>> all = drafts.entrySet().iterator(); all.hasNext(); ) {
            Map.Entry<String, Draft> entry = all.next();
            Draft draft = entry.getValue();
            if (draft.dueAt(lastOver) > now) {
                next = Math.min(next, draft.dueAt(lastOver));
            } else {
                Rhythm rhythm = draft.rhythm();
                send(
                        entry.getKey(),
                        draft.pulls(),
                        onTestClock(view) ? rhythm.paceMillis() : rhythm.waitMillis(untilMinuteEnds()));
                all.remove();
            }
        }
        return next;
    }

    /** A shard's replicas, the best to ask first. This node's own costs no network. */
    private List<String> ranked(Cursor from, boolean unhurried, long now) {
        List<String> nodes = new ArrayList<>(holders.getOrDefault(from.shard(), List.of()));
        nodes.sort(Comparator.comparing((String node) -> suspectUntil.getOrDefault(node, now) > now)
                .thenComparing(node -> !(unhurried && node.equals(peers.self())))
                .thenComparing(node -> !node.equals(leaders.get(from.shard()))));
        return nodes;
    }

    private void send(String node, List<Pull> drafted, int waitMillis) {
        List<Pull> sharing =
                drafted.stream().filter(pull -> !pull.outcome.isDone()).toList();
        if (!sharing.isEmpty()) {
            Poll poll =
                    new Poll(waitMillis, sharing.stream().map(pull -> pull.ask).toList());
            var _ = call(node, poll).whenComplete((replies, _) -> post(() -> receive(node, sharing, replies)));
        }
    }

    private CompletableFuture<List<Reply>> call(String node, Poll poll) {
        Duration timeout = Duration.ofMillis((long) poll.waitMillis() + GRACE_MILLIS);
        return peers.call(Peers.Lane.DELTAS, node, PeerMethod.POLL_ROWS, poll.encode(), timeout)
                .thenApply(Reply::decodeAll);
    }

    private void receive(String node, List<Pull> sharing, @Nullable List<Reply> replies) {
        long now = steadyMillis();
        if (replies == null) {
            suspectUntil.put(node, now + SUSPICION_MILLIS);
        } else {
            suspectUntil.remove(node);
        }
        for (int index = 0; index < sharing.size(); index++) {
            Pull pull = sharing.get(index);
            if (replies == null) {
                pull.avoid(node);
            } else if (!pull.outcome.isDone()) {
                take(pull, node, replies.get(index), now);
            }
            pull.heardFrom(node);
        }
    }

    private void take(Pull pull, String node, Reply reply, long now) {
        if (reply.leader().isEmpty()) {
            pull.avoid(node);
            leaders.remove(pull.ask.from().shard(), node);
        } else {
            leaders.put(pull.ask.from().shard(), reply.leader());
        }
        switch (reply.relation()) {
            case BEHIND -> {
                for (String overtaken : pull.asking.subList(0, pull.asking.indexOf(node))) {
                    suspectUntil.put(overtaken, now + SUSPICION_MILLIS);
                }
                newestSeal = Math.max(newestSeal, reply.deltas().next().sealedMinute());
                pull.outcome.complete(reply.deltas());
            }
            case TRIMMED -> pull.avoid(node, DeadEnd.TRIMMED);
            case DIVERGED -> pull.avoid(node, DeadEnd.DIVERGED);
            case AHEAD -> {
                if (node.equals(peers.self())) {
                    ownCopiesLagUntil = now + SUSPICION_MILLIS;
                }
            }
            case AT_END -> {}
        }
    }

    private static boolean onTestClock(View view) {
        return view.progress().testClockMillis() != 0;
    }

    private int untilMinuteEnds() {
        return (int) (Minutes.MILLIS - env.currentTimeMillis() % Minutes.MILLIS);
    }

    private long steadyMillis() {
        return TimeUnit.NANOSECONDS.toMillis(env.nanoTime());
    }
}
