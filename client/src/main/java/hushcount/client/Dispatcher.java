package hushcount.client;

import hushcount.client.ShardLane.Attempt;
import hushcount.wire.EventBatch;
import hushcount.wire.Ingest;
import hushcount.wire.Ingest.Outcome;
import hushcount.wire.Ingest.Part;
import hushcount.wire.MalformedException;
import hushcount.wire.RouteTable;
import hushcount.wire.RouteTable.Node;
import hushcount.wire.RpcException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides what to send where and when, until every event has a verdict. It has no thread or clock of its own: one
 * thread calls it and runs what it puts in the inbox.
 *
 * <p>A silent node may be paused or only slow, and resending to a slow one makes it slower. So the batch stays in
 * flight while the shard's other replicas are asked who leads, and moves only when they name another node.
 */
final class Dispatcher {
    private static final System.Logger LOG = System.getLogger(HushcountClient.class.getName());
    private static final Duration TIMEOUT = Duration.ofSeconds(8);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    /** How long an unanswered request holds back the next one to its node. */
    private static final long HOLD_MILLIS = 250;

    private static final long EXPIRY_GAP_MILLIS = 100;
    private static final long WARNING_GAP_MILLIS = 10_000;
    private static final int FAILURES_TO_DOUBT_ROUTE = 4;
    private static final int FULL_REQUEST_BYTES = 4 << 20;
    /** Looking at every lane of a large cluster at every step would take a tenth of a core. */
    private static final int LANES_SCANNED_PER_MILLI = 40;

    private final Transport transport;
    private final Executor inbox;
    private final LongSupplier clockMillis;
    private final long deadlineMillis;
    private final RouteKeeper routes;
    private final Stamper stamper;
    private final Lanes lanes;
    private final Pacer pacer;
    private final SequencedSet<Submission> unfinished = new LinkedHashSet<>();
    private final Map<Node, Long> heldSinceMillis = new HashMap<>();
    private RouteTable route;
    private long nextScanMillis;
    private long probedMillis;
    private long expiredMillis;
    private long warnedMillis;
    private String lastProblem = "no answer yet";

    /** The clock starts at 0. No other dispatcher may have the same {@code producer}. */
    Dispatcher(
            Transport transport,
            RouteTable route,
            Limits limits,
            long producer,
            Executor inbox,
            LongSupplier clockMillis) {
        this.transport = transport;
        this.route = route;
        this.inbox = inbox;
        this.clockMillis = clockMillis;
        deadlineMillis =
                limits.deadline() == null ? Long.MAX_VALUE : limits.deadline().toMillis();
        routes = new RouteKeeper(transport, inbox, route);
        stamper = new Stamper(producer);
        lanes = new Lanes(route, stamper);
        pacer = new Pacer(route.nodes().size());
    }

    /** Any thread may ask. */
    RouteTable route() {
        return routes.route();
    }

    /** Any thread may call this. */
    void offer(RouteTable newer) {
        routes.offer(newer);
    }

    boolean isIdle() {
        return unfinished.isEmpty();
    }

    void accept(Submission submission) {
        followRoute();
        unfinished.add(submission);
        var _ = submission.result.whenComplete((_, _) -> unfinished.remove(submission));
        lanes.add(submission);
    }

    /**
     * Does what is due. Call it after the inbox has run, and every few milliseconds, or seconds if idle.
     *
     * @throws IngestException if the client cannot go on
     */
    void step() {
        long now = clockMillis.getAsLong();
        String problem = routes.fatalProblem();
        if (problem != null) {
            throw new IngestException(problem);
        }
        followRoute();
        routes.refreshIfDue(now);
        if (isIdle() || now < nextScanMillis) {
            return;
        }
        nextScanMillis = now + lanes.all().length / LANES_SCANNED_PER_MILLI;
        watchOldest(now);
        List<Attempt> silent = new ArrayList<>();
        Map<Node, List<ShardLane>> ready = new LinkedHashMap<>();
        for (ShardLane lane : lanes.all()) {
            Attempt attempt = lane.attempt();
            if (attempt != null) {
                if (lane.isSilent(now) && lane.shard().replicas().size() > 1) {
                    silent.add(attempt);
                }
            } else if (lane.isReady(now) && (lane.failures() > 0 || lane.hasBacklog())) {
                // A shard in trouble or with a backlog travels alone, so that the others' answers do not wait for it.
                send(lane.leader(), List.of(lane), false, now);
            } else if (lane.isReady(now) && !isHeld(lane.leader(), now)) {
                ready.computeIfAbsent(lane.leader(), _ -> new ArrayList<>()).add(lane);
            }
        }
        if (!silent.isEmpty()) {
            probeIfDue(silent, now);
        }
        sendShared(ready, now);
    }

