package hushcount.simulation.shuffle;

import hushcount.server.identity.Genesis;
import hushcount.server.shuffle.feed.FeedServer;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.server.shuffle.outbox.RowSums;
import hushcount.server.view.LedgerShard;
import hushcount.wire.LittleEndian;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** A ledger whose copies share one real outbox. */
final class StandInLedger implements FeedServer.Source {
    /** That of a track and a region. */
    private static final int KEY_BYTES = 27;

    final List<String> nodes;

    final Outbox outbox;
    Optional<String> leader;

    StandInLedger(LedgerShard shard, Outbox outbox, int firstMinute) throws IOException {
        this.outbox = outbox;
        nodes = shard.placement().members();
        leader = Optional.of(nodes.getFirst());
        outbox.restart(Cursor.first(shard.id(), firstMinute), null);
    }

    Cursor end() {
        return Objects.requireNonNull(outbox.end());
    }

    /** Adds the events to {@code expected}, by counter shard. */
    void cut(int events, int sealedMinute, long[] expected, RandomGenerator random) throws IOException {
        RowSums rows = new RowSums();
        byte[] key = new byte[KEY_BYTES];
        for (int event = 0; event < events; event++) {
            long hash = random.nextLong();
            LittleEndian.putLong(key, 0, hash);
            rows.add(hash, key, 0, key.length);
            expected[Genesis.counterShardOf(hash, expected.length)]++;
        }
        for (Chunk chunk : rows.cut(end(), expected.length, sealedMinute, 0)) {
            outbox.append(chunk);
        }
    }

    @Override
    public Outbox outbox() {
        return outbox;
    }

    @Override
    public Optional<String> leader() {
        return leader;
    }
}
