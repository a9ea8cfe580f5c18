package hushcount.bench.faults;

import hushcount.bench.faults.history.History.Span;
import hushcount.bench.faults.history.History.Strike;
import hushcount.bench.faults.load.Chores;
import hushcount.bench.faults.machine.Disks;
import hushcount.bench.faults.machine.Volume;
import hushcount.bench.faults.machine.WallClock;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Causes faults in a local cluster, one after another, and undoes each. */
final class Saboteur {
    private static final int FEWEST_NODES = 3;

    /** Long enough to show a miss of either target. */
    private static final int OUTAGE_MILLIS = 6_000;

    private static final int SLOW_TURN_MILLIS = 25;

    private interface VolumeFault {
        void strike(Map<LocalNode, Volume> volumes) throws IOException;
    }

    private final Trial trial;
    private final Fleet fleet;
    private final Disks disks;
    private final Random random;
    private final Eve eve;
    private final List<Fault> deck = new ArrayList<>();
    private int strikes;

    Saboteur(Trial trial, Fleet fleet, Disks disks, long seed) {
        this.trial = trial;
        this.fleet = fleet;
        this.disks = disks;
        this.eve = new Eve(trial, fleet);
        this.random = new Random(seed);
        trial.history.knowsFaults = true;
    }

    int strikes() {
        return strikes;
    }

    /** Every kind of fault comes once before any comes again. */
    Fault draw() {
        if (deck.isEmpty()) {
            Stream.of(Fault.values())
                    .filter(fault -> fault.isPossible(trial.time.isTestClock()))
                    .forEach(deck::add);
            Collections.shuffle(deck, random);
        }
        return deck.removeLast();
    }

    /** Tells whether the cluster recovered. */
    boolean strike(Fault fault) throws IOException {
        if (!fault.isPossible(trial.time.isTestClock())) {
            throw new Failure(fault + " needs root, faketime or a test clock, which this run lacks");
        }
        if ((fault == Fault.DRAIN_NODE || fault == Fault.GONE_FOR_GOOD)
                && fleet.members().size() <= FEWEST_NODES
                && !strike(Fault.ADD_NODE)) {
            return false;
        }
        List<LocalNode> nodes = new ArrayList<>(fleet.members());
        Collections.shuffle(nodes, random);
        prepare(fault, nodes);
        trial.say(fault + ", with the nodes in the order "
                + nodes.stream().map(LocalNode::id).toList());
        long from = System.nanoTime();
        Runnable undo = inflict(fault, nodes);
        Span span = new Span(from, System.nanoTime());
        strikes++;
        if (fault.isMild()) {
            trial.history.mildFaults.add(new Strike(fault.name(), span));
        }
        if (!fault.sparesDisks()) {
            trial.history.diskFaults.add(span);
        }
        undo.run();
        trial.time.setHeld(false);
        return fleet.awaitSettled();
    }

    /** Tells whether the cluster kept serving, and recovered. */
    boolean strike(Ordeal ordeal, Duration length) throws IOException {
        List<LocalNode> nodes = new ArrayList<>(fleet.members());
        Collections.shuffle(nodes, random);
        trial.say(ordeal + ", with the nodes in the order "
                + nodes.stream().map(LocalNode::id).toList());
        ordeal.strike(trial, fleet, nodes, length);
        startStopped();
        return fleet.awaitSettled();
    }

    /** Puts the victim first, and waits for the moment to strike. */
    private void prepare(Fault fault, List<LocalNode> nodes) throws IOException {
        Consumer<LocalNode> putFirst = victim -> Collections.swap(nodes, 0, nodes.indexOf(victim));
        if (fault == Fault.KILL_CONTROLLER || fault == Fault.PAUSE_CONTROLLER) {
            fleet.controller().ifPresent(putFirst);
        } else if (fault.isMild() || fault == Fault.SLOW_NODE || fault == Fault.LONE_NODE_LOSES_DISK) {
            fleet.leaderOfMostLedgers().ifPresent(putFirst);
        }
        if (fault == Fault.OLD_DISK && !disks.hasCopyOf(nodes.getFirst())) {
            saveDisks(List.of(nodes.getFirst()));
            sleep(OUTAGE_MILLIS);
        }
        boolean perhapsTimed = fault != Fault.KILL && fault != Fault.PAUSE && trial.time.isTestClock();
        if (fault == Fault.KILL_AT_MINUTE_END
                || fault == Fault.PAUSE_AT_MINUTE_END
                || (random.nextBoolean() && perhapsTimed)) {
            int minute = trial.time.openMinute();
            trial.expect("a minute ends", () -> trial.time.openMinute() > minute);
        }
        sleep(random.nextInt(200));
        if (fault == Fault.OLD_VOTERS) {
            nodes.get(2).kill();
            nodes.getFirst().stop();
            disks.save(nodes.getFirst());
            startStopped();
        }
        if (fault == Fault.FORGETFUL_LEDGERS || fault == Fault.OLD_VOTERS) {
            trial.time.setHeld(true);
            fleet.awaitSettled();
        }
    }

