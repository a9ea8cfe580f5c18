package hushcount.server.shuffle.feed;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Minutes;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.server.view.ClusterView;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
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
    private static final int HEDGE_REVIEW_MILLIS = 250;
    /** A review also drops the pulls that were cancelled. */
    private static final int LONGEST_REVIEW_GAP_MILLIS = 20_000;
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
    private final Set<Pull> pulls = new LinkedHashSet<>();
    private final Set<Pull> overdue = new HashSet<>();
    private final List<Pull> changed = new ArrayList<>();
    private final Map<String, Draft> drafts = new HashMap<>();
    private final NavigableSet<Draft> byDueTime =
            new TreeSet<>(Comparator.comparingLong(Draft::dueAt).thenComparing(Draft::node));
    private final Map<Integer, String> leaders = new HashMap<>();
    private final Map<String, Long> suspectUntil = new HashMap<>();
    private final Map<Integer, List<String>> holders = new HashMap<>();
    private long topologyVersion = -1;
    private long startedAt;
    private long ownCopiesLagUntil = Long.MIN_VALUE;
    private int newestSeal;
    private int reviewedOver;
    private long reviewAt;

    /** A poll that pulls may still join. */
    private record Draft(String node, List<Pull> pulls, PollSchedule schedule, long earliestAt, long dueAt) {}

    public PeerFeed(Environment env, Peers peers, ClusterView cluster) {
        this.env = env;
        worker = new Worker(env, "ledger-feed", Urgency.RELEASE, this::step);
        this.peers = peers;
        this.cluster = cluster;
        cluster.onChange(worker::wake);
        worker.start();
    }

    @Override
    public CompletableFuture<Outcome> pull(Cursor from, int[] counterShards) {
        Pull pull = new Pull(new Poll.Ask(from, counterShards));
        post(() -> {
            pulls.add(pull);
            changed.add(pull);
        });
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
        View view = cluster.current();
        if (view == null) {
            return Duration.ofMillis(TICK_MILLIS);
        }
        long now = steadyMillis();
        follow(view, now);

        int lastOver = Math.max(newestSeal, Minutes.of(view.progress().nowMillis(env)) - 1);
        if (lastOver != reviewedOver || now >= reviewAt) {
            reviewAll(lastOver, now);
        }
        changed.forEach(pull -> markIfOverdue(pull, lastOver, now));
        changed.forEach(pull -> draft(view, pull, now));
        changed.clear();
        while (!byDueTime.isEmpty() && byDueTime.first().dueAt() <= now) {
            send(byDueTime.removeFirst());
        }
        long next = Math.min(
                reviewAt,
                byDueTime.isEmpty() ? Long.MAX_VALUE : byDueTime.first().dueAt());
        return Duration.ofMillis(Math.clamp(next - now, 1, TICK_MILLIS));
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

    /** A large cluster has thousands of pulls, so between these reviews only those that have changed are looked at. */
    private void reviewAll(int lastOver, long now) {
        pulls.removeIf(pull -> pull.outcome.isDone());
        overdue.clear();
        changed.clear();
        changed.addAll(pulls);
        reviewedOver = lastOver;
        reviewAt = now + LONGEST_REVIEW_GAP_MILLIS;
    }

    private void markIfOverdue(Pull pull, int lastOver, long now) {
        if (!pull.outcome.isDone() && pull.ask.from().openMinute() <= lastOver) {
            pull.fallOverdue(now);
            overdue.add(pull);
        }
    }

    /** Adds the pull to a draft if it is ready, and notes when to look at it again. */
    private void draft(View view, Pull pull, long now) {
        if (pull.outcome.isDone()) {
            return;
        }
        boolean late = overdue.contains(pull);
        int crowdMillis = overdue.size() * MILLIS_PER_OVERDUE_PULL;
        boolean unhurried = !late && untilMinuteEnds() > CLOSING_MILLIS && now > ownCopiesLagUntil;
        String node = pull.readyAt(crowdMillis) <= now
                ? pull.choose(
                        ranked(pull.ask.from(), unhurried, now),
                        now,
                        crowdMillis,
                        view.topology().roster().nodes().size())
                : null;
        if (node != null) {
            pull.sentTo(node, now);
            drafts.computeIfAbsent(node, _ -> newDraft(view, node, now)).pulls().add(pull);
        }
        if (late) {
            pull.asking.forEach(this::hurry);
        }
        // The crowd shrinks as seals come, which brings a late pull's next try forward.
        reviewAt = Math.min(
                reviewAt, Math.min(pull.readyAt(crowdMillis), late ? now + HEDGE_REVIEW_MILLIS : Long.MAX_VALUE));
    }

    private Draft newDraft(View view, String node, long now) {
        PollSchedule schedule = PollSchedule.between(
                peers.self(), node, view.topology().roster().nodes().size());
        int pause = schedule.pauseMillis(untilMinuteEnds());
        long earliest = Math.max(now + 1, startedAt + schedule.startMillis());
        Draft draft = new Draft(node, new ArrayList<>(), schedule, earliest, Math.max(earliest, now + pause));
        byDueTime.add(draft);
        return draft;
    }

    private void hurry(String node) {
        Draft draft = drafts.get(node);
        if (draft != null && draft.dueAt() > draft.earliestAt()) {
            Draft hurried = new Draft(node, draft.pulls(), draft.schedule(), draft.earliestAt(), draft.earliestAt());
            byDueTime.remove(draft);
            byDueTime.add(hurried);
            drafts.put(node, hurried);
        }
    }

    /** A shard's replicas, the best to ask first. This node's own costs no network. */
    private List<String> ranked(Cursor from, boolean unhurried, long now) {
        List<String> nodes = new ArrayList<>(holders.getOrDefault(from.shard(), List.of()));
        nodes.sort(Comparator.comparing((String node) -> suspectUntil.getOrDefault(node, now) > now)
                .thenComparing(node -> !(unhurried && node.equals(peers.self())))
                .thenComparing(node -> !node.equals(leaders.get(from.shard()))));
        return nodes;
    }

    private void send(Draft draft) {
        String node = draft.node();
        drafts.remove(node);
        int waitMillis = draft.schedule().waitMillis(untilMinuteEnds());
        List<Pull> sharing =
                draft.pulls().stream().filter(pull -> !pull.outcome.isDone()).toList();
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
            if (pull.outcome.isDone()) {
                pulls.remove(pull);
                overdue.remove(pull);
            } else {
                changed.add(pull);
            }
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

    /** By the machine's clock, since polls need a rhythm also while the cluster's clock stands. */
    private int untilMinuteEnds() {
        return (int) (Minutes.MILLIS - env.currentTimeMillis() % Minutes.MILLIS);
    }

    private long steadyMillis() {
        return TimeUnit.NANOSECONDS.toMillis(env.nanoTime());
    }
}
