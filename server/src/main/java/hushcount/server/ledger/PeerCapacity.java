package hushcount.server.ledger;

import hushcount.env.Clock;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Placement;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Whether a shard's other nodes have room for more events. Followers take all that a leader logs, so it must ask. */
final class PeerCapacity {
    /** What 6.0.0 asks for, with an empty request, and always answers. */
    private static final int VERSION_WITHOUT_HEAP = 4;

    private static final int VERSION = 5;
    private static final Duration REFRESH = Duration.ofSeconds(1);
    /** A throttle that went by older news would overshoot. */
    private static final Duration REFRESH_IN_BACKLOG = Duration.ofMillis(250);

    private static final Duration VALID = Duration.ofSeconds(5);

    private record Answer(
            boolean disk,
            Set<Integer> fullShards,
            Backlogs.Pressures pressures,
            long heapAheadPerShare,
            long atNanos) {}

    private final Clock clock;
    private final Peers peers;
    private final LongSupplier heapAheadPerShare;
    private final Map<String, Answer> answers = new ConcurrentHashMap<>();
    private final Map<String, Long> askedAtNanos = new ConcurrentHashMap<>();

    /**
     * @param disk whether this node's disk has room
     * @param fullShards the shards whose copies here would grow with more events, and have no memory for that
     * @param backlogs of this node
     * @param heapAheadPerShare the bytes of rows of later minutes that a copy may hold here, for each unit of its share of all listeners
     */
    PeerCapacity(
            Clock clock,
            Peers peers,
            BooleanSupplier disk,
            Supplier<List<Integer>> fullShards,
            Supplier<Backlogs.Pressures> backlogs,
            LongSupplier heapAheadPerShare) {
        this.heapAheadPerShare = heapAheadPerShare;
        this.clock = clock;
        this.peers = peers;
        peers.register(PeerMethod.ROOM, request -> {
            ByteWriter answer = request.length == 0
                    ? new ByteWriter().writeByte(VERSION_WITHOUT_HEAP)
                    : new ByteWriter().writeByte(VERSION).writeLong(heapAheadPerShare.getAsLong());
            answer.writeBoolean(disk.getAsBoolean());
            Backlogs.Pressures pressures = backlogs.get();
            answer.writeLong(Double.doubleToLongBits(pressures.wholeNode()))
                    .writeVarint(pressures.byShard().size());
            pressures
                    .byShard()
                    .forEach((shard, pressure) ->
                            answer.writeVarint(shard).writeLong(Double.doubleToLongBits(pressure)));
            fullShards.get().forEach(answer::writeVarint);
            return CompletableFuture.completedFuture(answer.toByteArray());
        });
    }

    /**
     * For a leader that has room itself; never blocks. No copy that judges an older format's day may be out of memory, since
     * its node would be killed. A disk may fill up, which only stops its replica, if the nodes with room are a majority that can go on
     * sealing.
     */
    boolean onOtherNodes(int shard, Placement placement) {
        int fit = 1;
        boolean anyUnfit = false;
        for (String node : placement.holders()) {
            Answer answer = node.equals(peers.self()) ? null : recentAnswer(node);
            if (answer != null && answer.fullShards().contains(shard)) {
                return false;
            }
            if (answer != null && placement.members().contains(node)) {
                fit += answer.disk() ? 1 : 0;
                anyUnfit |= !answer.disk();
            }
        }
        return !anyUnfit || 2 * fit > placement.members().size();
    }

    /**
     * The {@linkplain Throttle pressure} on the slowest follower that a majority needs, or on a majority of the
     * shard's nodes as a whole if that is higher. So one slow node holds nobody up while the others answer. Never blocks.
     */
    double pressureOnMajority(int shard, Placement placement, double onOwnNode) {
        List<String> members = placement.members();
        double[] onShard = new double[members.size()];
        double[] onNodes = new double[members.size()];
        int known = 0;
        for (String node : members) {
            Answer answer = node.equals(peers.self()) ? null : recentAnswer(node);
            if (answer != null) {
                onShard[known] = answer.pressures().of(shard);
                onNodes[known++] = answer.pressures().wholeNode();
            } else if (node.equals(peers.self())) {
                onNodes[known++] = onOwnNode;
            }
        }
        int fasterMembers = members.size() / 2;
        return Math.max(leastAfter(fasterMembers, onShard, known), leastAfter(fasterMembers, onNodes, known));
    }

    /** All copies hold the same rows, so the smallest heap decides. A node that has never said is taken to be like this one. */
    long leastHeapAheadPerShare(Placement placement) {
        return placement.holders().stream()
                .map(answers::get)
                .filter(Objects::nonNull)
                .mapToLong(Answer::heapAheadPerShare)
                .reduce(heapAheadPerShare.getAsLong(), Math::min);
    }

    private static double leastAfter(int skipped, double[] pressures, int known) {
        Arrays.sort(pressures, 0, known);
        return skipped < known ? pressures[skipped] : 0;
    }

    private @Nullable Answer recentAnswer(String node) {
        long now = clock.nanoTime();
        Long asked = askedAtNanos.get(node);
        Answer last = answers.get(node);
        Duration gap = last == null || last.pressures().equals(Backlogs.Pressures.NONE) ? REFRESH : REFRESH_IN_BACKLOG;
        if (asked == null || now - asked > gap.toNanos()) {
            askedAtNanos.put(node, now);
            var _ = peers.call(Peers.Lane.CONTROL, node, PeerMethod.ROOM, new byte[] {VERSION}, REFRESH)
                    .thenAccept(bytes -> answers.put(node, read(bytes)));
        }
        Answer answer = answers.get(node);
        return answer != null && now - answer.atNanos() < VALID.toNanos() ? answer : null;
    }

    private Answer read(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        boolean tellsHeap = bytes.length == 0 || bytes[0] != VERSION_WITHOUT_HEAP;
        in.expectVersion(tellsHeap ? VERSION : VERSION_WITHOUT_HEAP, "an answer about room");
        long heapAhead = tellsHeap ? in.readLong() : Long.MAX_VALUE;
        boolean disk = in.readBoolean();
        double wholeNode = Double.longBitsToDouble(in.readLong());
        Map<Integer, Double> byShard = new HashMap<>();
        for (int left = in.readVarint(); left > 0; left--) {
            byShard.put(in.readVarint(), Double.longBitsToDouble(in.readLong()));
        }
        Set<Integer> fullShards = new HashSet<>();
        while (in.hasRemaining()) {
            fullShards.add(in.readVarint());
        }
        return new Answer(disk, fullShards, new Backlogs.Pressures(byShard, wholeNode), heapAhead, clock.nanoTime());
    }
}
