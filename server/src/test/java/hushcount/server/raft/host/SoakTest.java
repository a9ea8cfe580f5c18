package hushcount.server.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import hushcount.server.peer.Peers;
import hushcount.server.raft.ErasableEntries;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.util.function.CheckedConsumer;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random faults under load. For a longer run: {@code ./mvnw -pl server -am test -Dtest=SoakTest -Dsoak.rounds=200}. The seed
 * fixes the faults, but not the threads' timing. One disk at a time forgets, which is the most that the gate can cover.
 * In half of the rounds one member puts off its load, and in half another is away, so that old disks name other voters.
 * A {@link RaftAudit} checks Raft's own invariants throughout. The logs are encrypted, as a ledger's are.
 */
@Lengthy
@Execution(ExecutionMode.CONCURRENT)
class SoakTest {
    private static final List<String> NODES = List.of("a", "b", "c", "d", "e", "f");
    private static final long SEED = Long.getLong("soak.seed", 1);

    private enum Fault {
        RESTART,
        RESTART_ALL,
        EMPTY_DISK,
        OLD_DISK,
        DAMAGE,
        FAILED_APPLY,
        PARTITION,
        ONE_WAY,
        HANDOVER,
        MOVE,
        MOVE_CALLED_OFF,
        ERASE
    }

    private enum Absence {
        LONG_SILENCE,
        CLEAN_RESTART,
        POWER_CUT
    }

    @TempDir
    Path root;

    private final RaftAudit audit = new RaftAudit();
    private @Nullable String rolledBack;

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void losesNothingAcknowledged(int size) throws Exception {
        var random = new Random(31 * SEED + size);
        var stalls = new Random(SEED);
        var moves = new Random(31 * SEED - size);
        soak(size, Integer.getInteger("soak.rounds", 25), group -> {
            String waiting = pick(group.members(), stalls);
            if (stalls.nextBoolean()) {
                group.restartWithoutLoading(waiting);
            }
            NumberList machine = group.node(waiting).machine();
            if (size > 2 && random.nextBoolean()) {
                roundWithADeadMember(group, random, moves);
            } else {
                round(group, random);
            }
            machine.putsOffLoad = false;
        });
    }

    /** Each strikes a group as the random faults before it have left it. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void goesOnThroughFaultsThatLast(int size) throws Exception {
        var random = new Random(37 * SEED + size);
        soak(size, Integer.getInteger("soak.rounds", 25) / 3, group -> {
            round(group, random);
            group.awaitVoters(group.members());
            LastingFault fault = pick(List.of(LastingFault.values()), random);
            LastingFault.Beside beside = pick(List.of(LastingFault.Beside.values()), random);
            String victim = pick(group.members(), random);
            String other = pick(group.others(victim), random);
            System.out.printf(
                    "%tT group %d: %s on %s, %s of %s%n",
                    System.currentTimeMillis(), group.id, fault, victim, beside, other);
            fault.strike(group, beside, victim, other, outsider(group, random));
            group.members().forEach(group::awaitOpen);
        });
    }

    /** A move's first entry reaches only some of the nodes, the leader is lost, and the network then parts at random. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void electsLeadersInMidMove(int size) throws Exception {
        var random = new Random(41 * SEED + size);
        soak(size, Integer.getInteger("soak.rounds", 25) / 8, group -> {
            // In some moves the nodes that got the entry are too few to elect anyone.
            int before = audit.leadersInMidChange();
            for (int moves = 0; audit.leadersInMidChange() == before; moves++) {
                assertThat(moves).as("moves without an election in mid-change").isLessThan(50);
                electInMidMove(group, random);
            }
        });
    }

    private static void electInMidMove(TestGroup group, Random random) throws Exception {
        group.awaitVoters(group.members());
        String leaving = pick(group.members(), random);
        String joining = outsider(group, random);
        var target = Stream.concat(group.others(leaving).stream(), Stream.of(joining))
                .toList();
        var behind = new ArrayList<>(group.others(group.leader()));
        Collections.shuffle(behind, random);
        behind.subList(group.members().size() / 2 + 1, behind.size()).clear();
        System.out.printf(
                "%tT group %d: %s gives way to %s, unknown to %s%n",
                System.currentTimeMillis(), group.id, leaving, joining, behind);

        // Until the joint entry is written, entries must commit, or the newcomer could not catch up.
        List<Replica> present =
                group.members().stream().map(id -> group.node(id).replica()).toList();
        BooleanSupplier begun = () ->
                present.stream().anyMatch(replica -> replica.status().members().contains(joining));
        group.network.dropCalls(
                (lane, to) -> lane == Peers.Lane.REPLICATION && behind.contains(to) && begun.getAsBoolean());
        group.start(joining);
        group.await("the joint entry", () -> {
            present.forEach(replica -> replica.changeMembers(target));
            return begun.getAsBoolean();
        });
        Thread.sleep(random.nextInt(200));
        group.network.cut((_, _) -> true);
        group.await("the leader to give up", () -> group.currentLeader().isEmpty());
        group.network.cut((from, to) -> behind.contains(from) && behind.contains(to));
        Thread.sleep(500 + random.nextInt(1500));

        var side = group.running().stream().filter(_ -> random.nextBoolean()).toList();
        group.network.dropCalls((_, _) -> false);
        group.network.cut((from, to) -> side.contains(from) != side.contains(to));
        Thread.sleep(random.nextInt(1500));
        group.network.heal();
        group.changeMembers(target.toArray(String[]::new));
        group.stop(leaving);
        group.members().forEach(group::awaitOpen);
    }

    private void soak(int size, int rounds, CheckedConsumer<TestGroup, Exception> play) throws Exception {
        String[] members = NODES.subList(0, size).toArray(String[]::new);
        try (var group = new TestGroup(audit.watching(Rig.ratis(root)), members);
                var writers = new Writers(group)) {
            group.machines = () -> {
                NumberList machine = audit.newMachine();
                machine.erasableParts = entry -> List.of(new ErasableEntries.Part(1, 0, entry.length));
                return machine;
            };
            group.startAll().assertNothingLost();
            group.mayStartEmpty = false;
            writers.start();
            try {
                for (int round = 0; round < rounds; round++) {
                    play.accept(group);
                    audit.assertNoBreach();
                }
            } catch (AssertionError e) {
                // At once, since the other sizes may run for a long time yet.
                System.out.println(e.getMessage());
                // A breach is the likelier cause of whatever else went wrong.
                audit.assertNoBreach();
                throw e;
            }
            writers.stop();
            group.assertNothingLost();
            audit.assertNoBreach();
            audit.assertSawTheGroupWork();
            System.out.printf(
                    "seed %d, %d members: %d acknowledged, none lost; %s%n",
                    SEED, size, group.acknowledgements(), audit);
        }
    }

    /** A few overlapping faults, then healing. */
    private void round(TestGroup group, Random random) throws Exception {
        String forgetful = pick(group.members(), random);
        boolean moving = false;
        for (int step = 0; step < 3 && !moving; step++) {
            Fault fault = pick(List.of(Fault.values()), random);
            String node = pick(group.members(), random);
            moving = fault == Fault.MOVE || fault == Fault.MOVE_CALLED_OFF;
            strike(group, fault, node, forgetful, random);
            Thread.sleep(random.nextInt(700));
        }
        heal(group);
        group.write(1, TestGroup.SMALL);
        group.members().forEach(group::awaitOpen);
    }

