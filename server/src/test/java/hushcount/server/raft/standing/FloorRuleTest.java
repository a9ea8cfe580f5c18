package hushcount.server.raft.standing;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.standing.FloorRule.Birth;
import hushcount.server.raft.standing.FloorRule.Floor;
import hushcount.server.raft.standing.FloorRule.Unfenced;
import hushcount.server.raft.standing.FloorRule.Waiting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class FloorRuleTest {
    private static final ReplicaStanding BLANK = new ReplicaStanding(
            0,
            ReplicaStanding.NOTHING,
            Membership.NONE,
            false,
            GateState.NO_FLOOR,
            IntactMark.State.ABSENT,
            Successions.NONE,
            false,
            -1,
            -1);

    @Test
    void aNewcomerNeedsTwoOfThreeAndTheLeader() {
        var answers = Map.of("d", BLANK, "a", leader(9, "abc"), "b", follower(8, "abc"));
        assertThat(assess("d", answers, "abc")).isEqualTo(floor(9));
        assertThat(assess("d", Map.of("d", BLANK, "a", leader(9, "abc")), "abc"))
                .isInstanceOf(Waiting.class);
    }

    @Test
    void aSilentMemberMayBeTheLeaderSoTheOthersMustBeFenced() {
        var answers = new HashMap<>(Map.of("a", BLANK, "b", follower(7, "abcde"), "c", follower(8, "abcde")));
        assertThat(assess("a", answers, "abcde")).isEqualTo(new Waiting("waiting to hear from d, e"));
        answers.put("d", follower(7, "abcde"));
        assertThat(assess("a", answers, "abcde")).isEqualTo(new Unfenced(floor(8)));
        answers.put("e", follower(9, "abcde"));
        assertThat(assess("a", answers, "abcde")).isEqualTo(floor(9));
    }

    @Test
    void duringAChangeBothSetsOfMembersMustBeHeard() {
        var changing = new ReplicaStanding(
                3,
                TermIndex.valueOf(3, 9),
                new Membership(ids("abd"), ids("abc")),
                true,
                GateState.OPEN,
                IntactMark.State.INTACT,
                Successions.NONE,
                false,
                -1,
                -1);
        var answers = new HashMap<>(Map.of("a", BLANK, "b", changing, "c", follower(8, "abc")));
        assertThat(assess("a", answers, "abc")).isEqualTo(new Waiting("waiting to hear from d"));
        answers.put("d", follower(8, "abc"));
        assertThat(assess("a", answers, "abc")).isEqualTo(floor(9));
    }

    @Test
    void oldDisksThatAgreeWithEachOtherStillNeedTheCallersMembers() {
        var answers = Map.of("a", follower(5, "abc"), "b", follower(5, "abc"), "c", follower(5, "abc"));
        assertThat(assess("a", answers, "ade")).isEqualTo(new Waiting("waiting to hear from d, e"));
    }

    @Test
    void aDiskFromAShrunkGroupGoesByTheNewestMembers() {
        var answers = Map.of("a", follower(5, "ab"), "b", follower(7, "abc"));
        assertThat(assess("a", answers, "abc")).isEqualTo(new Waiting("waiting to hear from c"));
    }

    @Test
    void aGroupIsBornOnlyWhenEveryMemberHasNeverRun() {
        var answers = new HashMap<>(Map.of("a", BLANK, "b", BLANK, "c", BLANK, "d", BLANK));
        assertThat(assess("a", answers, "abcde")).isEqualTo(new Waiting("waiting to hear from e"));
        answers.put("e", BLANK);
        assertThat(assess("a", answers, "abcde")).isEqualTo(new Birth(new Floor(0, ReplicaStanding.NOTHING)));
        answers.put(
                "e",
                new ReplicaStanding(
                        2,
                        ReplicaStanding.NOTHING,
                        Membership.NONE,
                        false,
                        GateState.NO_FLOOR,
                        IntactMark.State.ABSENT,
                        Successions.NONE,
                        false,
                        -1,
                        -1));
        assertThat(assess("a", answers, "abcde")).isEqualTo(new Waiting("no member holds the group's state"));
    }

    private static FloorRule.Outcome assess(String self, Map<String, ReplicaStanding> answers, String callersMembers) {
        return FloorRule.assess(self, answers, new GroupView(ids(callersMembers), true), Set.of());
    }

    private static Floor floor(long index) {
        return new Floor(3, TermIndex.valueOf(3, index));
    }

    private static ReplicaStanding leader(long index, String members) {
        return new ReplicaStanding(
                3,
                TermIndex.valueOf(3, index),
                Membership.of(ids(members)),
                true,
                GateState.OPEN,
                IntactMark.State.INTACT,
                Successions.NONE,
                false,
                -1,
                -1);
    }

    private static ReplicaStanding follower(long index, String members) {
        return new ReplicaStanding(
                3,
                TermIndex.valueOf(3, index),
                Membership.of(ids(members)),
                false,
                GateState.OPEN,
                IntactMark.State.INTACT,
                Successions.NONE,
                false,
                -1,
                -1);
    }

    private static List<String> ids(String letters) {
        return letters.chars().mapToObj(Character::toString).toList();
    }
}
