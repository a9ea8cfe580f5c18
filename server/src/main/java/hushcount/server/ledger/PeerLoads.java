package hushcount.server.ledger;

import hushcount.env.Clock;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** How far other nodes' ledger copies have loaded. A node asks only while it is short of memory. */
final class PeerLoads {
    private static final int VERSION = 1;
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Duration VALID = Duration.ofSeconds(5);

    private record Answer(Map<Integer, Load.Stage> stages, long atNanos) {}

    private final Clock clock;
    private final Peers peers;
    private final Map<String, Answer> answers = new ConcurrentHashMap<>();
    private final Set<String> beingAsked = ConcurrentHashMap.newKeySet();

    /** @param own a live view of this node's copies */
    PeerLoads(Clock clock, Peers peers, Collection<? extends Load> own) {
        this.clock = clock;
        this.peers = peers;
        peers.register(PeerMethod.LEDGER_LOADS, _ -> {
            ByteWriter answer = new ByteWriter().writeByte(VERSION);
            own.forEach(load -> answer.writeVarint(load.shard().id())
                    .writeString(load.stage().name()));
            return CompletableFuture.completedFuture(answer.toByteArray());
        });
    }

    /** Never blocks. Empty until a question has been answered, or has failed. A silent node's copies are out. */
    Optional<Load.Stage> stage(String node, int shard) {
        if (beingAsked.add(node)) {
            var _ = peers.call(Peers.Lane.CONTROL, node, PeerMethod.LEDGER_LOADS, new byte[0], TIMEOUT)
                    .thenApply(PeerLoads::read)
                    .exceptionally(_ -> Map.of())
                    .thenAccept(stages -> {
                        answers.put(node, new Answer(stages, clock.nanoTime()));
                        beingAsked.remove(node);
                    });
        }
        return Optional.ofNullable(answers.get(node))
                .filter(answer -> clock.nanoTime() - answer.atNanos() < VALID.toNanos())
                .map(answer -> answer.stages().getOrDefault(shard, Load.Stage.OUT));
    }

    private static Map<Integer, Load.Stage> read(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        in.expectVersion(VERSION, "an answer about loads");
        Map<Integer, Load.Stage> stages = new HashMap<>();
        while (in.hasRemaining()) {
            stages.put(in.readVarint(), Load.Stage.valueOf(in.readString()));
        }
        return stages;
    }
}
