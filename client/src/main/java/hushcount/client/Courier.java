package hushcount.client;

import hushcount.client.ShardLane.Attempt;
import hushcount.rpc.RpcException;
import hushcount.wire.EventBatch;
import hushcount.wire.Ingest;
import hushcount.wire.Ingest.Outcome;
import hushcount.wire.Ingest.OutgoingPart;
import hushcount.wire.MalformedException;
import hushcount.wire.Payload;
import hushcount.wire.RouteTable.Node;
import hushcount.wire.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests that the {@link Dispatcher} decides on, on its thread, and acts on their answers.
 *
 * <p>A silent node may be paused or only slow, and resending to a slow one makes it slower. So the batch stays in
 * flight while the shard's other replicas are asked who leads, and moves only when they name another node.
 */
final class Courier {
    private static final Duration TIMEOUT = Duration.ofSeconds(8);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    /** How long an unanswered request holds back the next one to its node, or to its cell. */
    private static final long HOLD_MILLIS = 250;

    private static final int FAILURES_TO_DOUBT_ROUTE = 4;
    private static final int FULL_REQUEST_BYTES = 4 << 20;

    private final Doors doors;
    private final Detours detours;
    private final Executor inbox;
    private final LongSupplier clockMillis;
    private final RouteKeeper routes;
    private final Stamper stamper;
    private final Gathering gathering;
    private final Map<Node, Long> heldSinceMillis = new HashMap<>();
    private long probedMillis;
    private String lastProblem = "no answer yet";
    private int shardOfLastProblem;

    Courier(
            Doors doors,
            Detours detours,
            Executor inbox,
            LongSupplier clockMillis,
            RouteKeeper routes,
            Stamper stamper,
            Gathering gathering) {
        this.doors = doors;
        this.detours = detours;
        this.inbox = inbox;
        this.clockMillis = clockMillis;
        this.routes = routes;
        this.stamper = stamper;
        this.gathering = gathering;
    }

    String lastProblem() {
        return lastProblem;
    }

    boolean isHeld(Node entrance, long now) {
        Long since = heldSinceMillis.get(entrance);
        return since != null && now - since < HOLD_MILLIS;
    }

    void sendAlone(ShardLane lane, long now) {
        send(List.of(lane), false, now);
    }

    /** For lanes whose leaders have the same entrance, which is then {@link #isHeld held}. Those that do not fit stay ready. */
    void sendTogether(List<ShardLane> group, long now) {
        Map<Node, List<ShardLane>> byLeader = new LinkedHashMap<>();
        for (ShardLane lane : group) {
            byLeader.computeIfAbsent(lane.leader(), node -> new ArrayList<>()).add(lane);
        }
        byLeader.values().forEach(lanes -> send(lanes, true, now));
    }

    /** All at once, so that a node gets one request for all its shards. */
    void probeIfDue(List<Attempt> silent, List<String> fields, long now) {
        long shortestSilence = silent.stream()
                .mapToLong(attempt -> now - attempt.sentMillis)
                .min()
                .orElseThrow();
        if (now - probedMillis >= Backoff.askingGapMillis(shortestSilence, questionsAbout(silent))) {
            probedMillis = now;
            Map<Node, List<Attempt>> probes = new LinkedHashMap<>();
            for (Attempt attempt : silent) {
                probes.computeIfAbsent(attempt.lane.nextReplica(), node -> new ArrayList<>())
                        .add(attempt);
            }
            probes.forEach((node, attempts) -> probe(node, attempts, fields));
        }
    }

    /** The shards behind one door share an envelope, and count as one. */
    private int questionsAbout(List<Attempt> silent) {
        return (int) silent.stream()
                .map(attempt -> doors.isBehindDoor(attempt.node) ? doors.entranceOf(attempt.node) : attempt)
                .distinct()
                .count();
    }

    private void send(List<ShardLane> group, boolean holdsNode, long now) {
        Node node = group.get(0).leader();
        List<OutgoingPart> parts = new ArrayList<>();
        List<Attempt> attempts = new ArrayList<>();
        int bytes = 0;
        for (ShardLane lane : group) {
            if (bytes >= FULL_REQUEST_BYTES || parts.size() == Ingest.MAX_PARTS) {
                break;
            }
            Attempt attempt = lane.begin(now);
            attempts.add(attempt);
            Payload batch = attempt.batch.encode(lane.fields(), attempt.stamp);
            parts.add(new OutgoingPart(lane.shard().id(), batch));
            bytes += batch.size();
        }
        Node entrance = doors.entranceOf(node);
        if (holdsNode) {
            heldSinceMillis.put(entrance, now);
        }
        call(node, parts, TIMEOUT, (outcomes, failure) -> {
            if (holdsNode) {
                heldSinceMillis.remove(entrance, now);
            }
            for (int i = 0; i < attempts.size(); i++) {
                Attempt attempt = attempts.get(i);
                if (attempt.isCurrent() && failure == null) {
                    settle(attempt, outcomes.get(i));
                } else if (attempt.isCurrent()) {
                    boolean nodeFailed = !(RpcException.unwrap(failure) instanceof Door.Lost);
                    retry(attempt, nodeFailed ? attempt.lane.nextReplica() : node, RpcException.describe(failure));
                }
            }
        });
    }

