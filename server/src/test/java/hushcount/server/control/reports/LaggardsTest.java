package hushcount.server.control.reports;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LaggardsTest {
    private static final int NODES = 258;
    private static final Laggards.Copy FIRST = new Laggards.Copy(0, "n0", true);

    private final Laggards laggards = new Laggards();
    private long nowMillis;

    @Test
    void aFewSlowNodesLoseTheirCopiesAfterTwentySeconds() {
        assertThat(secondsUntilOverdue(16, 400)).isEqualTo(20);
    }

    @Test
    void aZoneThatHasComeBackKeepsItsCopiesWhileItCatchesUp() {
        assertThat(secondsUntilOverdue(NODES / 3, 90)).isEqualTo(90);
        assertThat(laggards.hasLatelyIncluded(FIRST.node())).isFalse();
        // The last one's patience begins when the others have caught up, a second before this.
        assertThat(secondsUntilOverdue(1, 400)).isEqualTo(19);
    }

    @Test
    void manyThatNeverCatchUpAreReplacedInTheEnd() {
        assertThat(secondsUntilOverdue(NODES / 3, 4000)).isEqualTo(Stragglers.PATIENCE_MILLIS / 1000);
    }

    private long secondsUntilOverdue(int nodesBehind, int mostSeconds) {
        Set<Laggards.Copy> behind = IntStream.range(0, nodesBehind)
                .mapToObj(node -> new Laggards.Copy(node, "n" + node, true))
                .collect(toSet());
        for (int second = 0; second < mostSeconds; second++, nowMillis += 1000) {
            laggards.watch(behind, NODES, nowMillis);
            if (laggards.includes(FIRST)) {
                return second;
            }
        }
        return mostSeconds;
    }
}
