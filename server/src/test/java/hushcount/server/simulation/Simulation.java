package hushcount.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.Publisher;
import hushcount.server.cluster.AdminRequest;
import hushcount.server.cluster.Day;
import hushcount.server.cluster.LedgerShard;
import hushcount.server.cluster.NodeReport;
import hushcount.server.cluster.Placement;
import hushcount.server.cluster.Publication;
import hushcount.server.cluster.Refusal;
import hushcount.server.cluster.Topology;
import hushcount.server.cluster.View;
import hushcount.server.config.Minutes;
import hushcount.server.counter.copy.ShardCopy;
import hushcount.server.counter.serve.LookUps;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.outbox.Cursor;
import hushcount.wire.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The real ledger, counter and controller logic, run step by step in an order that a seed chooses. Messages are lost,
 * repeated and delayed; nodes crash, lose a disk, join and leave, so shards move and split; midnight passes. Raft is
 * taken as given: each group has one order of entries, and its own tests cover it.
 */
final class Simulation {
    private static final int ROUNDS = 150;
    private static final int MOST_CALM_ROUNDS = 400;
    private static final int USERS = 12;
    private static final List<String> TRACKS = List.of("a", "b", "c", "d", "e", "f");

    /** What a run did. Equal seeds give equal summaries. */
    record Summary(int counted, int minutes, int ledgerShards, int reads, Publication last) {}

    private final World world;
    private final List<Runnable> inFlight = new ArrayList<>();
    private final List<Runnable> heldUp = new ArrayList<>();
    private final List<Event> sent = new ArrayList<>();
    private final Map<Integer, Publisher> publishers = new HashMap<>();
    private boolean calm;
    private boolean diskLost;
    private int reads;

    private Simulation(World world) {
        this.world = world;
    }

    static Summary run(long seed, Path scratch) throws IOException {
        try (World world = new World(seed, scratch)) {
            return new Simulation(world).run();
        }
    }

    private Summary run() throws IOException {
        for (int round = 0; round < ROUNDS; round++) {
            world.clockMillis += world.oneIn(40) ? world.random.nextLong(400_000) : world.random.nextLong(12_000);
            strike();
            round();
            produce();
            read(
                    world.pick(world.nodes.values()),
                    world.pick(TRACKS),
                    view().progress().nextMinute() - 1 - world.random.nextInt(10));
        }
        calm = true;
        world.clockMillis += Duration.ofMinutes(3).toMillis();
        for (int round = 0; !settled(); round++) {
            assertThat(round)
                    .withFailMessage(() -> "P3: releases and moves do not resume: " + world.controller.whyWithheld())
                    .isLessThan(MOST_CALM_ROUNDS);
            round();
        }
        int minutes = view().progress().nextMinute() - view().schedule().firstMinute();
        for (int minute = view().schedule().firstMinute();
                minute < view().progress().nextMinute();
                minute++) {
            String track = world.pick(TRACKS);
            int before = reads;
            for (SimulatedNode node : world.nodes.values()) {
                read(node, track, minute);
            }
            assertThat(reads - before)
                    .as("P3: copies that answer for a published minute")
                    .isEqualTo(3);
        }
        return new Summary(
                world.oracle.countedEvents(),
                minutes,
                world.logs.size(),
                reads,
                view().progress().published());
    }

    private void strike() throws IOException {
        SimulatedNode node = world.pick(world.nodes.values());
        if (world.oneIn(10)) {
            node.crash();
        } else if (world.oneIn(60) && !diskLost) {
            diskLost = true;
            node.loseDisk();
        } else if (world.oneIn(30)) {
            world.controller.changeLeader();
        } else if (world.oneIn(50) && world.nodes.size() < 6) {
            world.controller.order(new AdminRequest.AddNode(world.addNode()), world.clockMillis);
        } else if (world.oneIn(150) && view().topology().roster().nodes().size() == world.nodes.size()) {
            try {
                world.controller.order(new AdminRequest.Drain(node.self()), world.clockMillis);
            } catch (Refusal tooFewNodes) {
                assertThat(tooFewNodes.status()).isEqualTo(409);
            }
        } else if (world.oneIn(40)) {
            world.steadyMillis += 70_000;
        }
    }

    /** Gives every part of the system a chance of one step. */
    private void round() throws IOException {
        world.steadyMillis += 500;
        for (SimulatedNode node : world.nodes.values()) {
            if (turn(node.up() ? 3 : 6)) {
                node.followController();
            }
            if (node.up() && turn(2, 3)) {
                work(node);
            }
        }
        for (LedgerLog log : List.copyOf(world.logs.values())) {
            world.leaderOf(log).filter(_ -> turn(2)).ifPresent(leader -> lead(log, leader));
        }
        world.controller.decide(world.clockMillis, world.steadyMillis).ifPresent(this::send);
        for (int left = calm ? inFlight.size() : inFlight.size() * 3 / 4; left > 0; left--) {
            inFlight.remove(world.random.nextInt(inFlight.size())).run();
        }
    }

    private void work(SimulatedNode node) throws IOException {
        for (LedgerReplica replica : node.ledgers.values()) {
            replica.apply(calm ? Integer.MAX_VALUE : world.random.nextInt(4));
            if (world.random.nextInt(3) == 0) {
                replica.copySome();
            }
            if (world.oneIn(6)) {
                node.snapshotSome(replica);
            }
        }
        for (ShardCopy copy : node.counters.values()) {
            node.count(copy);
            for (Cursor from : List.copyOf(copy.wanted())) {
                pull(node, copy, from);
            }
            if (turn(6)) {
                node.save(copy);
            }
        }
        NodeReport report = node.report();
        send(() -> world.controller.hear(report, world.steadyMillis));
    }