    private void call(
            Node node,
            List<OutgoingPart> parts,
            Duration timeout,
            BiConsumer<List<Outcome>, @Nullable Throwable> then) {
        int expected = parts.size();
        var unused = detours.ingest(node, Ingest.joinRequest(parts), timeout)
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
        long now = clockMillis.getAsLong();
        lane.backoff().noteAnswer(now - attempt.sentMillis);
        // The other outcomes without verdicts can come from a leader whose entry may still commit.
        attempt.turnedAway = outcome instanceof Ingest.StaleRoute || outcome instanceof Ingest.Fenced;
        if (outcome instanceof Ingest.Judged judged) {
            if (judged.verdicts().size() == attempt.batch.count()) {
                if (!lane.waiting().isEmpty()) {
                    gathering.begin(attempt.batch.count(), attempt.sentMillis, now);
                }
                lane.finish(attempt, judged.verdicts(), now);
                if (lane.shard().id() == shardOfLastProblem) {
                    lastProblem = "the cluster gives verdicts, but more slowly than events come";
                }
            } else {
                retry(attempt, lane.nextReplica(), "the verdicts do not match the batch");
            }
        } else if (outcome instanceof Ingest.Busy) {
            lane.retrySmaller(now);
            noteFailure(attempt, "it is busy");
        } else if (outcome instanceof Ingest.Fenced fenced) {
            stamper.reach(fenced.floor());
            retry(attempt, attempt.node, "it does not take the try's number");
        } else {
            redirect(attempt, outcome, now);
        }
    }

    private void redirect(Attempt attempt, Outcome outcome, long now) {
        ShardLane lane = attempt.lane;
        Node leader = leaderShownBy(outcome, attempt.node, lane);
        String problem = outcome instanceof Ingest.NotLeader ? "it is not the leader" : "the route is stale";
        retry(attempt, leader == null ? lane.nextReplica() : leader, problem);
        if (outcome instanceof Ingest.StaleRoute) {
            routes.outdated();
            lane.backoff().awaitRoute(now);
        } else if (leader != null && !leader.equals(attempt.node)) {
            lane.backoff().hurry(now);
            if (lane.backoff().failures() >= FAILURES_TO_DOUBT_ROUTE) {
                considerDetour(lane, leader, attempt.node);
            }
        }
    }

    private void retry(Attempt attempt, Node next, String problem) {
        attempt.lane.retryAt(next, clockMillis.getAsLong());
        noteFailure(attempt, problem);
    }

    private void noteFailure(Attempt attempt, String problem) {
        shardOfLastProblem = attempt.lane.shard().id();
        lastProblem = "shard " + attempt.lane.shard().id() + " on " + attempt.node.id() + ": " + problem;
        if (attempt.lane.backoff().failures() >= FAILURES_TO_DOUBT_ROUTE) {
            routes.doubt();
        }
    }

    private void probe(Node node, List<Attempt> attempts, List<String> fields) {
        Payload empty = emptyBatch(fields);
        List<OutgoingPart> parts = attempts.stream()
                .map(attempt -> new OutgoingPart(attempt.lane.shard().id(), empty))
                .toList();
        call(node, parts, PROBE_TIMEOUT, (outcomes, failure) -> {
            for (int i = 0; failure == null && i < attempts.size(); i++) {
                Attempt attempt = attempts.get(i);
                Node leader = leaderShownBy(outcomes.get(i), node, attempt.lane);
                if (!attempt.isCurrent() || leader == null) {
                    continue;
                }
                if (!leader.equals(attempt.node) || detours.isTakenSince(leader, attempt.sentMillis)) {
                    retry(attempt, leader, "it is silent");
                } else if (!leader.equals(node)) {
                    considerDetour(attempt.lane, leader, node);
                }
            }
        });
    }

    private void considerDetour(ShardLane lane, Node leader, Node follower) {
        OutgoingPart empty = new OutgoingPart(lane.shard().id(), emptyBatch(lane.fields()));
        detours.consider(leader, follower, Ingest.joinRequest(List.of(empty)));
    }

    /** It only asks who leads. */
    private static Payload emptyBatch(List<String> fields) {
        return new EventBatch.Joiner(fields, 0, Stamp.NONE).finish();
    }

    /** Also doubts the route, if the outcome does not fit it. */
    private @Nullable Node leaderShownBy(Outcome outcome, Node asked, ShardLane lane) {
        String named = outcome instanceof Ingest.NotLeader follower ? follower.leader() : asked.id();
        Node replica = outcome instanceof Ingest.StaleRoute ? null : lane.replica(named);
        if (replica == null && named != null) {
            routes.doubt();
        }
        return replica;
    }
}
