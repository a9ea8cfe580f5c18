package hushcount.server.ledger.leader;

import hushcount.env.Clock;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.view.LedgerShard;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Tells other nodes whether this one could lead a shard well, and asks them the same.
 *
 * <p>A slow leader may be on a poor machine, or in a cluster that is busy everywhere. So a node relieves it in only two cases: if
 * the slow one only stands in and leads more than this one would, or if it is at ease and has processor time to spare. The first
 * case needs no rest, so a lead that turns out to be too much for its heir goes straight back.
 *
 * <p>A node takes a large shard only if the slots fit its memory, or if the leader is even shorter of it. The exception is a leader
 * that cannot go on at all.
 */
public final class LeaderFitness {
    private static final int VERSION = 6;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    /** A replica that keeps up trails the leader's log by the entries in flight, and no more. */
    private static final int MOST_UNAPPLIED = 6;
    /** A node that was strained more recently takes no more than an even share of the leads. */
    private static final Duration AT_EASE = Duration.ofSeconds(10);

    /** The rest after a relief grows fourfold with each further one, so that busy nodes do not pass shards to and fro. */
    private static final Duration SHORTEST_REST = Duration.ofSeconds(5);

    private static final Duration FULL_REST = Duration.ofMinutes(5);

    /** The least rest before a node that needed relief gets its own shards back, or relieves another. */
    static final Duration REST_BEFORE_RETURN = Duration.ofSeconds(30);

    /** A node gives away or takes one lead in this time, since its load does not show a hand-over that is under way. */
    private static final Duration HAND_OVER = Duration.ofSeconds(2);

    /** A node that has restarted gets its large shards back one by one, since it has yet to compile the code that judges. */
    private static final Duration RETURN_GAP = Duration.ofSeconds(4);

    /** A copy whose slots do not fit can give no relief. */
    private static final Duration NEVER = Duration.ofDays(1);

    /** Most strain passes sooner, such as that of a takeover, and opening the shard on another node would only add to it. */
    private static final Duration LASTING_STRAIN = Duration.ofSeconds(10);

    /** Spares the second in line from opening a shard that the first is about to take. */
    private static final Duration HEAD_START = Duration.ofSeconds(6);

    /** Leaves the lead to another copy that has the memory to warm up, if there is one. */
    static final Duration TIME_TO_WARM = Duration.ofSeconds(8);

    /** As the least that must be left of a node's memory, this asks for nothing. */
    private static final long ANY_SHORTAGE = Long.MIN_VALUE;

    private final Clock clock;
    private final Peers peers;
    private final IntFunction<Optional<Replica>> replicas;
    private final Heirs heirs;
    private final LeadRoom room;
    private final Supplier<LeadLoad> load;
    private final Map<String, Long> laggards = new ConcurrentHashMap<>();
    private final AtomicInteger turns = new AtomicInteger();
    private volatile Promise promised = new Promise(0, 0, 0);
    private volatile Promise returned = new Promise(0, 0, 0);
    private volatile long strainedNanos;
    private volatile long relievedNanos;
    private volatile long restNanos;

    /**
     * @param coldAfter see {@link Heirs#accepts}
     * @param warmsAfter the same
     * @param shardShare of all listeners; 0 unless it is a call for relief
     * @param askersLedShare the same for all the shards that the asking node leads; 0 if the controller has placed this lead there
     * @param leastSpareBytes what must be left of the asked node's memory for leads; negative if it may be short
     */
    private record Terms(
            Duration rest,
            boolean urgent,
            Duration coldAfter,
            Duration warmsAfter,
            double shardShare,
            double askersLedShare,
            long leastSpareBytes) {}

    /** A lead that this node agreed to take. No shard has the id 0. */
    private record Promise(int shard, double shardShare, long atNanos) {}

