package hushcount.server.raft.fold;

import static hushcount.server.raft.host.TestGroup.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import hushcount.server.raft.host.NumberList;
import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import hushcount.server.raft.host.Writers;
import hushcount.server.store.MemoryNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random faults under load, while copies that an older release folded at different places hold their election. Nothing acknowledged may be lost, and no two
 * machines may ever use different entries at one place. One disk at a time forgets. It takes the settings of {@code SoakTest}.
 */
@Lengthy
@Execution(ExecutionMode.CONCURRENT)
class FoldSoakTest {
    private static final List<String> NODES = List.of("a", "b", "c", "d", "e");
    private static final long SEED = Long.getLong("soak.seed", 1);
    private static final int FAULTS_PER_ROUND = 8;

    private enum Fault {
        NONE,
        PARTITION,
        CUT_LINKS,
        ONE_WAY,
        CANNOT_CALL,
        CANNOT_BE_CALLED,
        RESTART,
        RESTART_ALL,
        EMPTY_DISK,
        OLD_DISK
    }

    private final Map<Integer, Long> used = new ConcurrentHashMap<>();
    private final Set<Integer> forkedPlaces = ConcurrentHashMap.newKeySet();

    @TempDir
    Path root;

    private TestGroup group;
    private Random random;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void losesNothingAndUsesOneHistory(int size) throws Exception {
        random = new Random(41 * SEED + size);
        try (var started = new TestGroup(Rig.ratis(root), NODES.subList(0, size).toArray(String[]::new));
                var writers = new Writers(started)) {
            group = started;
            group.members().forEach(this::start);
            group.assertNothingLost();
            group.mayStartEmpty = false;
            writers.start();
            for (int round = Integer.getInteger("soak.rounds", 25) / 5; round > 0; round--) {
                foldApart();
                strikeAndHeal();
                assertThat(forkedPlaces).as("places with two histories").isEmpty();
            }
            writers.stop();
            group.assertNothingLost();
            assertThat(forkedPlaces).as("places with two histories").isEmpty();
            System.out.printf(
                    "seed %d, %d folding members: %d acknowledged, none lost%n", SEED, size, group.acknowledgements());
        }
    }

    /** A follower lags, and the leader has entries that reached nobody. */
    private void foldApart() throws IOException, InterruptedException {
        group.network.isolate(pick(group.others(group.leader())));
        group.write(3, SMALL);
        group.network.cut((_, _) -> true);
        Thread.sleep(random.nextInt(50));
        String surely = pick(group.members());
        List<String> folding = group.members().stream()
                .filter(node -> random.nextInt(4) > 0 || node.equals(surely))
                .toList();
        note("folds on " + folding);
        for (String node : folding) {
            group.stop(node);
            OlderFolds.leaveOn(group, node);
            start(node);
        }
        folding.forEach(node -> group.awaitProblem(node, OlderFolds.FOLDED));
        assertThat(folding).noneMatch(node -> group.logHolds(node, "listener"));
    }

    /** Some faults outlast the wait for a better-placed fold. */
    private void strikeAndHeal() throws IOException, InterruptedException {
        String forgetful = pick(group.members());
        long patienceMillis = TestGroup.TUNING.patience().toMillis();
        for (int step = 0; step < FAULTS_PER_ROUND; step++) {
            strike(pick(List.of(Fault.values())), pick(group.members()), forgetful);
            Thread.sleep(random.nextLong(random.nextInt(6) == 0 ? 2 * patienceMillis : 500));
        }
        group.network.heal();
        group.write(1, SMALL);
        group.members().forEach(group::awaitOpen);
    }

    /** A fault of the network replaces the last, and the others come on top of it. */
    private void strike(Fault fault, String node, String forgetful) throws IOException {
        note(fault + " on " + node + ", forgetful " + forgetful);
        switch (fault) {
            case NONE -> group.network.heal();
            case PARTITION -> {
                Set<String> side = someMembers();
                healed().cut((from, to) -> side.contains(from) != side.contains(to));
            }
            case CUT_LINKS -> {
                Set<String> ends = someMembers();
                healed().cut((from, to) ->
                        (from.equals(node) && ends.contains(to)) || (to.equals(node) && ends.contains(from)));
            }
            case ONE_WAY -> healed().cut((from, _) -> from.equals(node));
            case CANNOT_CALL -> healed().dropCallsFrom(node);
            case CANNOT_BE_CALLED -> healed().dropCalls((_, to) -> to.equals(node));
            case RESTART -> {
                group.stop(node);
                group.backUp(node);
                start(node);
            }
            case RESTART_ALL -> {
                group.stopAll();
                group.backUp(node);
                group.members().forEach(this::start);
            }
            case EMPTY_DISK, OLD_DISK -> {
                group.stop(forgetful);
                if (fault == Fault.OLD_DISK && Files.exists(group.disk(forgetful + "-old"))) {
                    group.rollBack(forgetful);
                } else {
                    group.wipe(forgetful);
                }
                start(forgetful);
            }
        }
    }

    private MemoryNetwork healed() {
        group.network.heal();
        return group.network;
    }

    private void start(String node) {
        var machine = new NumberList();
        machine.onUse = (place, number) -> {
            if (!used.computeIfAbsent(place, _ -> number).equals(number)) {
                forkedPlaces.add(place);
            }
        };
        group.start(node, machine);
    }

    private Set<String> someMembers() {
        return group.members().stream().filter(_ -> random.nextBoolean()).collect(Collectors.toSet());
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private void note(String event) {
        System.out.printf("%tT group %d: %s%n", System.currentTimeMillis(), group.id, event);
    }
}
