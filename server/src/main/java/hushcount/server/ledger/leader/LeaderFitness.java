package hushcount.server.ledger.leader;

import hushcount.env.Clock;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Tells other nodes whether this one could lead a shard well, and asks them the same. */
public final class LeaderFitness {
    private static final int VERSION = 4;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    /** A replica that keeps up trails the leader's log by the entries in flight, and no more. */
    private static final int MOST_UNAPPLIED = 6;
    /** A node that was strained more recently relieves nobody, so nothing moves when all are overloaded. */
    private static final Duration AT_EASE = Duration.ofSeconds(10);

    /** The rest after a relief grows fourfold with each further one, so that busy nodes do not pass shards to and fro. */
    private static final Duration SHORTEST_REST = Duration.ofSeconds(5);

    /** Also before a node that needed relief gets its own shards back. */
    static final Duration FULL_REST = Duration.ofMinutes(5);

    /** Leaves the lead to another copy that has the memory to warm up, if there is one. */
    static final Duration TIME_TO_WARM = Duration.ofSeconds(8);

    private final Clock clock;
    private final Peers peers;
    private final IntFunction<Optional<Replica>> replicas;
    private final Heirs heirs;
    private volatile long strainedNanos;
    private volatile long relievedNanos;
    private volatile long restNanos;

    /** @param coldAfter see {@link Heirs#accepts} */
    private record Terms(Duration rest, boolean urgent, Duration coldAfter) {}

    /** The function gives this node's replica of a shard. */
    public LeaderFitness(Clock clock, Peers peers, IntFunction<Optional<Replica>> replicas, Heirs heirs) {
        this.heirs = heirs;
        this.clock = clock;
        strainedNanos = clock.nanoTime() - Duration.ofDays(1).toNanos();
        relievedNanos = strainedNanos;
        this.peers = peers;
        this.replicas = replicas;
        peers.register(PeerMethod.LEDGER_STAMINA, request -> CompletableFuture.completedFuture(answer(request)));
    }

    String self() {
        return peers.self();
    }

    boolean needsWarming(int shard) {
        return heirs.needsWarming(shard);
    }

    /** Notes that this node is too slow for a shard that it leads. */
    void strained() {
        strainedNanos = clock.nanoTime();
    }

    /** Whether this node has lately been prompt for all the shards that it leads. */
    public boolean isAtEase() {
        return clock.nanoTime() - strainedNanos >= AT_EASE.toNanos();
    }

    /** Notes that this node gives a shard away for that reason. */
    synchronized void relieved() {
        long since = clock.nanoTime() - relievedNanos;
        if (since > 2 * FULL_REST.toNanos()) {
            restNanos = SHORTEST_REST.toNanos();
        } else if (since > SHORTEST_REST.toNanos()) {
            restNanos = Math.min(4 * restNanos, FULL_REST.toNanos());
        }
        relievedNanos += since;
    }

    /** Whether that node is at ease, has applied nearly up to that entry, and has needed no relief for so long. Never fails. */
    CompletableFuture<Boolean> isFit(String node, int shard, long lastIndex, Duration rest) {
        // Without a rest it is a call for relief, which a copy whose slots must take turns cannot give.
        return ask(node, shard, lastIndex, new Terms(rest, false, rest.isZero() ? Duration.ofDays(1) : TIME_TO_WARM));
    }

    /** Whether it takes events and has applied nearly up to that entry, however much it needs a rest. Never fails. */
    CompletableFuture<Boolean> isAble(String node, int shard, long lastIndex, Duration coldAfter) {
        return ask(node, shard, lastIndex, new Terms(Duration.ZERO, true, coldAfter));
    }

    private CompletableFuture<Boolean> ask(String node, int shard, long lastIndex, Terms terms) {
        ByteWriter request = new ByteWriter()
                .writeByte(VERSION)
                .writeVarint(shard)
                .writeSignedVarint(lastIndex)
                .writeVarint(terms.rest.toNanos())
                .writeBoolean(terms.urgent)
                .writeVarint(terms.coldAfter.toNanos());
        return peers.call(Peers.Lane.CONTROL, node, PeerMethod.LEDGER_STAMINA, request.toByteArray(), TIMEOUT)
                .thenApply(answer -> new ByteReader(answer).readBoolean())
                .exceptionally(_ -> false);
    }

    private byte[] answer(byte[] request) {
        ByteReader in = new ByteReader(request);
        in.expectVersion(VERSION, "a question about leading a ledger");
        int shard = in.readVarint();
        Optional<Replica> replica = replicas.apply(shard);
        long lastIndex = in.readSignedVarint();
        boolean keepsUp = replica.map(Replica::status)
                .filter(status -> status.role() == ReplicaStatus.Role.FOLLOWER)
                .filter(status -> lastIndex - status.appliedIndex() <= MOST_UNAPPLIED)
                .isPresent();
        long now = clock.nanoTime();
        boolean rested = now - relievedNanos >= Math.max(restNanos, in.readVarlong()) && isAtEase();
        boolean urgent = in.readBoolean();
        boolean accepts = keepsUp && (rested || urgent) && heirs.accepts(shard, Duration.ofNanos(in.readVarlong()));
        return new ByteWriter().writeBoolean(accepts).toByteArray();
    }
}