    /** The function gives this node's replica of a shard. */
    public LeaderFitness(
            Clock clock,
            Peers peers,
            IntFunction<Optional<Replica>> replicas,
            Heirs heirs,
            LeadRoom room,
            Supplier<LeadLoad> load) {
        this.room = room;
        this.load = load;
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

    LeadRoom room() {
        return room;
    }

    boolean needsWarming(int shard) {
        return heirs.needsWarming(shard);
    }

    /** Notes that this node is too slow for a shard that it leads, or for its copies' checkpoints. */
    public void strained() {
        strainedNanos = clock.nanoTime();
    }

    /** Once a majority needs such a follower it seems to keep up, and its leader seems slow. It would lead worse. */
    public void noteLaggard(String node) {
        laggards.put(node, clock.nanoTime());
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
        return ask(
                node,
                shard,
                lastIndex,
                new Terms(rest, false, TIME_TO_WARM, Duration.ZERO, 0, 0, Math.min(0, room.spareBytes())));
    }

    /** Whether that node has applied nearly up to that entry, and would serve the shard better. Never fails. */
    CompletableFuture<Boolean> canRelieve(String node, LedgerShard shard, long lastIndex) {
        Long laggedNanos = laggards.get(node);
        if (laggedNanos != null && clock.nanoTime() - laggedNanos < FULL_REST.toNanos()) {
            return CompletableFuture.completedFuture(false);
        }
        return ask(
                node,
                shard.id(),
                lastIndex,
                new Terms(
                        REST_BEFORE_RETURN,
                        false,
                        NEVER,
                        LASTING_STRAIN,
                        shard.share(),
                        shard.placement().target().getFirst().equals(self())
                                ? 0
                                : load.get().ledShare(),
                        shortageWithout(shard.id())));
    }

    /** The shard's other members, each time beginning with the next, so that a node that gives up all its leads shares them out. */
    List<String> heirsInTurn(LedgerShard shard) {
        List<String> others = new ArrayList<>(shard.placement().target());
        others.remove(self());
        Collections.rotate(others, turns.getAndIncrement());
        return others;
    }

    boolean wasJustRelieved() {
        return clock.nanoTime() - relievedNanos < HAND_OVER.toNanos();
    }

    /** Whether it takes events and has applied nearly up to that entry, however much it needs a rest. Never fails. */
    CompletableFuture<Boolean> isAble(String node, int shard, long lastIndex, Duration coldAfter) {
        return ask(
                node, shard, lastIndex, new Terms(Duration.ZERO, true, coldAfter, Duration.ZERO, 0, 0, ANY_SHORTAGE));
    }

    /** The same, warm or not, if it has the memory for the shard or would still be less short than this node. */
    CompletableFuture<Boolean> canHold(String node, int shard, long lastIndex) {
        return ask(
                node,
                shard,
                lastIndex,
                new Terms(Duration.ZERO, true, Duration.ZERO, Duration.ZERO, 0, 0, shortageWithout(shard)));
    }

    /** As {@link #isAble} for a planned hand-over, which waits until the node is warm. */
    CompletableFuture<Boolean> canSucceed(String node, int shard, long lastIndex, boolean isFirstInLine) {
        return ask(
                node,
                shard,
                lastIndex,
                new Terms(
                        Duration.ZERO,
                        true,
                        TIME_TO_WARM,
                        isFirstInLine ? Duration.ZERO : HEAD_START,
                        0,
                        0,
                        ANY_SHORTAGE));
    }

    /** As a negative number, or 0 if the other leads fit. */
    private long shortageWithout(int shard) {
        return Math.min(0, room.spareBytes() + room.bytesOf(shard));
    }

    private CompletableFuture<Boolean> ask(String node, int shard, long lastIndex, Terms terms) {
        ByteWriter request = new ByteWriter()
                .writeByte(VERSION)
                .writeVarint(shard)
                .writeSignedVarint(lastIndex)
                .writeVarint(terms.rest.toNanos())
                .writeBoolean(terms.urgent)
                .writeVarint(terms.coldAfter.toNanos())
                .writeVarint(terms.warmsAfter.toNanos())
                .writeLong(Double.doubleToLongBits(terms.shardShare))
                .writeLong(Double.doubleToLongBits(terms.askersLedShare))
                .writeLong(terms.leastSpareBytes);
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
        var terms = new Terms(
                Duration.ofNanos(in.readVarlong()),
                in.readBoolean(),
                Duration.ofNanos(in.readVarlong()),
                Duration.ofNanos(in.readVarlong()),
                Double.longBitsToDouble(in.readLong()),
                Double.longBitsToDouble(in.readLong()),
                in.hasRemaining() ? in.readLong() : ANY_SHORTAGE);
        return new ByteWriter().writeBoolean(keepsUp && accepts(shard, terms)).toByteArray();
    }

    private synchronized boolean accepts(int shard, Terms terms) {
        boolean accepts = isWilling(shard, terms)
                && hasMemoryFor(shard, terms)
                && heirs.accepts(shard, terms.coldAfter, terms.warmsAfter);
        if (accepts) {
            room.noteArriving(shard);
        }
        if (accepts && terms.shardShare > 0) {
            promised = new Promise(shard, terms.shardShare, clock.nanoTime());
        } else if (accepts && !terms.urgent && needsWarming(shard)) {
            returned = new Promise(shard, 0, clock.nanoTime());
        }
        return accepts;
    }

    private boolean hasMemoryFor(int shard, Terms terms) {
        return terms.leastSpareBytes == ANY_SHORTAGE
                || !needsWarming(shard)
                || (!room.hasLatelyReleased() && room.leaves(terms.leastSpareBytes, shard));
    }

    private boolean isWilling(int shard, Terms terms) {
        long now = clock.nanoTime();
        boolean rested = now - relievedNanos >= Math.max(restNanos, terms.rest.toNanos()) && isAtEase();
        if (terms.shardShare == 0) {
            Promise latest = returned;
            boolean hasJustTakenOne =
                    latest.shard != 0 && latest.shard != shard && now - latest.atNanos < RETURN_GAP.toNanos();
            // Without leads every node is at ease, and one that is full even so would hold all up for another half
            // minute.
            boolean isStillSlow =
                    now - relievedNanos < FULL_REST.toNanos() && !load.get().hasProcessorForALead();
            return (rested && !hasJustTakenOne && !isStillSlow) || terms.urgent;
        }
        Promise last = promised;
        boolean isComing = last.shardShare > 0 && last.shard != shard && now - last.atNanos < HAND_OVER.toNanos();
        LeadLoad own = load.get().withLead(isComing ? last.shardShare : 0);
        return own.staysBelow(terms.askersLedShare, terms.shardShare)
                || (rested && !isComing && own.hasProcessorFor(terms.shardShare));
    }
}
