package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.store.MemoryShares;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BacklogsTest {
    private static final CopyBacklog WITHIN_ITS_LIMIT = new CopyBacklog(0, 0, 90 << 20, 250 << 20);

    private static double pressureOfCountersBehindFor(int seconds) {
        return nodeWithCountersBehindFor(seconds, false).pressures().wholeNode();
    }

    private static Backlogs nodeWithCountersBehindFor(int seconds, boolean recounting) {
        Backlogs backlogs = nodeWithCopies(0);
        backlogs.watchCounters(() -> Duration.ofSeconds(seconds), () -> recounting);
        return backlogs;
    }

    @Test
    void countersThatStayBehindSlowEventsMoreAndMore() {
        assertThat(pressureOfCountersBehindFor(0)).isZero();
        assertThat(pressureOfCountersBehindFor(15)).isStrictlyBetween(1.0, pressureOfCountersBehindFor(30));
    }

    @Test
    void aBurstIsSlowedBeforeItDelaysAReleaseBySeconds() {
        assertThat(pressureOfCountersBehindFor(8))
                .as("the pressure of a burst")
                .isGreaterThanOrEqualTo(Throttle.HIGHEST_PRESSURE);
        assertThat(nodeWithCountersBehindFor(8, false).describe()).isEmpty();
    }

    @Test
    void aRecountSlowsEventsOnlyIfItLasts() {
        assertThat(nodeWithCountersBehindFor(8, true).pressures().wholeNode()).isZero();

        Backlogs lasting = nodeWithCountersBehindFor(30, true);
        assertThat(lasting.pressures().wholeNode()).isStrictlyBetween(1.0, Throttle.HIGHEST_PRESSURE);
        assertThat(lasting.describe()).singleElement().asString().contains("behind for 30 s");
    }

    @Test
    void copiesThatAreEachWithinTheirLimitCanPutTheNodeOverItsOwn() {
        assertThat(nodeWithCopies(5).pressures()).isEqualTo(Backlogs.Pressures.NONE);

        Backlogs behind = nodeWithCopies(20);
        assertThat(behind.pressures().byShard()).isEmpty();
        assertThat(behind.pressures().wholeNode()).isGreaterThan(1.5);
        assertThat(behind.describe()).singleElement().asString().contains("1800 MiB of effects to checkpoint");
    }

    @Test
    void aLeaderKnowsWhichShardsItsOwnBacklogHoldsBack() {
        var backlogs = new Backlogs(
                () -> Map.of(1, WITHIN_ITS_LIMIT, 2, new CopyBacklog(0, 0, 150 << 20, 250 << 20)),
                new MemoryShares(4L << 30));
        backlogs.measure();

        assertThat(IntStream.of(1, 2).filter(shard -> backlogs.ownPressure(shard) > 1))
                .containsExactly(2);
    }

    private static Backlogs nodeWithCopies(int count) {
        Map<Integer, CopyBacklog> copies = IntStream.rangeClosed(1, count)
                .boxed()
                .collect(Collectors.toMap(shard -> shard, _ -> WITHIN_ITS_LIMIT));
        var backlogs = new Backlogs(() -> copies, new MemoryShares(4L << 30));
        backlogs.measure();
        return backlogs;
    }
}
