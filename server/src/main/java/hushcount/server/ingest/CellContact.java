package hushcount.server.ingest;

import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Tells a door that it is cut off from its cell. Producers may still reach it, and would learn that only from their letters' time-outs.
 *
 * <p>It counts the {@link Forwarder}'s rounds and not the time, so that a pause of this node is not taken for the others' silence.
 */
final class CellContact {
    /** A leader that is well has answered by then. */
    static final int ROUNDS_UNTIL_PINGS = 5;

    /** About a second. */
    static final int ROUNDS_FOR_PINGS = 12;

    /** However late an answer is, it ends the silence. */
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);

    private final Peers peers;
    private final Supplier<List<String>> cell;
    private final AtomicInteger silentRounds = new AtomicInteger();

    /** @param cell the nodes of this one's, with itself */
    CellContact(Peers peers, Supplier<List<String>> cell) {
        this.peers = peers;
        this.cell = cell;
    }

    void heard() {
        silentRounds.set(0);
    }

    /** For each round in which an answer is awaited, or the door is cut off. */
    void awaitedAnotherRound() {
        if (silentRounds.incrementAndGet() % ROUNDS_FOR_PINGS == ROUNDS_UNTIL_PINGS) {
            List<String> others = cell.get().stream()
                    .filter(node -> !node.equals(peers.self()))
                    .toList();
            // One silent node may be down.
            if (others.size() < 2) {
                heard();
                return;
            }
            for (String node : others) {
                var _ = peers.call(Peers.Lane.CONTROL, node, PeerMethod.CLOCK, new byte[0], PING_TIMEOUT)
                        .thenRun(this::heard);
            }
        }
    }

    boolean isCutOff() {
        return silentRounds.get() >= ROUNDS_UNTIL_PINGS + ROUNDS_FOR_PINGS;
    }
}