    /** Returns what undoes the fault. */
    private Runnable inflict(Fault fault, List<LocalNode> nodes) throws IOException {
        LocalNode victim = nodes.getFirst();
        List<LocalNode> others = nodes.subList(1, nodes.size());
        switch (fault) {
            case KILL, KILL_AT_MINUTE_END, KILL_CONTROLLER -> {
                victim.kill();
                sleep(OUTAGE_MILLIS);
            }
            case PAUSE, PAUSE_AT_MINUTE_END, PAUSE_CONTROLLER -> {
                victim.pause();
                sleep(OUTAGE_MILLIS);
                return victim::resume;
            }
            case KILL_TWO -> {
                victim.kill();
                sleep(random.nextInt(3_000));
                others.getFirst().kill();
                sleep(random.nextInt(3_000));
            }
            case KILL_ALL -> killAtOnce(nodes);
            case POWER_LOSS -> cutPower(nodes.subList(0, 1 + random.nextInt(nodes.size() - 1)), false);
            case HUNG_DISK -> cutPower(List.of(victim), true);
            case BLACKOUT -> cutPower(nodes, false);
            case EMPTY_DISK -> {
                victim.kill();
                victim.wipe();
            }
            case OLD_DISK -> {
                victim.kill();
                disks.restore(victim);
            }
            case DAMAGED_FILES -> {
                victim.kill();
                trial.say(Disks.damage(victim, random));
            }
            case BIT_ROT -> {
                victim.pause();
                trial.say(Disks.damage(victim, random));
                victim.resume();
                sleep(OUTAGE_MILLIS);
                victim.kill();
            }
            case FORGETFUL_MAJORITY, FORGETFUL_LEDGERS -> {
                others.getFirst().kill();
                saveDisks(List.of(victim));
                return leaveForgetfulMajority(victim, others);
            }
            case OLD_VOTERS -> {
                // Paused, since a replica that restarts would itself wait for the silent node.
                others.getFirst().pause();
                return leaveForgetfulMajority(victim, others);
            }
            case RESTART_BESIDE_DEAD -> {
                victim.kill();
                sleep(random.nextInt(OUTAGE_MILLIS));
                others.getFirst().stop();
                others.getFirst().start();
                expectARelease("without the dead node");
            }
            case LONE_NODE_LOSES_DISK -> {
                killAtOnce(others);
                sleep(700);
                victim.kill();
                victim.wipe();
            }
            case SPIKE -> {
                trial.backlog.setSpike(true);
                sleep(OUTAGE_MILLIS);
                trial.backlog.setSpike(false);
            }
            case LEAP_TO_MIDNIGHT -> leapToMidnight(victim);
            case ADD_NODE -> fleet.add();
            case DRAIN_NODE -> fleet.drain(victim);
            case CRASH_DURING_MOVE -> crashDuringMove(victim);
            case GONE_FOR_GOOD -> {
                victim.kill();
                victim.wipe();
                fleet.awaitRebuiltWithout(victim);
                fleet.drain(victim);
            }
            case SLOW_NODE -> slowDown(victim);
            case CLOCK_JUMP -> jumpClock(victim);
            case CHANGED_LATENESS -> {
                trial.time.setHeld(true);
                boolean paused = random.nextBoolean();
                if (paused) {
                    victim.pause();
                } else {
                    victim.kill();
                }
                eve.changeLateness(others.getFirst());
                if (paused) {
                    return victim::resume;
                }
            }
            case MISSING_CATALOGUE -> withholdCatalogue(nodes);
        }
        return this::startStopped;
    }

    private void slowDown(LocalNode victim) {
        try (Chores brake = new Chores(failure -> trial.history.stalls.add("the slow node: " + failure))) {
            brake.every(Duration.ofMillis(1), 1, () -> {
                victim.pause();
                sleep(9 * SLOW_TURN_MILLIS);
                victim.resume();
                sleep(SLOW_TURN_MILLIS);
            });
            sleep(3 * OUTAGE_MILLIS);
            expectARelease("beside the slow node");
        }
    }

    private void jumpClock(LocalNode victim) throws IOException {
        WallClock clock = new WallClock(victim);
        if (!fleet.awaitSettled()) {
            return;
        }
        Duration leap = Duration.ofHours((random.nextInt(4) == 0 ? -1L : 1L) << random.nextInt(1, 13));
        for (Duration error : List.of(leap, Duration.ZERO)) {
            trial.say("putting the clock of " + victim.id() + " ahead by " + error);
            victim.pause();
            clock.setError(error);
            sleep(random.nextInt(3_000));
            victim.resume();
            sleep(OUTAGE_MILLIS);
            expectARelease("after the clock's leap");
        }
        victim.stop();
    }

    /** Every node gets a volume, since the one that is restarted onto it stops leading. */
    private void withholdCatalogue(List<LocalNode> nodes) throws IOException {
        trial.time.setHeld(true);
        onVolumes(nodes, volumes -> {
            LocalNode leader = fleet.controller().orElse(nodes.getFirst());
            trial.say("filling the disk of " + leader.id());
            eve.planWithoutCatalogueOn(
                    Objects.requireNonNull(volumes.get(leader)), nodes.get(leader.equals(nodes.getFirst()) ? 1 : 0));
        });
    }