    /** A pair that has restarted with one member on retired files cannot trust the other's either, until those are emptied. */
    private void heal(TestGroup group) throws IOException {
        group.network.heal();
        String old = rolledBack;
        rolledBack = null;
        if (old == null || group.members().size() != 2) {
            return;
        }
        String other = group.others(old).getFirst();
        String refusal = "intact: [%s]; in copied folders, which count only once they are declared moved: [%s]"
                .formatted(other, old);
        group.await(
                "the pair's verdict on " + old,
                () -> group.isOpen(old) || group.status(other).problem().endsWith(refusal));
        if (!group.isOpen(old)) {
            System.out.printf("%tT group %d: %s is emptied%n", System.currentTimeMillis(), group.id, old);
            restart(group, old, () -> group.wipe(old));
        }
    }

    /** The group must work throughout the absence, with the operator's word only if it has no voter left that both remembers and kept running. The faults go on while the member is taken back. */
    private void roundWithADeadMember(TestGroup group, Random random, Random moves) throws Exception {
        String away = pick(group.members(), random);
        List<String> present = group.others(away);
        String forgetful = pick(present, random);
        Absence absence = pick(List.of(Absence.values()), random);
        System.out.printf("%tT group %d: %s of %s%n", System.currentTimeMillis(), group.id, absence, away);
        switch (absence) {
            case LONG_SILENCE -> group.stop(away);
            case CLEAN_RESTART -> {
                group.stop(away);
                group.stopCleanly(forgetful);
                group.backUp(forgetful);
                group.start(forgetful);
            }
            case POWER_CUT -> {
                group.stopAll();
                present.forEach(group::start);
                group.declareDead(away);
            }
        }
        group.awaitVoters(present);
        strikeTwice(group, present, forgetful, random);
        group.await("all to pass the gate", () -> {
            List<ReplicaStatus> statuses = present.stream().map(group::status).toList();
            if (statuses.stream().anyMatch(status -> status.problem().endsWith("the rest have restarted"))) {
                group.tellOfDeaths(away);
            }
            return group.tryWrite(TestGroup.SMALL) && present.stream().allMatch(group::isOpen);
        });

        if (moves.nextBoolean()) {
            moveBeside(group, away, pick(present, moves), outsider(group, moves));
        }

        if (random.nextInt(4) == 0) {
            // As many of the voters die as the left-out member can make up for.
            List<String> dead = group.others(away).subList(0, present.size() / 2);
            System.out.printf("%tT group %d: %s die as %s returns%n", System.currentTimeMillis(), group.id, dead, away);
            group.stop(dead.toArray(String[]::new));
            group.start(away);
            group.declareDead(dead.toArray(String[]::new));
            dead.forEach(group::start);
        } else {
            group.start(away);
            strikeTwice(group, group.members(), pick(group.members(), random), random);
        }
        group.awaitVoters(group.members());
        group.members().forEach(group::awaitOpen);
    }

