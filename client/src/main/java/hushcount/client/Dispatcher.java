package hushcount.client;

import hushcount.client.ShardLane.Attempt;
import hushcount.wire.RouteTable;
import hushcount.wire.RouteTable.Node;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides what to send where and when, until every event has a verdict. It has no thread or clock of its own: one
 * thread calls it and runs what it puts in the inbox.
 */
final class Dispatcher {
    private static final System.Logger LOG = System.getLogger(HushcountClient.class.getName());
    private static final long EXPIRY_GAP_MILLIS = 100;
    private static final long WARNING_GAP_MILLIS = 10_000;
    /** Looking at every lane of a large cluster at every step would take a tenth of a core. */
    private static final int LANES_SCANNED_PER_MILLI = 40;

    private final LongSupplier clockMillis;
    private final long deadlineMillis;
    private final long stuckAfterMillis;
    private final RouteKeeper routes;
    private final Receipts receipts;
    private final FieldCheck fieldCheck;
    private final Lanes lanes;
    private final Pacer pacer = new Pacer();
    private final Gathering gathering;
    private final Doors doors;
    private final Detours detours;
    private final Courier courier;
    private final StepPace pace = new StepPace();
    private final Set<Submission> unfinished = new LinkedHashSet<>();
    private ShardIndex shards;
    private long nextScanMillis;
    private long expiredMillis;
    private long warnedMillis;

    /** The clock starts at 0. No other dispatcher may have the same {@code producer}. */
    Dispatcher(
            Transport transport,
            RouteTable route,
            Limits limits,
            long producer,
            Executor inbox,
            LongSupplier clockMillis,
            LongSupplier wallMillis) {
        this.clockMillis = clockMillis;
        deadlineMillis = millisOf(limits.deadline());
        stuckAfterMillis = millisOf(limits.stuckAfter());
        routes = new RouteKeeper(transport, inbox, route);
        shards = routes.shards();
        receipts = new Receipts(routes, clockMillis);
        Stamper stamper = new Stamper(producer);
        doors = new Doors(transport, inbox, clockMillis, producer);
        detours = new Detours(doors::ingest, node -> new Door(transport, inbox, clockMillis, node), inbox, clockMillis);
        gathering = new Gathering(wallMillis, Math.min(deadlineMillis, stuckAfterMillis));
        courier = new Courier(doors, detours, inbox, clockMillis, routes, stamper, gathering);
        fieldCheck = new FieldCheck(transport, inbox, routes, stuckAfterMillis);
        lanes = new Lanes(shards, stamper, fieldCheck);
        findWays(route);
    }

    private static long millisOf(@Nullable Duration limit) {
        return limit == null ? Long.MAX_VALUE : limit.toMillis();
    }

    /** Any thread may ask. */
    ShardIndex shards() {
        return routes.shards();
    }

    /** Any thread may call this. */
    void offer(RouteTable newer) {
        routes.offer(newer);
    }

    boolean isIdle() {
        return unfinished.isEmpty();
    }

    void accept(Submission submission, EventBuffer.Contents contents) {
        followRoute();
        if (isIdle()) {
            gathering.end();
        }
        gathering.noteArrival(submission.sentMillis);
        unfinished.add(submission);
        pace.accepted(submission.verdicts.size());
        var unused = submission.result.whenComplete((verdicts, failure) -> unfinished.remove(submission));
        var unusedToo = submission.judged.thenAccept(receipts::add);
        contents.runs().forEach(run -> lanes.add(new PendingRun(submission, run)));
        if (!contents.unread().isEmpty()) {
            fieldCheck.hold(new UnreadEvents(submission, contents));
        }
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
        receipts.step();
        routes.refreshIfDue(now);
        fieldCheck.step(shards.route().fields(), now);
        if (!isIdle() && now >= nextScanMillis) {
            scan(now);
        }
        doors.flush(now);
        detours.flush(now);
    }

