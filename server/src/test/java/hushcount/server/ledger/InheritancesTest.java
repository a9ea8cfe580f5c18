package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.server.ledger.Inheritances.Inheritance;
import hushcount.server.ledger.files.OpenRuns;
import hushcount.server.ledger.protocol.SplitSlots;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InheritancesTest implements Clock {
    private static final int CHILD = 2;
    private static final int DAY = 20_000;
    private static final byte[] SEED = {1, 2};

    private final Inheritances inheritances = new Inheritances(this);
    private long nowNanos;

    @BeforeEach
    void split() {
        inheritances.leave(
                CHILD,
                new Inheritance(SEED, OpenRuns.NONE, CompletableFuture.completedFuture(new SplitSlots()), 0, DAY));
    }

    @Test
    void theSeedsFirstLoadGetsTheSlots() {
        assertThat(inheritances.claim(CHILD, SEED.clone())).isPresent();
        assertThat(inheritances.claim(CHILD, SEED)).isEmpty();
    }

    /** It may hold later effects, which the slots would lack. */
    @Test
    void anotherSnapshotEndsTheInheritance() {
        assertThat(inheritances.claim(CHILD, new byte[] {1, 3})).isEmpty();
        assertThat(inheritances.areLeftFor(CHILD)).isFalse();
    }

    @Test
    void slotsAreNotKeptForAChildThatDoesNotCome() {
        nowNanos = Inheritances.UNCLAIMED_FOR.toNanos();
        inheritances.discardUnclaimed(DAY);
        assertThat(inheritances.areLeftFor(CHILD)).isTrue();

        nowNanos++;
        inheritances.discardUnclaimed(DAY);
        assertThat(inheritances.areLeftFor(CHILD)).isFalse();
    }

    @Test
    void slotsGoAtOnceWhenTheirDayIsErased() {
        inheritances.discardUnclaimed(DAY + 1);
        assertThat(inheritances.areLeftFor(CHILD)).isFalse();
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public long currentTimeMillis() {
        return 0;
    }
}
