package hushcount.server.raft.run;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CanvassTest implements Clock {
    private static final Duration WINDOW = Duration.ofSeconds(2);

    private long nanos;
    private final Canvass canvass = new Canvass(this, 4, WINDOW);

    @Test
    void aVoteAfterTheWindowNeedsAllToBeGivenAgain() {
        assertThat(canvass.grantedBy("a")).isEmpty();
        assertThat(canvass.grantedBy("b")).isEmpty();
        nanos += WINDOW.toNanos();
        assertThat(canvass.grantedBy("c")).containsExactlyInAnyOrder("a", "b", "c");
    }

    @Test
    void theFirstVoteCountsHoweverLate() {
        nanos += WINDOW.toNanos();
        assertThat(canvass.grantedBy("a")).isEmpty();
        assertThat(canvass.grantedBy("b")).containsExactlyInAnyOrder("a", "b");
    }

    @Override
    public long nanoTime() {
        return nanos;
    }

    @Override
    public long currentTimeMillis() {
        return 0;
    }
}