    /** For when no more events can come until some have verdicts. */
    void stopGathering() {
        for (ShardLane lane : lanes.all()) {
            lane.stopGathering();
        }
    }

    /** Ends every submission: with the failure, or else with {@code retry} for what has no verdict. */
    void stop(@Nullable IngestException failure) {
        List.copyOf(unfinished).forEach(submission -> submission.abandon(failure));
    }

    @SuppressWarnings("ReferenceEquality") // comparing contents would walk every shard at every step
    private void followRoute() {
        if (routes.route() != route) {
            route = routes.route();
            lanes.follow(route);
            pacer.setNodes(route.nodes().size());
        }
    }

    private void watchOldest(long now) {
        long age = now - unfinished.getFirst().sentMillis;
        if (age >= WARNING_GAP_MILLIS && now - warnedMillis >= WARNING_GAP_MILLIS) {
            warnedMillis = now;
            LOG.log(Level.WARNING, "Events have waited " + age / 1000 + " s for a verdict; " + lastProblem);
        }
        if (age >= deadlineMillis && now - expiredMillis >= EXPIRY_GAP_MILLIS) {
            expiredMillis = now;
            while (!isIdle() && now - unfinished.getFirst().sentMillis >= deadlineMillis) {
                unfinished.getFirst().abandon(null);
            }
            for (ShardLane lane : lanes.all()) {
                lane.dropGivenUp();
            }
        }
    }

    private boolean isHeld(Node node, long now) {
        Long since = heldSinceMillis.get(node);
        return since != null && now - since < HOLD_MILLIS;
    }

    private void sendShared(Map<Node, List<ShardLane>> ready, long now) {
        record Group(List<ShardLane> lanes, int events, long sinceMillis) {}
        List<Group> groups = new ArrayList<>();
        for (List<ShardLane> group : ready.values()) {
            group.sort(Comparator.comparingLong(lane -> lane.next().sinceMillis()));
            int events = 0;
            for (ShardLane lane : group) {
                events += lane.next().count();
            }
            groups.add(new Group(group, events, group.getFirst().next().sinceMillis()));
        }
        groups.sort(Comparator.comparingLong(Group::sinceMillis));
        for (Group group : groups) {
            if (pacer.admits(group.events, now)) {
                send(group.lanes.getFirst().leader(), group.lanes, true, now);
            }
        }
    }

    private void send(Node node, List<ShardLane> group, boolean holdsNode, long now) {
        List<Part> parts = new ArrayList<>();
        List<Attempt> attempts = new ArrayList<>();
        int bytes = 0;
        for (ShardLane lane : group) {
            if (bytes >= FULL_REQUEST_BYTES || parts.size() == Ingest.MAX_PARTS) {
                break;
            }
            Attempt attempt = lane.begin(now);
            attempts.add(attempt);
            parts.add(new Part(lane.shard().id(), attempt.batch.encoded(attempt.stamp)));
            bytes += parts.getLast().batch().size();
        }
        if (holdsNode) {
            heldSinceMillis.put(node, now);
        }
        call(node, parts, TIMEOUT, (outcomes, failure) -> {
            if (holdsNode) {
                heldSinceMillis.remove(node, now);
            }
            for (int i = 0; i < attempts.size(); i++) {
                Attempt attempt = attempts.get(i);
                if (attempt.isCurrent() && failure == null) {
                    settle(attempt, outcomes.get(i));
                } else if (attempt.isCurrent()) {
                    retry(attempt, attempt.lane.nextReplica(), RpcException.describe(failure));
                }
            }
        });
    }

