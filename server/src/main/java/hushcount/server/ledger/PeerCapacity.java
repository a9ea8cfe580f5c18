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
    private static final int VERSION = 2;
    private static final Duration REFRESH = Duration.ofSeconds(1);
    private static final Duration VALID = Duration.ofSeconds(5);

    private record Answer(boolean disk, Set<Integer> fullShards, long atNanos) {}

    private final Clock clock;
    private final Peers peers;
    private final Map<String, Answer> answers = new ConcurrentHashMap<>();
    private final Map<String, Long> askedAtNanos = new ConcurrentHashMap<>();

    /**
     * @param disk whether this node's disk has room
     * @param fullShards the shards whose copies here would grow with more events, and have no memory for that
     */
    PeerCapacity(Clock clock, Peers peers, BooleanSupplier disk, Supplier<List<Integer>> fullShards) {
        this.clock = clock;
        this.peers = peers;
        peers.register(PeerMethod.ROOM, _ -> {
            ByteWriter answer = new ByteWriter().writeByte(VERSION).writeBoolean(disk.getAsBoolean());
            fullShards.get().forEach(answer::writeVarint);
            return CompletableFuture.completedFuture(answer.toByteArray());
        });
    }

    /**
     * For a leader that has room itself; never blocks. No deciding copy may be out of memory, since its node would be
     * killed. A disk may fill up, which only stops its replica, if the nodes with room are a majority that can go on
     * sealing.
     */
    boolean onOtherNodes(int shard, Placement placement) {
        int withDisk = 1;
        boolean anyDiskFull = false;
        for (String node : placement.holders()) {
            Answer answer =
                    node.equals(peers.self()) ? null : recentAnswer(node).orElse(null);
            if (answer != null && answer.fullShards().contains(shard)) {
                return false;
            }
            if (answer != null && placement.members().contains(node)) {
                withDisk += answer.disk() ? 1 : 0;
                anyDiskFull |= !answer.disk();
            }
        }
        return !anyDiskFull || 2 * withDisk > placement.members().size();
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
        while (in.hasRemaining()) {
            fullShards.add(in.readVarint());
        }
        return new Answer(disk, fullShards, clock.nanoTime());
    }
}