    private void cutPower(List<LocalNode> victims, boolean afterHanging) throws IOException {
        onVolumes(victims, volumes -> {
            if (afterHanging) {
                trial.say("hanging the disk of " + victims.getFirst().id());
                volumes.values().iterator().next().hang(() -> {
                    sleep(2 * OUTAGE_MILLIS);
                    expectARelease("beside the hung disk");
                });
            }
            sleep(OUTAGE_MILLIS + random.nextInt(OUTAGE_MILLIS));
            killAtOnce(victims);
            trial.say("cutting the power of "
                    + victims.stream().map(LocalNode::id).toList());
            for (Volume volume : volumes.values()) {
                volume.cutPower();
            }
            for (Volume volume : volumes.values()) {
                volume.remount();
            }
        });
    }

    /** Data is copied to the volumes and back one node at a time, since a majority of copies would halt the cluster. */
    private void onVolumes(List<LocalNode> victims, VolumeFault fault) throws IOException {
        Map<LocalNode, Volume> volumes = new LinkedHashMap<>();
        try {
            for (LocalNode node : victims) {
                node.kill();
                volumes.put(node, new Volume(node.directory().data()));
                restartAndSettle();
            }
            fault.strike(volumes);
        } finally {
            for (Map.Entry<LocalNode, Volume> mounted : volumes.entrySet()) {
                restartAndSettle();
                mounted.getKey().kill();
                mounted.getValue().remove();
            }
        }
    }

    private void restartAndSettle() {
        startStopped();
        fleet.awaitSettled();
    }

    private void crashDuringMove(LocalNode leaver) {
        boolean shrink = fleet.members().size() > FEWEST_NODES;
        if (shrink) {
            fleet.beginDraining(leaver);
        } else {
            fleet.add();
        }
        sleep(random.nextInt(shrink ? OUTAGE_MILLIS / 2 : 2 * OUTAGE_MILLIS));
        List<LocalNode> nodes = new ArrayList<>(fleet.members());
        Collections.shuffle(nodes, random);
        List<LocalNode> victims = nodes.subList(0, 1 + random.nextInt(nodes.size()));
        boolean wipe = random.nextBoolean();
        trial.say("killing " + victims.stream().map(LocalNode::id).toList() + (wipe ? ", and emptying the first" : ""));
        killAtOnce(victims);
        if (wipe) {
            victims.getFirst().wipe();
        }
        startStopped();
        if (shrink) {
            fleet.finishDraining(leaver);
        }
    }

    private void leapToMidnight(LocalNode victim) {
        trial.time.leapToEveOfMidnight().ifPresent(midnight -> {
            sleep(random.nextInt(3_000));
            victim.kill();
            victim.start();
            trial.expectRelease(midnight);
        });
    }

    /** The first of the others is out already, and so falls behind. */
    private Runnable leaveForgetfulMajority(LocalNode forgetful, List<LocalNode> others) throws IOException {
        LocalNode behind = others.getFirst();
        List<LocalNode> silent = others.subList(1, others.size());
        sleep(OUTAGE_MILLIS);
        silent.forEach(LocalNode::pause);
        forgetful.kill();
        disks.restore(forgetful);
        startStopped();
        behind.resume();
        fleet.awaitListening(List.of(forgetful, behind));
        sleep(3 * OUTAGE_MILLIS);
        return () -> silent.forEach(LocalNode::resume);
    }

    /** Takes the copies that a crash of these nodes at one instant would leave. */
    void saveDisks(List<LocalNode> nodes) throws IOException {
        nodes.forEach(LocalNode::pause);
        for (LocalNode node : nodes) {
            disks.save(node);
        }
        nodes.forEach(LocalNode::resume);
    }

    /** Puts back every disk's saved copy, which is beyond what any cluster can recover from. */
    void rollBackEveryDisk() throws IOException {
        trial.say("rolling back every disk");
        trial.history.diskFaults.add(new Span(System.nanoTime(), Long.MAX_VALUE));
        killAtOnce(fleet.members());
        int lastMinute = trial.time.openMinute() - 1;
        for (LocalNode node : fleet.members()) {
            disks.restore(node);
        }
        startStopped();
        trial.expect(
                "the rolled-back cluster gives a status",
                () -> trial.nodes.status().isPresent());
        trial.temptAfterRollback(lastMinute);
    }

    private static void killAtOnce(List<LocalNode> nodes) {
        nodes.forEach(node -> node.process().destroyForcibly());
        nodes.forEach(LocalNode::kill);
    }

    private void expectARelease(String circumstance) {
        int minute = trial.time.openMinute();
        trial.expect("a release " + circumstance, () -> trial.time.now().published() >= minute);
    }

    private void startStopped() {
        fleet.members().stream().filter(node -> !node.isAlive()).forEach(LocalNode::start);
    }

    private static void sleep(int millis) {
        Deadline.sleep(Duration.ofMillis(millis));
    }
}