    private void call(
            Node node, List<Part> parts, Duration timeout, BiConsumer<List<Outcome>, @Nullable Throwable> then) {
        int expected = parts.size();
        var _ = transport
                .ingest(node, Ingest.encodeRequest(parts), timeout)
                .thenApply(answer -> {
                    List<Outcome> outcomes = Ingest.decodeAnswer(answer);
                    if (outcomes.size() != expected) {
                        throw new MalformedException("the answer does not match the request");
                    }
                    return outcomes;
                })
                .whenCompleteAsync(then, inbox);
    }

    private void settle(Attempt attempt, Outcome outcome) {
        ShardLane lane = attempt.lane;
        lane.noteAnswer(clockMillis.getAsLong() - attempt.sentMillis);
        // The other outcomes without verdicts can come from a leader whose entry may still commit.
        attempt.turnedAway = outcome instanceof Ingest.StaleRoute || outcome instanceof Ingest.Fenced;
        switch (outcome) {
            case Ingest.Judged(var verdicts)
            when verdicts.size() == attempt.batch.count() -> lane.finish(attempt, verdicts, clockMillis.getAsLong());
            case Ingest.Judged _ -> retry(attempt, lane.nextReplica(), "the verdicts do not match the batch");
            case Ingest.Busy _ -> retry(attempt, attempt.node, true, "it is busy");
            case Ingest.Fenced(long floor) -> {
                stamper.reach(floor);
                retry(attempt, attempt.node, "it does not take the try's number");
            }
            case Ingest.NotLeader _, Ingest.StaleRoute _ -> {
                Node leader = leaderShownBy(outcome, attempt.node, lane);
                String problem = outcome instanceof Ingest.NotLeader ? "it is not the leader" : "the route is stale";
                retry(attempt, leader == null ? lane.nextReplica() : leader, problem);
                if (outcome instanceof Ingest.StaleRoute) {
                    routes.outdated();
                    lane.awaitRoute(clockMillis.getAsLong());
                } else if (leader != null && !leader.equals(attempt.node)) {
                    lane.hurry(clockMillis.getAsLong());
                }
            }
        }
    }

    private void retry(Attempt attempt, Node next, String problem) {
        retry(attempt, next, false, problem);
    }

    private void retry(Attempt attempt, Node next, boolean busy, String problem) {
        lastProblem = "shard " + attempt.lane.shard().id() + " on " + attempt.node.id() + ": " + problem;
        attempt.lane.retryAt(next, busy, clockMillis.getAsLong());
        if (attempt.lane.failures() >= FAILURES_TO_DOUBT_ROUTE) {
            routes.doubt();
        }
    }

    /** All at once, so that a node gets one request for all its shards. */
    private void probeIfDue(List<Attempt> silent, long now) {
        long shortestSilence = silent.stream()
                .mapToLong(attempt -> now - attempt.sentMillis)
                .min()
                .orElseThrow();
        if (now - probedMillis >= Pacer.askingGapMillis(shortestSilence, silent.size())) {
            probedMillis = now;
            Map<Node, List<Attempt>> probes = new LinkedHashMap<>();
            for (Attempt attempt : silent) {
                probes.computeIfAbsent(attempt.lane.nextReplica(), _ -> new ArrayList<>())
                        .add(attempt);
            }
            probes.forEach(this::probe);
        }
    }

    private void probe(Node node, List<Attempt> attempts) {
        EventBatch empty = new EventBatch.Writer(route.fields()).finish();
        List<Part> parts = attempts.stream()
                .map(attempt -> new Part(attempt.lane.shard().id(), empty))
                .toList();
        call(node, parts, PROBE_TIMEOUT, (outcomes, failure) -> {
            for (int i = 0; failure == null && i < attempts.size(); i++) {
                Attempt attempt = attempts.get(i);
                Node leader = leaderShownBy(outcomes.get(i), node, attempt.lane);
                if (attempt.isCurrent() && leader != null && !leader.equals(attempt.node)) {
                    retry(attempt, leader, "it is silent");
                }
            }
        });
    }

    /** Also doubts the route, if the outcome does not fit it. */
    private @Nullable Node leaderShownBy(Outcome outcome, Node asked, ShardLane lane) {
        String named = outcome instanceof Ingest.NotLeader(String leader) ? leader : asked.id();
        Node replica = outcome instanceof Ingest.StaleRoute ? null : lane.replica(named);
        if (replica == null && named != null) {
            routes.doubt();
        }
        return replica;
    }
}
