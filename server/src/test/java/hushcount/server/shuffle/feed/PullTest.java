package hushcount.server.shuffle.feed;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.shuffle.feed.DeltaFeed.DeadEnd;
import hushcount.server.shuffle.feed.Reply.NoRows;
import hushcount.server.shuffle.outbox.Cursor;
import java.util.List;
import org.junit.jupiter.api.Test;

class PullTest {
    private static final List<String> COPIES = List.of("a", "b", "c");

    private final Pull pull = new Pull(Cursor.first(1, 100), new int[] {0});

    @Test
    void asksOneCopyAtATimeAndThenWaitsAtAll() {
        assertThat(chooseWithout("c")).containsExactly("a");
        pull.hear("a", NoRows.REFUSED);
        assertThat(chooseWithout("c")).containsExactly("b");
        assertThat(pull.isPatient()).isFalse();
        pull.hear("b", NoRows.REFUSED);
        assertThat(chooseWithout("c")).isEqualTo(COPIES);
        assertThat(pull.isPatient()).isTrue();
        assertThat(pull.outcome).isNotDone();
    }

    @Test
    void givesUpOnlyOnceNoOtherCopyCanHelp() {
        pull.fallLate();
        pull.hear("b", NoRows.TRIMMED);
        assertThat(chooseWithout("c")).containsExactly("a");
        assertThat(pull.isPatient()).isFalse();
        assertThat(pull.outcome).isNotDone();
        pull.hear("a", NoRows.REFUSED);
        assertThat(chooseWithout("c")).isEmpty();
        assertThat(pull.outcome).isCompletedWithValue(DeadEnd.TRIMMED);
    }

    private List<String> chooseWithout(String unreachable) {
        return pull.choose(COPIES, copy -> !copy.equals(unreachable));
    }
}
