package hushcount.server.raft.log;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.server.raft.ErasableEntries.Part;
import hushcount.server.raft.host.DamageTest;
import hushcount.server.raft.host.NumberList;
import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import hushcount.server.store.DayKeys;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entry's number has a half that is erasable and names its day, and a half that is neither. */
@Execution(ExecutionMode.CONCURRENT)
class EncryptedLogTest {
    private static final String SECRET = "a listener's hash";

    @TempDir
    Path root;

    private TestGroup group;

    @BeforeEach
    void logTwoDays() {
        group = new TestGroup(Rig.ratis(root), "a", "b", "c");
        group.machines = () -> {
            var machine = new NumberList();
            machine.erasableParts = entry -> {
                int day = ByteBuffer.wrap(entry).getInt();
                return day == 0 ? List.of() : List.of(new Part(day, Integer.BYTES, entry.length - Integer.BYTES));
            };
            return machine;
        };
        group.startAll().assertNothingLost();
        log(1);
        log(2);
        group.assertNothingLost();
    }

    @AfterEach
    void stop() {
        group.close();
    }

    @Test
    void eachCopyEncryptsUnderKeysOfItsOwnAndReadsItsLogBack() throws IOException {
        group.stopAll();
        assertThat(group.members()).noneMatch(node -> group.logHolds(node, SECRET));
        assertThat(Files.readAllBytes(keyOf("a", 1)))
                .isNotEqualTo(Files.readAllBytes(keyOf("b", 1)))
                .isNotEqualTo(Files.readAllBytes(keyOf("a", 2)));

        group.startAll().assertNothingLost();
        assertThat(numbersOf("a")).containsOnly(whole(1), whole(2));
    }

    @Test
    void anErasedDayReadsAsZerosHereAndOnACopyThatIsFilledFromHere() throws IOException {
        group.stopAll();
        DayKeys.destroyBefore(root, 2);
        group.wipe("c");

        group.mayStartEmpty = false;
        group.startAll().assertNothingLost();
        log(1);
        log(3);
        group.assertNothingLost();
        group.stopAll();
        DayKeys.destroyBefore(root, 2);
        group.startAll().assertNothingLost();
        assertThat(numbersOf("c")).containsOnly(blanked(1), whole(2), whole(3));
    }

    @Test
    void anUncommittedEntryOfAnErasedDayLeavesTheMemoryToo() throws IOException {
        Map<String, Path> keys = Map.of("a", keyOf("a", 3), "b", keyOf("b", 3), "c", keyOf("c", 3));
        String leader = Eventually.obtain("an entry that only a former leader has", () -> {
            group.network.heal();
            String node = group.leader();
            group.network.cut((_, _) -> true);
            var answer = group.node(node).replica().propose(NumberList.entry(whole(3), 100));
            group.await(
                    "the end of the lead",
                    () -> answer.isDone() && group.currentLeader().isEmpty());
            return Optional.of(node).filter(_ -> Files.exists(keys.get(node)));
        });

        group.node(leader).host().destroyKeysBefore(4);
        // With one other copy, only the longer log can win.
        group.stop(group.others(leader).getFirst());
        group.network.heal();
        log(4);

        assertThat(numbersOf(leader)).contains(blanked(3)).doesNotContain(whole(3));
    }

    @Test
    void oneDestroyedKeyStandsForAllEarlierDays() throws IOException {
        DayKeys.destroyBefore(root, 3);
        log(3);
        group.assertNothingLost();
        group.stopAll();
        assertThat(keyOf("a", 1)).doesNotExist();

        group.startAll().assertNothingLost();
        assertThat(numbersOf("a")).containsOnly(blanked(1), blanked(2), whole(3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "flipped", "another's"})
    void aLostKeyIsDamageThatTheOtherCopiesMend(String harm) throws IOException {
        group.stop("a");
        switch (harm) {
            case "deleted" -> Files.delete(keyOf("a", 2));
            case "flipped" -> DamageTest.flipAByte(keyOf("a", 2));
            default -> Files.write(keyOf("a", 2), Files.readAllBytes(keyOf("b", 2)));
        }
        group.start("a");
        group.assertNothingLost();
        assertThat(numbersOf("a")).containsOnly(whole(1), whole(2));

        group.stopAll();
        group.startAll().assertNothingLost();
        assertThat(numbersOf("a")).containsOnly(whole(1), whole(2));
    }

    /** Longer than the cipher takes at a time. */
    private void log(int day) {
        byte[] entry = NumberList.entry(whole(day), 9001);
        ByteBuffer.wrap(entry).put(entry.length - SECRET.length(), SECRET.getBytes(US_ASCII));
        group.await(
                "an entry of day " + day,
                () -> group.node(group.leader())
                        .replica()
                        .propose(entry)
                        .handle((_, failure) -> failure == null)
                        .join());
    }

    private Stream<Long> numbersOf(String node) {
        return group.node(node).machine().numbers().stream().filter(number -> number >= blanked(1));
    }

    private Path keyOf(String node, int day) throws IOException {
        Path anyKey = group.files(node, "key").getFirst();
        return DayKeys.keyIn(DayKeys.folderIn(anyKey.getParent().getParent(), day));
    }

    private static long whole(int day) {
        return blanked(day) + 7;
    }

    private static long blanked(int day) {
        return (long) day << Integer.SIZE;
    }
}