    private void pull(SimulatedNode node, ShardCopy copy, Cursor from) throws IOException {
        LedgerReplica source = world.nodes
                .get(world.pick(world.logs.get(from.shard()).members))
                .ledgers
                .get(from.shard());
        int shard = copy.store().shard();
        if (source != null) {
            // Rows can be read only once, so a repeat is a second answer to the same question.
            for (int answers = copies(); answers > 0; answers--) {
                source.read(from, shard, world.oneIn(4) ? 1 : 1 << 20)
                        .ifPresent(outcome -> inFlight.add(() -> {
                            if (copy.equals(node.counters.get(shard))) {
                                copy.accept(node.view, from, outcome);
                            }
                        }));
            }
        }
    }

    private void lead(LedgerLog log, SimulatedNode leader) {
        if (Minutes.of(world.clockMillis)
                > leader.ledgers.get(log.shard).ledger.standing().openMinute()) {
            send(log.propose(leader.view, world.clockMillis, List.of(), Stamp.NONE));
        }
        List<String> target =
                view().topology().ledger(log.shard).orElseThrow().placement().target();
        if (target.stream().allMatch(node -> world.nodes.get(node).ledgers.containsKey(log.shard))) {
            log.members = target;
        }
    }

    /** New events and resent ones. Now and then a first try is held up, and arrives long after the second. */
    private void produce() {
        List<Event> events = new ArrayList<>();
        for (int left = world.random.nextInt(8); left > 0; left--) {
            long time = world.clockMillis + (world.oneIn(3) ? world.random.nextLong(-400_000, 200_000) : 0);
            Event fresh = new Event(world.random.nextInt(USERS), sent.size(), time, world.pick(TRACKS));
            sent.add(sent.isEmpty() || world.random.nextBoolean() ? fresh : world.pick(sent));
            events.add(sent.getLast());
        }
        long producer = world.random.nextLong();
        boolean firstIsHeld = world.oneIn(5);
        if (firstIsHeld) {
            heldUp.addAll(requests(events, new Stamp(producer, 0)));
        }
        requests(events, new Stamp(producer, firstIsHeld ? 1 : 0)).forEach(Runnable::run);
        if (!heldUp.isEmpty() && world.oneIn(3)) {
            heldUp.remove(world.random.nextInt(heldUp.size())).run();
        }
    }

    /** One for each shard, routed now by some node's view, which may be old. */
    private List<Runnable> requests(List<Event> events, Stamp stamp) {
        List<Runnable> requests = new ArrayList<>();
        View route = Objects.requireNonNullElse(world.pick(world.nodes.values()).view, view());
        for (LedgerShard shard : route.topology().ledgers()) {
            LedgerLog log = world.logs.get(shard.id());
            List<Event> part = events.stream()
                    .filter(event -> shard.range().contains(event.listenerHash()))
                    .toList();
            if (!part.isEmpty()) {
                requests.add(() -> world.leaderOf(log)
                        .ifPresent(leader -> send(log.propose(leader.view, world.clockMillis, part, stamp))));
            }
        }
        return requests;
    }

    /** A node may decline to answer, but any answer must be the one that the verdicts and the day's secret fix. */
    private void read(SimulatedNode node, String track, int minute) throws IOException {
        byte[] key = KeyCodec.encode(0, List.of(track, "US"));
        int shard = world.genesis.counterShardOf(world.hasher.hash(key));
        ShardCopy copy = node.counters.get(shard);
        if (copy != null && view().standing(minute) instanceof View.Published(Day day, Publication proof)) {
            copy.store()
                    .read(
                            node.view,
                            proof.minute(),
                            proof.digests().get(shard),
                            history -> LookUps.one(history, world.hasher, key, minute))
                    .ifPresent(value -> {
                        long expected = publishers
                                .computeIfAbsent(day.number(), _ -> new Publisher(day.plan()))
                                .publish(key, 0, key.length, Minutes.ofDay(minute), world.oracle.count(track, minute));
                        assertThat(value)
                                .as("P1, P2: %s at %s on %s", track, Minutes.format(minute), node.self())
                                .isEqualTo(expected);
                        reads++;
                    });
        }
    }

    private boolean settled() {
        Topology topology = view().topology();
        return view().progress().nextMinute() == Minutes.of(world.clockMillis)
                && topology.ledgers().stream()
                        .noneMatch(shard -> shard.placement().moving())
                && topology.counters().stream().noneMatch(Placement::moving)
                && world.nodes.values().stream()
                        .allMatch(node -> node.up()
                                && node.view.version() == view().version()
                                && node.report().counters().stream().allMatch(NodeReport.CounterCopy::complete));
    }

    private View view() {
        return world.controller.view();
    }

    private void send(Runnable arrival) {
        inFlight.addAll(Collections.nCopies(copies(), arrival));
    }

    /** How often a message arrives. */
    private int copies() {
        return !calm && world.oneIn(8) ? world.random.nextInt(2) * 2 : 1;
    }

    private boolean turn(int oneIn) {
        return turn(1, oneIn);
    }

    private boolean turn(int chances, int outOf) {
        return calm || world.random.nextInt(outOf) < chances;
    }
}