    /** The dead member keeps its place, and has heard nothing of the newcomer when it returns. */
    private static void moveBeside(TestGroup group, String dead, String leaving, String joining) {
        System.out.printf("%tT group %d: %s gives way to %s%n", System.currentTimeMillis(), group.id, leaving, joining);
        var target = Stream.concat(group.others(leaving).stream(), Stream.of(joining))
                .toList();
        group.start(joining);
        group.steer(target, target.stream().filter(node -> !node.equals(dead)).toList());
        group.announce(target.toArray(String[]::new));
        group.stop(leaving);
        group.others(dead).forEach(group::awaitOpen);
    }

    private void strikeTwice(TestGroup group, List<String> nodes, String forgetful, Random random) throws Exception {
        for (int step = 0; step < 2; step++) {
            Fault fault =
                    pick(List.copyOf(EnumSet.complementOf(EnumSet.of(Fault.MOVE, Fault.MOVE_CALLED_OFF))), random);
            strike(group, fault, pick(nodes, random), forgetful, random);
            for (int i = random.nextInt(70); i > 0; i--) {
                group.running().forEach(id -> group.node(id).replica().changeMembers(group.members()));
                Thread.sleep(10);
            }
        }
        group.network.heal();
    }

    private void strike(TestGroup group, Fault fault, String node, String forgetful, Random random) throws Exception {
        System.out.printf(
                "%tT group %d: %s on %s, forgetful %s%n", System.currentTimeMillis(), group.id, fault, node, forgetful);
        switch (fault) {
            case RESTART -> restart(group, node, () -> group.backUp(node));
            case RESTART_ALL -> {
                var running = group.running();
                group.stopAll();
                running.forEach(group::start);
            }
            case EMPTY_DISK -> restart(group, forgetful, () -> group.wipe(forgetful));
            case OLD_DISK ->
                restart(group, forgetful, () -> {
                    if (Files.exists(group.disk(forgetful + "-old"))) {
                        group.rollBack(forgetful);
                        rolledBack = forgetful;
                    }
                });
            case DAMAGE ->
                restart(group, forgetful, () -> {
                    var files = group.files(forgetful, "log_.*|numbers|raft-meta.*|\\.label");
                    files = files.stream()
                            .filter(file -> file.toFile().length() > 0)
                            .toList();
                    if (!files.isEmpty()) {
                        DamageTest.flipAByte(pick(files, random));
                    }
                });
            case FAILED_APPLY -> group.node(node).machine().failNextApply.set(true);
            case PARTITION -> group.network.isolate(node);
            case ONE_WAY -> group.network.cut((from, to) -> from.equals(node) && to.hashCode() % 2 == 0);
            case HANDOVER ->
                group.running().forEach(id -> group.node(id).replica().transferLeadership(node));
            case ERASE -> group.running().forEach(id -> group.node(id).replica().snapshotSoon());
            case MOVE -> move(group, node, random);
            case MOVE_CALLED_OFF -> {
                callOffAMove(group, node, random);
                move(group, node, random);
            }
        }
    }

    /** The newcomer removes its copy at any point of the move, and may be given it again by the next. */
    private void callOffAMove(TestGroup group, String leaving, Random random) throws Exception {
        String joining = outsider(group, random);
        // Two members first become three. Past that step the newcomer would be half of the group.
        var staying = group.members().size() > 2 ? group.others(leaving) : group.members();
        beginMove(group, staying, joining, random);
        group.node(joining).host().remove(group.id);
        group.stop(joining);
        // The move may have been committed. A restart before it is undone would be a second fault, which stops a group.
        group.changeMembers(group.members().toArray(String[]::new));
    }

    private static String outsider(TestGroup group, Random random) {
        return pick(NODES.stream().filter(id -> !group.members().contains(id)).toList(), random);
    }

    /** Returns the target. */
    private List<String> beginMove(TestGroup group, List<String> staying, String joining, Random random)
            throws IOException, InterruptedException {
        heal(group);
        group.members().forEach(group::awaitOpen);
        var target = Stream.concat(staying.stream(), Stream.of(joining)).toList();
        group.start(joining);
        for (int i = random.nextInt(100); i > 0; i--) {
            group.running().forEach(id -> group.node(id).replica().changeMembers(target));
            Thread.sleep(5);
        }
        return target;
    }

    /** The newcomer may have an old disk, and any node, or all, may restart half-way. */
    private void move(TestGroup group, String leaving, Random random) throws Exception {
        var target = beginMove(group, group.others(leaving), outsider(group, random), random);
        var restarting =
                group.running().stream().filter(_ -> random.nextBoolean()).toArray(String[]::new);
        group.stop(restarting);
        Stream.of(restarting).forEach(group::start);
        group.changeMembers(target.toArray(String[]::new));
        group.stop(leaving);
    }

    private static void restart(TestGroup group, String node, CheckedRunnable<IOException> meanwhile)
            throws IOException {
        group.stop(node);
        meanwhile.run();
        group.start(node);
    }

    private static <T> T pick(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
