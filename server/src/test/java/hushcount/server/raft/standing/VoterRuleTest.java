package hushcount.server.raft.standing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoterRuleTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a brief silence changes nothing,        abc,   abc,   abc,   ab,   '', abc",
        "a long one does,                        abc,   abc,   abc,   ab,   c,  ab",
        "it stays out,                           ab,    abc,   abc,   ab,   '', ab",
        "it is taken back,                       ab,    abc,   abc,   abc,  '', abc",
        "one of two is never dropped,            ab,    ab,    ab,    a,    b,  ab",
        "nor a second of three,                  ab,    abc,   abc,   a,    b,  ab",
        "five drop only one,                     abcde, abcde, abcde, abc,  de, abce",
        "and swap it for one that is back,       abce,  abcde, abcde, abcd, e,  abcd",
        "a dead member is replaced,              ab,    abc,   abd,   abd,  '', abd",
        "a silent newcomer holds up no shrink,   abc,   abc,   abd,   ac,   b,  ac",
        "nor a return,                           ab,    abc,   abd,   abc,  '', abc",
        "nor does a slow one,                    abc,   abc,   abd,   acd,  b,  ac",
        "and a return goes first too,            ac,    abc,   abd,   abcd, '', abc",
        "unless that member is to leave,         ab,    abc,   abd,   abcd, '', abd",
        "a move by steps is not undone,          ab,    a,     abc,   abc,  '', abc",
        "a group grows past a dead member,       ab,    abc,   abcd,  abd,  '', abd",
        "no change leads to a silent majority,   abc,   abc,   bcd,   ad,   '', abc"
    })
    void leavesOutAtMostOne(
            String story, String voters, String members, String target, String working, String silent, String next) {
        assertThat(VoterRule.next(ids(voters), ids(members), ids(target), set(working), set(silent)))
                .isEqualTo(ids(next));
    }

    @Test
    void onlyTheLongestLogOfTheRemainingVotersIsImposed() {
        var answers = Map.of("a", log(9, "abcd"), "b", log(8, "abcd"), "e", log(3, "abcde"));
        assertThat(afterDeaths("a", answers, "abcde", "cd")).contains(ids("abec"));
        assertThat(afterDeaths("b", answers, "abcde", "cd")).isEmpty();
        assertThat(afterDeaths("e", answers, "abcde", "cd")).isEmpty();
    }

    @Test
    void nothingIsImposedUnlessEverySilentNodeIsNamedAndNoOther() {
        var answers = Map.of("a", log(9, "abcd"), "b", log(8, "abcd"), "e", log(3, "abcde"));
        assertThat(afterDeaths("a", answers, "abcde", "c")).isEmpty();
        assertThat(afterDeaths("a", answers, "abcde", "bcd")).isEmpty();
    }

    @Test
    void nothingIsImposedWhereACommitMayHaveMissedTheLiving() {
        var emptied = new ReplicaStanding(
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
        assertThat(afterDeaths("c", Map.of("b", emptied, "c", log(3, "ab")), "abc", "a"))
                .isEmpty();
        assertThat(afterDeaths("c", Map.of("c", log(3, "abc")), "abc", "ab")).isEmpty();
    }

    private static Optional<List<String>> afterDeaths(
            String self, Map<String, ReplicaStanding> answers, String members, String dead) {
        return VoterRule.afterDeaths(self, answers, ids(members), set(dead));
    }

    private static ReplicaStanding log(long index, String voters) {
        return new ReplicaStanding(
                3,
                TermIndex.valueOf(3, index),
                Membership.of(ids(voters)),
                false,
                GateState.OPEN,
                IntactMark.State.INTACT,
                Successions.NONE,
                false,
                -1,
                -1);
    }

    private static Set<String> set(String letters) {
        return Set.copyOf(ids(letters));
    }

    private static List<String> ids(String letters) {
        return letters.chars().mapToObj(Character::toString).toList();
    }
}
