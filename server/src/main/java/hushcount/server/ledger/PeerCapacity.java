package hushcount.server.ledger;

import hushcount.env.Clock;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Placement;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Whether a shard's other nodes have room for more events. Followers take all that a leader logs, so it must ask. */
final class PeerCapacity {
    private static final int VERSION = 3;
    private static final Duration REFRESH = Duration.ofSeconds(1);
    private static final Duration VALID = Duration.ofSeconds(5);

    private record Answer(boolean disk, Set<Integer> fullShards, Set<Integer> shardsBehind, long atNanos) {}

    private final Clock clock;
    private final Peers peers;
    private final Map<String, Answer> answers = new ConcurrentHashMap<>();
    private final Map<String, Long> askedAtNanos = new ConcurrentHashMap<>();

    /**
     * @param disk whether this node's disk has room
     * @param fullShards the shards whose copies here would grow with more events, and have no memory for that
     * @param shardsBehind the shards whose copies here have a backlog of entries or of their files' upkeep
     */
    PeerCapacity(
            Clock clock,
            Peers peers,
            BooleanSupplier disk,
            Supplier<List<Integer>> fullShards,
            Supplier<List<Integer>> shardsBehind) {
        this.clock = clock;
        this.peers = peers;
        peers.register(PeerMethod.ROOM, _ -> {
            ByteWriter answer = new ByteWriter().writeByte(VERSION).writeBoolean(disk.getAsBoolean());
            // No shard has the number 0, so the sign tells the two kinds apart.
            fullShards.get().forEach(answer::writeSignedVarint);
            shardsBehind.get().forEach(shard -> answer.writeSignedVarint(-shard));
            return CompletableFuture.completedFuture(answer.toByteArray());
        });
    }

    /**
     * For a leader that has room itself; never blocks. No copy that judges an older format's day may be out of memory, since
     * its node would be killed. A disk may fill up, which only stops its replica, if the nodes with room are a majority that can go on
     * sealing. Likewise a copy may fall behind, if a majority keeps up, so that one of them can take over promptly.
     */
    boolean onOtherNodes(int shard, Placement placement) {
        int fit = 1;
        boolean anyUnfit = false;
        for (String node : placement.holders()) {
            Answer answer =
                    node.equals(peers.self()) ? null : recentAnswer(node).orElse(null);
            if (answer != null && answer.fullShards().contains(shard)) {
                return false;
            }
            if (answer != null && placement.members().contains(node)) {
                boolean isFit = answer.disk() && !answer.shardsBehind().contains(shard);
                fit += isFit ? 1 : 0;
                anyUnfit |= !isFit;
            }
        }
        return !anyUnfit || 2 * fit > placement.members().size();
    }

    private Optional<Answer> recentAnswer(String node) {
        long now = clock.nanoTime();
        Long asked = askedAtNanos.get(node);
        if (asked == null || now - asked > REFRESH.toNanos()) {
            askedAtNanos.put(node, now);
            var _ = peers.call(Peers.Lane.CONTROL, node, PeerMethod.ROOM, new byte[0], REFRESH)
                    .thenAccept(bytes -> answers.put(node, read(bytes)));
        }
        return Optional.ofNullable(answers.get(node)).filter(answer -> now - answer.atNanos() < VALID.toNanos());
    }

    private Answer read(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        in.expectVersion(VERSION, "an answer about room");
        boolean disk = in.readBoolean();
        Set<Integer> fullShards = new HashSet<>();
        Set<Integer> shardsBehind = new HashSet<>();
        while (in.hasRemaining()) {
            int shard = (int) in.readSignedVarint();
            (shard > 0 ? fullShards : shardsBehind).add(Math.abs(shard));
        }
        return new Answer(disk, fullShards, shardsBehind, clock.nanoTime());
    }
}
