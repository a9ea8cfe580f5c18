package hushcount.server.ledger.feed;

import hushcount.server.cluster.ClusterView;
import hushcount.server.cluster.LedgerShard;
import hushcount.server.cluster.View;
import hushcount.server.cluster.Worker;
import hushcount.server.config.Minutes;
import hushcount.server.ledger.outbox.Cursor;
import hushcount.server.ledger.outbox.Outbox;
import hushcount.server.peer.Peers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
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
    /** The last poll before the seal returns this long before the minute ends, just after the ledgers' last cut. */
    private static final int LAST_POLL_MILLIS = 400;

    private static final int SHORTEST_PACE_MILLIS = 1_000;
    private static final int LONGEST_PACE_MILLIS = 10_000;
    /** Keeps a node at about 80 polls a second, however many nodes there are. */
    private static final int PACE_MILLIS_PER_NODE = 12;

    private static final int SHORTEST_WAIT_MILLIS = 50;
    private static final int GRACE_MILLIS = 3_000;
    private static final int SUSPICION_MILLIS = 5_000;
    private static final int TICK_MILLIS = 100;

    private final Peers peers;
    private final ClusterView cluster;
    /** Holds a task for each open pull and each poll at most. */
    private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();

    private final Worker worker = new Worker("ledger-feed", this::step);
    private final List<Pull> pulls = new ArrayList<>();
    private final Map<Integer, String> leaders = new HashMap<>();
    private final Map<String, Long> suspectUntil = new HashMap<>();
    private final Map<Integer, List<String>> holders = new HashMap<>();
    private long topologyVersion = -1;
    private int newestSeal;

    public PeerFeed(Peers peers, ClusterView cluster) {
        this.peers = peers;
        this.cluster = cluster;
        worker.start();
    }

    @Override
    public CompletableFuture<Outcome> pull(Cursor from, int[] counterShards) {
        Pull pull = new Pull(new Poll.Ask(from, counterShards), steadyMillis());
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
        long now = steadyMillis();
        long next = now + TICK_MILLIS;
        if (view != null) {
            follow(view);
            for (Map.Entry<String, List<Pull>> poll : gather(view, now).entrySet()) {
                if (poll.getValue().stream().anyMatch(pull -> pull.dueAt() <= now)) {
                    send(poll.getKey(), poll.getValue(), waitMillis(view), now);
                }
            }
            for (Pull pull : pulls) {
                next = Math.min(next, pull.dueAt());
            }
        }
        return Duration.ofMillis(Math.max(1, next - now));
    }

    /** A child is on its parent's nodes, and may seal before the controller lists it. */
    private void follow(View view) {
        if (view.topology().version() != topologyVersion) {
            topologyVersion = view.topology().version();
            holders.clear();
            for (LedgerShard shard : view.topology().ledgers()) {
                holders.put(shard.id(), shard.placement().holders());
                holders.putIfAbsent(shard.splitChild(), shard.placement().holders());
            }
            leaders.keySet().retainAll(holders.keySet());
        }
    }

    private Map<String, List<Pull>> gather(View view, long now) {
        long testMillis = view.progress().testClockMillis();
        int lastOver = Math.max(newestSeal, Minutes.of(testMillis == 0 ? System.currentTimeMillis() : testMillis) - 1);
        Map<String, List<Pull>> byNode = new HashMap<>();
        for (Pull pull : pulls) {
            if (pull.ask.from().openMinute() <= lastOver) {
                pull.fallOverdue(now);
            }
            String node =
                    pull.readyAt() <= now ? pull.choose(ranked(pull.ask.from().shard(), now), now) : null;
            if (node != null) {
                byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(pull);
            }
        }
        return byNode;
    }

    /** A shard's replicas, the best to ask first. */
    private List<String> ranked(int shard, long now) {
        List<String> nodes = new ArrayList<>(holders.getOrDefault(shard, List.of()));
        nodes.sort(Comparator.comparing((String node) -> suspectUntil.getOrDefault(node, now) > now)
                .thenComparing(node -> !node.equals(leaders.get(shard))));
        return nodes;
    }

    /** Polls end at fixed points of the minute, so that those to one node fall back into step. */
    private static int waitMillis(View view) {
        long untilLast = Minutes.MILLIS - System.currentTimeMillis() % Minutes.MILLIS - LAST_POLL_MILLIS;
        if (view.progress().testClockMillis() != 0 || untilLast < SHORTEST_WAIT_MILLIS) {
            return SHORTEST_PACE_MILLIS;
        }
        int nodes = view.topology().roster().nodes().size();
        int pace = Math.clamp((long) nodes * PACE_MILLIS_PER_NODE, SHORTEST_PACE_MILLIS, LONGEST_PACE_MILLIS);
        return (int) ((untilLast - SHORTEST_WAIT_MILLIS) % pace) + SHORTEST_WAIT_MILLIS;
    }

    private void send(String node, List<Pull> sharing, int waitMillis, long now) {
        sharing.forEach(pull -> pull.sentTo(node, now));
        var _ = call(
                        node,
                        new Poll(
                                waitMillis,
                                sharing.stream().map(pull -> pull.ask).toList()))
                .whenComplete((replies, _) -> post(() -> receive(node, sharing, replies)));
    }

    private CompletableFuture<List<Reply>> call(String node, Poll poll) {
        Duration timeout = Duration.ofMillis((long) poll.waitMillis() + GRACE_MILLIS);
        return peers.call(Peers.Lane.DELTAS, node, Poll.METHOD, poll.encode(), timeout)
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
            pull.heardFrom(node, now);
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
            case AT_END, AHEAD -> {}
        }
    }

    private static long steadyMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
