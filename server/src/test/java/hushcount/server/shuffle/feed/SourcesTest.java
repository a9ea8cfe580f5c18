package hushcount.server.shuffle.feed;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.view.LedgerShard;
import hushcount.server.view.Origin;
import hushcount.server.view.Placement;
import hushcount.server.view.Roster;
import hushcount.server.view.Topology;
import hushcount.wire.HashRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourcesTest {
    private static final Placement COPIES = Placement.on(List.of("a", "b", "c"));

    @Test
    void aNodeReadsItsOwnCopyUntilASealIsNear() {
        Sources sources = onC();
        assertThat(sources.ranked(1, false)).containsExactly("c", "a", "b");
        assertThat(sources.ranked(1, true)).containsExactly("a", "b", "c");
    }

    @Test
    void aSealIsAskedOfTheLeaderThatTheLastSourceNamed() {
        Sources sources = onC();
        sources.delivered(1, "a", "b");
        assertThat(sources.ranked(1, true)).containsExactly("b", "a", "c");
    }

    private static Sources onC() {
        LedgerShard shard = new LedgerShard(1, HashRange.ALL, COPIES, 0, 0, null);
        Roster roster = new Roster(1, List.of(), COPIES);
        Sources sources = new Sources("c");
        sources.follow(new Topology(1, roster, new Origin(0, 0, List.of()), List.of(shard), List.of(), List.of()));
        return sources;
    }
}
