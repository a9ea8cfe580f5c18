package hushcount.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MembershipTest {
    /** A new leader of Ratis drops the old members of a change that it inherits, whether or not that is committed. */
    @Test
    @KnownBug(ids = "L76", shownBy = "two majorities without a common member")
    void noStepOfAMoveLetsItsNewMembersDecideWithoutTheOld() {
        Membership before = Membership.of(List.of("a", "b", "c"));
        Membership after = Membership.of(before.stepTowards(List.of("a", "b", "d")));

        for (String member : before.current()) {
            Set<String> others = new HashSet<>(before.current());
            others.remove(member);
            assertThat(after.everyMajorityMeets(others))
                    .as("two majorities without a common member")
                    .isTrue();
        }
    }
}