    private void scan(long now) {
        gathering.follow(now);
        nextScanMillis = Math.min(now + lanes.all().length / LANES_SCANNED_PER_MILLI, gathering.nextDepartureMillis());
        watchOldest(now);
        // A caller that takes retry from a stuck shard has no use for waiting, and nobody's events should expire for
        // it.
        if (stuckAfterMillis == Long.MAX_VALUE) {
            lanes.keepTogether(now - deadlineMillis / 2, now);
        }
        List<Attempt> silent = new ArrayList<>();
        Map<Node, List<ShardLane>> ready = new LinkedHashMap<>();
        for (ShardLane lane : lanes.all()) {
            lane.shedIfStuck(stuckAfterMillis, now);
            Attempt attempt = lane.attempt();
            if (attempt != null) {
                if (lane.isSilent(now) && lane.shard().replicas().size() > 1) {
                    silent.add(attempt);
                }
            } else if (lane.isReady(now) && (lane.backoff().failures() > 0 || lane.hasBacklog())) {
                // A shard in trouble or with a backlog travels alone, so that the others' answers do not wait for it.
                courier.sendAlone(lane, now);
            } else if (lane.isReady(now) && gathering.isOver(lane.waiting(), now)) {
                ready.computeIfAbsent(doors.entranceOf(lane.leader()), node -> new ArrayList<>())
                        .add(lane);
            }
        }
        if (!silent.isEmpty()) {
            courier.probeIfDue(silent, shards.route().fields(), now);
        }
        if (gathering.isOn(now)) {
            // Departures are ration enough, and holding a late lane's request would make the next departure late too.
            ready.values().forEach(group -> courier.sendTogether(group, now));
        } else {
            ready.keySet().removeIf(entrance -> courier.isHeld(entrance, now));
            sendRationed(ready, now);
        }
    }

    /** How long to sleep before the next step, unless idle. */
    long nextSleepMillis() {
        long now = clockMillis.getAsLong();
        return pace.nextSleepMillis(gathering.nextDepartureMillis() - now, gathering.holdsLong(now));
    }

    /** For when no more events can come until some have verdicts. */
    void stopGathering() {
        pace.hurry();
        gathering.end();
    }

    /** Ends every submission: with the failure, or else with {@code retry} for what has no verdict. */
    void stop(@Nullable IngestException failure) {
        List.copyOf(unfinished).forEach(submission -> submission.abandon(failure));
    }

    @SuppressWarnings("ReferenceEquality") // comparing contents would walk every shard at every step
    private void followRoute() {
        if (routes.shards() != shards) {
            RouteTable earlier = shards.route();
            shards = routes.shards();
            receipts.withdrawIfWrittenOff(unfinished, earlier, shards.route());
            lanes.follow(shards);
            findWays(shards.route());
        }
    }

    private void findWays(RouteTable route) {
        int places = doors.follow(route);
        pacer.setNodes(places);
        gathering.setWays(places, !route.cells().isEmpty());
    }

    String reasonForWaiting() {
        return courier.lastProblem();
    }

    private void watchOldest(long now) {
        long age = now - oldest().sentMillis;
        if (age >= WARNING_GAP_MILLIS && now - warnedMillis >= WARNING_GAP_MILLIS) {
            warnedMillis = now;
            LOG.log(Level.WARNING, "Events have waited " + age / 1000 + " s for a verdict; " + reasonForWaiting());
        }
        if (age >= deadlineMillis && now - expiredMillis >= EXPIRY_GAP_MILLIS) {
            expiredMillis = now;
            while (!isIdle() && now - oldest().sentMillis >= deadlineMillis) {
                oldest().abandon(null);
            }
            for (ShardLane lane : lanes.all()) {
                lane.dropGivenUp();
            }
        }
    }

    private Submission oldest() {
        return unfinished.iterator().next();
    }

    private void sendRationed(Map<Node, List<ShardLane>> ready, long now) {
        record Group(List<ShardLane> lanes, int events, long sinceMillis) {}
        List<Group> groups = new ArrayList<>();
        for (List<ShardLane> group : ready.values()) {
            group.sort(Comparator.comparingLong(lane -> lane.waiting().sinceMillis()));
            int events = 0;
            for (ShardLane lane : group) {
                events += lane.waiting().events();
            }
            groups.add(new Group(group, events, group.get(0).waiting().sinceMillis()));
        }
        groups.sort(Comparator.comparingLong(Group::sinceMillis));
        for (Group group : groups) {
            if (pacer.admits(group.events, now)) {
                courier.sendTogether(group.lanes, now);
            }
        }
    }
}
