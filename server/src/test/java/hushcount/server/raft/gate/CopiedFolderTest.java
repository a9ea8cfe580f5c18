package hushcount.server.raft.gate;

import static hushcount.server.raft.host.TestGroup.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.host.RaftContract;
import hushcount.server.raft.host.TestGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class CopiedFolderTest extends RaftContract {
    private static final String COPIES = "in copied folders";

    @Test
    void twoOldCopiesOfThreeStopTheGroup() throws Exception {
        try (var group = withEntriesThatTheCopiesAndCLack()) {
            group.putCopyBack("a");
            group.putCopyBack("b");
            group.startAll();
            group.members().forEach(node -> group.awaitProblem(node, COPIES));
            group.assertNoLeader();
        }
    }

    @Test
    void twoOldCopiesOfFiveWaitForASilentMember() throws Exception {
        try (var group = new TestGroup(rig, "a", "b", "c", "d", "e").startAll()) {
            backUpAll(group);
            group.stop("d", "e");
            group.write(3, SMALL);
            group.stopAll();
            group.putCopyBack("a");
            group.putCopyBack("b");
            List.of("a", "b", "d", "e").forEach(group::start);
            group.running().forEach(node -> group.node(node).replica().allowCopies());
            group.running().forEach(node -> group.awaitProblem(node, COPIES));
            group.assertNoLeader();

            group.start("c");
            group.assertNothingLost();
        }
    }

    @Test
    void declaringADeathDoesNotCoverAnOldCopy() throws Exception {
        try (var group = withEntriesThatTheCopiesAndCLack()) {
            group.putCopyBack("a");
            group.start("a");
            group.start("c");
            group.await("the refusal", () -> {
                group.tellOfDeaths("b");
                return group.running().stream()
                        .allMatch(node -> group.status(node).problem().contains(COPIES));
            });
            group.assertNoLeader();

            group.start("b");
            group.assertNothingLost();
        }
    }

    @Test
    void foldersThatMoveOneAtATimeNeedNoOrder() throws IOException {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            for (String node : group.members()) {
                group.assertNothingLost();
                group.stop(node);
                move(group, node);
                group.start(node);
            }
            group.assertNothingLost();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a b c", "a b"})
    void theOriginalsOfMovedFoldersCountAsCopies(String members) throws Exception {
        try (var group = new TestGroup(rig, members.split(" ")).startAll()) {
            for (String node : List.of("a", "b")) {
                group.assertNothingLost();
                group.stop(node);
                group.backUp(node);
                Files.move(group.disk(node), group.disk(node + "-original"));
                group.putCopyBack(node);
                group.start(node);
            }
            group.assertNothingLost();
            group.members().stream().skip(2).forEach(group::stop);
            group.write(3, SMALL);
            group.stopAll();
            for (String node : List.of("a", "b")) {
                group.wipe(node);
                Files.move(group.disk(node + "-original"), group.disk(node));
            }
            group.startAll();
            group.members().forEach(node -> group.awaitProblem(node, COPIES));
            group.assertNoLeader();
        }
    }

    @Test
    void foldersThatMoveAtOnceGoOnAtTheOperatorsWord() throws IOException {
        try (var group = withAllMoved()) {
            group.members().forEach(node -> group.node(node).host().adoptCopies());
            group.assertNothingLost();
            group.stopAll();
            group.startAll().assertNothingLost();
        }
    }

    @Test
    void aGroupThatMayRunOnCopiesStaysInDoubtAcrossARestart() throws IOException {
        try (var group = withAllMoved()) {
            for (int start = 0; start < 2; start++) {
                group.members().forEach(node -> group.node(node).replica().allowCopies());
                group.assertNothingLost();
                assertThat(group.members())
                        .allMatch(node -> group.node(node).replica().restsOnCopies());
                group.stopAll();
                group.startAll();
            }
        }
    }

    @Test
    void aCopyTellsWhatWasLoggedSinceItsStartFromWhatItStartedWith() throws IOException {
        try (var group = withAllMoved()) {
            long before = -1;
            for (int start = 0; start < 2; start++) {
                group.members().forEach(node -> group.node(node).replica().allowCopies());
                group.members().forEach(group::awaitOpen);
                group.write(1, SMALL);
                long logged = group.status(group.leader()).appliedIndex();
                for (String node : group.members()) {
                    assertThat(group.node(node).replica().indexAtStart()).isBetween(before, logged - 1);
                }
                before = logged;
                group.stopAll();
                group.startAll();
            }
        }
    }

    private TestGroup withAllMoved() throws IOException {
        var group = new TestGroup(rig, "a", "b", "c").startAll();
        group.assertNothingLost();
        group.stopAll();
        for (String node : group.members()) {
            move(group, node);
        }
        group.startAll().awaitProblem("a", COPIES);
        return group;
    }

    private TestGroup withEntriesThatTheCopiesAndCLack() throws IOException {
        var group = new TestGroup(rig, "a", "b", "c").startAll();
        backUpAll(group);
        group.stop("c");
        group.write(3, SMALL);
        group.stopAll();
        return group;
    }

    private static void backUpAll(TestGroup group) throws IOException {
        group.assertNothingLost();
        group.stopAll();
        for (String node : group.members()) {
            group.backUp(node);
        }
        group.startAll().assertNothingLost();
    }

    private static void move(TestGroup group, String node) throws IOException {
        group.backUp(node);
        group.putCopyBack(node);
    }
}
