package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.server.ledger.state.Standing;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Waits until every shard judges events by a given time. One replica that has applied it shows that it is committed. */
final class TimeBarrier {
    private static final int VERSION = 1;
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SOON = Duration.ofMillis(5);
    private static final int MOST_LOOKS = 40;

    private final Environment env;
    private final Peers peers;
    private final ClusterView cluster;
    private final Map<Integer, Copy> copies;
    private final Runnable wakeLeader;
    private final AtomicLong awaitedMillis = new AtomicLong();

    TimeBarrier(Environment env, Peers peers, ClusterView cluster, Map<Integer, Copy> copies, Runnable wakeLeader) {
        this.wakeLeader = wakeLeader;
        this.env = env;
        this.peers = peers;
        this.cluster = cluster;
        this.copies = copies;
        peers.register(PeerMethod.LEDGER_TIME, this::hold);
    }

    CompletableFuture<Void> await(long millis) {
        Wait wait = new Wait(millis);
        wait.round();
        return wait.done;
    }

    /** The latest time that anyone has waited for here. This node's leaders log it once it has come. */
    long awaitedMillis() {
        return awaitedMillis.get();
    }

    private CompletableFuture<byte[]> hold(byte[] request) {
        ByteReader in = new ByteReader(request);
        in.expectVersion(VERSION, "a question about the ledgers' time");
        long millis = in.readLong();
        awaitedMillis.accumulateAndGet(millis, Math::max);
        wakeLeader.run();
        return answerOnceLedShardsReach(millis, MOST_LOOKS);
    }

    /** Waiting here spares the one who asks from asking every node again and again. */
    private CompletableFuture<byte[]> answerOnceLedShardsReach(long millis, int looksLeft) {
        if (looksLeft == 0
                || copies.values().stream().allMatch(copy -> !copy.replica.isLeader() || hasReached(copy, millis))) {
            return CompletableFuture.completedFuture(shardsThatReached(millis));
        }
        return CompletableFuture.completedFuture(looksLeft - 1)
                .thenComposeAsync(left -> answerOnceLedShardsReach(millis, left), env.after(SOON));
    }

    private static boolean hasReached(Copy copy, long millis) {
        Standing standing = copy.machine.standing();
        return standing != null && standing.hasReached(millis);
    }

    /** A child that the view does not list yet was born at its parent's time, so it needs no asking. */
    private byte[] shardsThatReached(long millis) {
        ByteWriter out = new ByteWriter().writeByte(VERSION);
        copies.forEach((shard, copy) -> {
            if (hasReached(copy, millis)) {
                out.writeVarint(shard);
            }
        });
        return out.toByteArray();
    }

    private final class Wait {
        final CompletableFuture<Void> done = env.within(PATIENCE, new CompletableFuture<Void>());

        private final long startNanos = env.nanoTime();
        private final byte[] request;
        private final Set<Integer> reached = ConcurrentHashMap.newKeySet();
        private final Set<String> asking = ConcurrentHashMap.newKeySet();

        Wait(long millis) {
            request = new ByteWriter().writeByte(VERSION).writeLong(millis).toByteArray();
        }

        void round() {
            View view = cluster.current();
            if (view != null) {
                Set<String> nodes = new HashSet<>();
                view.topology().ledgers().stream()
                        .filter(shard -> !reached.contains(shard.id()))
                        .forEach(shard -> nodes.addAll(shard.placement().holders()));
                if (nodes.isEmpty()) {
                    done.complete(null);
                }
                nodes.stream().filter(asking::add).forEach(this::ask);
            }
            if (!done.isDone()) {
                // A shard without a leader may take long, and constant asking would slow down its recovery.
                long pauseNanos = (env.nanoTime() - startNanos) / 10;
                env.after(SOON.plusNanos(pauseNanos)).execute(this::round);
            }
        }

        private void ask(String node) {
            var _ = peers.call(Peers.Lane.CONTROL, node, PeerMethod.LEDGER_TIME, request, CALL_TIMEOUT)
                    .thenAccept(this::note)
                    .whenComplete((_, _) -> asking.remove(node));
        }

        private void note(byte[] answer) {
            ByteReader in = new ByteReader(answer);
            in.expectVersion(VERSION, "an answer about the ledgers' time");
            while (in.hasRemaining()) {
                reached.add(in.readVarint());
            }
        }
    }
}
