package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.server.ledger.Load.Stage;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.NodeMemory;
import hushcount.server.view.Placement;
import hushcount.wire.HashRange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The guards of imagined nodes, each with room for one copy and a half, and no controller. */
class ShortMemoryTest implements Clock {
    private static final long COPY_BYTES = 1000;
    private static final long STEP_BYTES = 100;

    private final Map<String, Node> nodes = new TreeMap<>();
    private long survivableBytes = 1500;
    private long nanos;

    /** Shard 1 is decided by a and b, 2 by b and c, and 3 by c and a. */
    @ParameterizedTest(name = "a has {0}, b has {1} and c has {2}")
    @CsvSource({"1,1,2", "1,1,3", "1,2,2", "1,2,3", "3,1,2", "3,1,3", "3,2,2", "3,2,3"})
    void everyShardGetsADecidingCopyWhicheverLoadedFirst(int onA, int onB, int onC) {
        ring();
        copy("a", onA).held = COPY_BYTES;
        copy("b", onB).held = COPY_BYTES;
        copy("c", onC).held = COPY_BYTES;
        nodes.values().forEach(Node::putOffOthers);

        pass(Duration.ofSeconds(30));

        assertEachShardStaysDecided(3);
    }

    @Test
    void everyShardGetsADecidingCopyWhenAllLoadsBeginTogether() {
        ring();
        pass(Duration.ofSeconds(30));
        assertEachShardStaysDecided(3);
    }

    @Test
    void twoNodesThatBothNeedRoomDoNotBothGiveUpTheirCommonShard() {
        place(1, "a", "b");
        place(2, "a");
        place(3, "b");
        copy("a", 1).held = COPY_BYTES;
        copy("b", 1).held = COPY_BYTES;
        nodes.values().forEach(Node::putOffOthers);

        for (int second = 0; second < 60; second++) {
            pass(Duration.ofSeconds(1));
            assertThat(isDecided(1)).isTrue();
        }
        assertThat(isDecided(3)).isTrue();
    }

    @Test
    void noCopyIsGivenUpForALoadThatWouldStillNotFit() {
        place(1, "a", "b");
        place(2, "b");
        copy("a", 1).held = COPY_BYTES;
        copy("b", 1).held = COPY_BYTES;
        copy("b", 2).putOff = 2 * COPY_BYTES;

        pass(Duration.ofSeconds(30));

        assertThat(copy("b", 1).stage()).isEqualTo(Stage.FOLLOWS);
    }

    @Test
    void aSecondCopyOverfillsItsNodeOnlyWhileTheFirstIsSilent() {
        survivableBytes = COPY_BYTES;
        place(1, "a", "b");
        pass(Duration.ofSeconds(30));
        assertThat(copy("a", 1).stage()).isEqualTo(Stage.LEADS);
        assertThat(copy("b", 1).stage()).isEqualTo(Stage.STORES);

        Node first = nodes.remove("a");
        pass(Duration.ofSeconds(10));
        assertEachShardStaysDecided(1);

        nodes.put("a", first);
        assertEachShardStaysDecided(1);
        assertThat(copy("b", 1).stage()).isEqualTo(Stage.STORES);
    }

    private void assertEachShardStaysDecided(int shards) {
        for (int second = 0; second < 60; second++) {
            assertThat(IntStream.rangeClosed(1, shards)).allMatch(this::isDecided);
            pass(Duration.ofSeconds(1));
        }
    }

    private boolean isDecided(int shard) {
        return nodes.keySet().stream().anyMatch(node -> stage(node, shard).decides());
    }

    private void ring() {
        place(1, "a", "b");
        place(2, "b", "c");
        place(3, "c", "a");
    }

    private void place(int id, String... members) {
        var shard = new LedgerShard(id, HashRange.ALL, Placement.on(List.of(members)), 0, 0, null);
        for (String member : members) {
            Node node = nodes.computeIfAbsent(member, Node::new);
            node.needed.follow(shard);
            node.copies.put(id, new ImaginedCopy(member, shard));
        }
    }

    private void pass(Duration time) {
        for (long end = nanos + time.toNanos();
                nanos < end;
                nanos += Duration.ofMillis(500).toNanos()) {
            for (Node node : nodes.values()) {
                node.guard.review(node.copies.values());
            }
            nodes.values().forEach(node -> node.copies.values().forEach(ImaginedCopy::step));
        }
    }

    private ImaginedCopy copy(String node, int shard) {
        return nodes.get(node).copies.get(shard);
    }

    private Stage stage(String node, int shard) {
        return Optional.ofNullable(nodes.get(node))
                .map(up -> up.copies.get(shard))
                .map(Load::stage)
                .orElse(Stage.OUT);
    }

    @Override
    public long nanoTime() {
        return nanos;
    }

    @Override
    public long currentTimeMillis() {
        return Duration.ofNanos(nanos).toMillis();
    }

    private final class Node {
        final Map<Integer, ImaginedCopy> copies = new TreeMap<>();
        final NeededCopies needed;
        final LoadGuard guard;

        Node(String id) {
            needed = new NeededCopies(ShortMemoryTest.this, id, (node, shard) -> Optional.of(stage(node, shard)));
            guard = new LoadGuard(
                    ShortMemoryTest.this, needed, () -> new NodeMemory(3200, left() - 200, 0), this::left);
        }

        void putOffOthers() {
            copies.values().forEach(copy -> copy.putOff = COPY_BYTES - copy.held);
        }

        private long left() {
            return survivableBytes
                    - copies.values().stream().mapToLong(Load::heldBytes).sum();
        }
    }

    /** It has no snapshot, so its size shows only as it replays. The earliest copy that decides leads. */
    private final class ImaginedCopy implements Load {
        private final String node;
        private final LedgerShard shard;
        long held;
        long putOff;

        ImaginedCopy(String node, LedgerShard shard) {
            this.node = node;
            this.shard = shard;
        }

        void step() {
            held = storesOnly() ? 0 : Math.min(COPY_BYTES, held + STEP_BYTES);
        }

        @Override
        public Stage stage() {
            if (storesOnly() || held < COPY_BYTES) {
                return storesOnly() ? Stage.STORES : Stage.LOADS;
            }
            boolean follows = shard.placement().members().stream()
                    .takeWhile(member -> !member.equals(node))
                    .anyMatch(member ->
                            ShortMemoryTest.this.stage(member, shard.id()).decides());
            return follows ? Stage.FOLLOWS : Stage.LEADS;
        }

        @Override
        public LedgerShard shard() {
            return shard;
        }

        @Override
        public long heldBytes() {
            return held;
        }

        @Override
        public long putOffBytes() {
            return putOff;
        }

        @Override
        public boolean storesOnly() {
            return putOff > 0;
        }

        @Override
        public void giveUp() {
            putOff = held;
        }

        @Override
        public void takeUp() {
            putOff = 0;
        }
    }
}
