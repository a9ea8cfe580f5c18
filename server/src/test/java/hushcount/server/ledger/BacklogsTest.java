package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.store.MemoryShares;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BacklogsTest {
    private static final CopyBacklog WITHIN_ITS_LIMIT = new CopyBacklog(0, 0, 90 << 20, 250 << 20);

    @Test
    void copiesThatAreEachWithinTheirLimitCanPutTheNodeOverItsOwn() {
        assertThat(nodeWithCopies(5).pressures()).isEqualTo(Backlogs.Pressures.NONE);

        Backlogs behind = nodeWithCopies(20);
        assertThat(behind.pressures().byShard()).isEmpty();
        assertThat(behind.pressures().wholeNode()).isGreaterThan(1.5);
        assertThat(behind.describe()).singleElement().asString().contains("1800 MiB of effects to checkpoint");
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
