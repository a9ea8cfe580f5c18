package hushcount.server.shuffle.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PullTest {
    @ParameterizedTest
    @CsvSource({"3, 60000, 80", "800, 0, 50", "800, 2000, 550", "800, 60000, 8050"})
    void aShardThatStaysStuckIsAskedMoreRarelyTheMoreNodesAskIt(int nodes, long overdueMillis, long pauseMillis) {
        Pull pull = new Pull(new Poll.Ask(null, new int[0]));
        pull.fallOverdue(0);
        pull.avoid("a");

        assertThat(pull.choose(List.of("a"), overdueMillis, 0, nodes)).isNull();

        assertThat(pull.readyAt(0)).isEqualTo(overdueMillis + pauseMillis);
        assertThat(pull.choose(List.of("a"), pull.readyAt(0), 0, nodes)).isEqualTo("a");
    }
}
