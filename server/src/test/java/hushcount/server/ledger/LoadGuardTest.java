package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.NodeMemory;
import hushcount.server.view.Placement;
import hushcount.wire.HashRange;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadGuardTest {
    private static final long GIB = 1L << 30;

    @Test
    @KnownBug(ids = "S8", shownBy = "loads of 2 GiB that may begin in 3 GiB")
    void loadsThatBeginTogetherDoNotCountOnTheSameRoom() {
        LoadGuard guard = new LoadGuard("b", () -> new NodeMemory(4 * GIB, 3 * GIB, 0));
        for (int shard = 1; shard <= 3; shard++) {
            guard.follow(new LedgerShard(shard, HashRange.ALL, Placement.on(List.of("a", "b", "c")), 0, 0, null));
        }
        assertThat(IntStream.rangeClosed(1, 3).filter(shard -> guard.admits(shard, 2 * GIB)))
                .as("loads of 2 GiB that may begin in 3 GiB")
                .hasSize(1);
    }
}
