package hushcount.bench.scale;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.identity.Genesis;
import hushcount.server.peer.Peers;
import hushcount.server.shuffle.feed.FeedServer;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.server.shuffle.outbox.RowSums;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Topology;
import hushcount.server.view.Worker;
import hushcount.wire.LittleEndian;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;

/** A real outbox for every ledger shard of a cluster, with only the rows that one node would be sent. */
final class MirrorLedgers implements AutoCloseable {
    private static final int TURNS_PER_SECOND = 10;
    private static final int KEYS = 2_000_000;
    /** A 22-character track and a region. Eight bytes of the track are the key's number. */
    private static final byte[] KEY = "\0\02600000000-a-long-track0\002DE".getBytes(StandardCharsets.US_ASCII);

    private record Source(Outbox outbox, Optional<String> leader) implements FeedServer.Source {}

    private final Genesis genesis;
    private final int rowsPerChunk;
    private final Map<Integer, Source> sources = new HashMap<>();
    private final RowSums rows = new RowSums();
    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] key = KEY.clone();
    private final FeedServer server;
    private final Worker worker = new Worker(Environment.SYSTEM, "stand-in-ledgers", this::step);
    private long turn = System.currentTimeMillis() * TURNS_PER_SECOND / 1000;

    /** Each shard cuts a chunk a second, and seals when the minute ends. */
    MirrorLedgers(Genesis genesis, Topology topology, Peers peers, Path directory, double rowsPerSecond)
            throws IOException {
        this.genesis = genesis;
        rowsPerChunk = (int) Math.round(rowsPerSecond / topology.ledgers().size());
        for (LedgerShard shard : topology.ledgers()) {
            Outbox outbox = new Outbox(Environment.SYSTEM, directory.resolve(Integer.toString(shard.id())));
            outbox.restart(Cursor.first(shard.id(), topology.origin().firstMinute()), null);
            sources.put(
                    shard.id(),
                    new Source(outbox, Optional.of(shard.placement().members().getFirst())));
        }
        server = new FeedServer(Environment.SYSTEM, peers, sources);
        worker.start();
    }

    /** What making the rows has cost. A real node makes a third as many, in far fewer chunks. */
    Duration cpuTime() {
        return worker.cpuTime();
    }

    private Duration step() throws IOException {
        long dueMillis = turn * 1000 / TURNS_PER_SECOND;
        if (System.currentTimeMillis() < dueMillis) {
            return Duration.ofMillis(dueMillis - System.currentTimeMillis());
        }
        int over = Minutes.of(dueMillis) - 1;
        for (Source source : sources.values()) {
            Cursor end = Objects.requireNonNull(source.outbox().end());
            if ((end.shard() + turn) % TURNS_PER_SECOND == 0) {
                fill();
                append(source, end, over);
            } else if (end.sealedMinute() < over) {
                append(source, end, over);
            }
        }
        server.wake();
        turn++;
        return Duration.ZERO;
    }

    private void fill() {
        for (int row = 0; row < rowsPerChunk; row++) {
            double draw = random.nextDouble();
            long number = (long) (draw * draw * KEYS);
            LittleEndian.putLong(key, 2, number);
            rows.add(number * 0x9E3779B97F4A7C15L, key, 0, key.length);
        }
    }

    private void append(Source source, Cursor end, int sealedMinute) throws IOException {
        for (Chunk chunk : rows.cut(end, genesis.counterShards(), Math.max(sealedMinute, end.sealedMinute()), 0)) {
            source.outbox().append(chunk);
        }
    }

    @Override
    public void close() {
        worker.close();
        server.close();
    }
}
