package hushcount.server.view;

import hushcount.env.Clock;
import hushcount.rpc.RpcException;
import hushcount.rpc.RpcHandler;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.peer.Reachability;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.MalformedException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * {@link Peers} whose questions to other cells take two hops, so that asking every node needs no connection to each. The
 * relay is in the asker's cell, and is the counterpart of the node that is asked. So a shard's three copies are reached
 * through three relays, and a slow relay costs no more than a slow copy.
 */
public final class RelayedPeers implements Peers {
    /** Those that any node may ask of any other. Each can be asked twice without harm. */
    private static final Set<Integer> RELAYED = Set.of(
            PeerMethod.READ_COUNTS,
            PeerMethod.VERDICT_TOTALS,
            PeerMethod.ENTER_START,
            PeerMethod.FIND_PLACES,
            PeerMethod.LEDGER_TIME,
            PeerMethod.UPLOAD_SHARD,
            PeerMethod.FETCH_SHARD);

    private static final int VERSION = 1;

    private final Clock clock;
    private final Peers direct;
    private final Supplier<Cells> cells;
    private final Reachability relays;

    public RelayedPeers(Clock clock, Peers direct, Supplier<Cells> cells) {
        this.clock = clock;
        this.direct = direct;
        this.cells = cells;
        relays = new Reachability(clock, direct);
        direct.register(PeerMethod.RELAY, this::passOn);
    }

    @Override
    public String self() {
        return direct.self();
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        String relay = RELAYED.contains(method) ? relayTo(node) : node;
        if (relay.equals(node) || relay.equals(self())) {
            return direct.call(lane, node, method, request, timeout);
        }
        long startNanos = clock.nanoTime();
        // The relay gives up first, so that only its own silence is held against it.
        byte[] wrapped = new ByteWriter(request.length + 128)
                .writeByte(VERSION)
                .writeString(lane.name())
                .writeString(node)
                .writeVarint(method)
                .writeVarint(timeout.toMillis() * 7 / 8)
                .writeBytes(request)
                .toByteArray();
        return relays.call(lane, relay, PeerMethod.RELAY, wrapped, timeout).exceptionallyCompose(failure -> {
            Duration left = timeout.minusNanos(clock.nanoTime() - startNanos);
            return RpcException.is(RpcException.Kind.UNREACHABLE, failure) && left.isPositive()
                    ? call(lane, node, method, request, left)
                    : CompletableFuture.failedFuture(failure);
        });
    }

    @Override
    public void register(int method, RpcHandler handler) {
        direct.register(method, handler);
    }

    @Override
    public void registerForAnyCertificate(int method, RpcHandler handler) {
        direct.registerForAnyCertificate(method, handler);
    }

    /** The node itself if it needs no relay, or none answers. */
    private String relayTo(String node) {
        Cells known = cells.get();
        int own = known.cellOf(self());
        int other = known.cellOf(node);
        if (!known.relayed() || own == Cells.NONE || other == Cells.NONE || node.equals(self())) {
            return node;
        }
        boolean spared = known.roster().spares(self());
        if (own == other && !spared && !known.roster().spares(node)) {
            return node;
        }
        // A node that is cut off from its own cell goes through the other, or it would dial every node.
        return firstThatAnswers(spared ? List.of() : ownRelaysTo(node, known))
                .or(() -> firstThatAnswers(known.relays(self(), other)))
                .orElse(node);
    }

    /** This node is one only for its own counterparts. */
    private List<String> ownRelaysTo(String node, Cells known) {
        List<String> all = known.relays(node, known.cellOf(self()));
        return all.getFirst().equals(self())
                ? all
                : all.stream().filter(relay -> !relay.equals(self())).toList();
    }

    private Optional<String> firstThatAnswers(List<String> candidates) {
        return candidates.stream().filter(relays::answers).findFirst();
    }

    private CompletableFuture<byte[]> passOn(byte[] wrapped) {
        ByteReader in = new ByteReader(wrapped);
        in.expectVersion(VERSION, "a relayed question");
        Lane lane = Lane.valueOf(in.readString());
        String node = in.readString();
        int method = in.readVarint();
        Duration timeout = Duration.ofMillis(in.readVarint());
        if (!RELAYED.contains(method)) {
            throw new MalformedException("method " + method + " is not relayed");
        }
        return direct.call(lane, node, method, in.readBytes(), timeout);
    }
}
