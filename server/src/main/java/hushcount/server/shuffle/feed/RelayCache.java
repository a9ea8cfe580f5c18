package hushcount.server.shuffle.feed;

import hushcount.server.shuffle.outbox.Cursor;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The rows that a relay has fetched lately, for the nodes that ask after the first, and the counter shards of its cell. */
final class RelayCache {
    private static final int KEEP_MILLIS = 8_000;
    /** A counter shard that nobody has asked for in one to two such periods has left the cell. */
    private static final int DEMAND_MILLIS = 60_000;

    private record Start(String source, Cursor from) {}

    private record Piece(Ask ask, Rows rows, long fetchedAt) {}

    private final SequencedMap<Start, Piece> pieces = new LinkedHashMap<>();
    /** For each ledger, where its newest piece ends. */
    private final Map<Integer, Long> frontiers = new HashMap<>();

    private BitSet demand = new BitSet();
    private BitSet earlierDemand = new BitSet();
    private long demandEndsAt = Long.MIN_VALUE;
    private final long mostBytes;
    private long bytes;

    RelayCache(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** Both are in rising order. */
    static boolean covers(int[] all, int[] some) {
        for (int shard : some) {
            if (Arrays.binarySearch(all, shard) < 0) {
                return false;
            }
        }
        return true;
    }

    boolean isEmpty() {
        return pieces.isEmpty();
    }

    void noteDemand(int[] counterShards) {
        for (int shard : counterShards) {
            demand.set(shard);
        }
    }

    /** The whole cell's counter shards, unless the cell has passed that place: then only those who lag want the rows. */
    int[] worthFetching(Ask ask, int[] alsoWanted) {
        BitSet shards = new BitSet();
        if (ask.from().seq() >= frontiers.getOrDefault(ask.from().shard(), 0L)) {
            shards.or(demand);
            shards.or(earlierDemand);
        }
        Arrays.stream(ask.counterShards()).forEach(shards::set);
        Arrays.stream(alsoWanted).forEach(shards::set);
        return shards.stream().toArray();
    }

    void add(Ask ask, Rows rows, long now) {
        frontiers.merge(ask.from().shard(), rows.next().seq(), Math::max);
        if (pieces.putIfAbsent(new Start(ask.source(), ask.from()), new Piece(ask, rows, now)) == null) {
            bytes += rows.bytes();
        }
        while (bytes > mostBytes) {
            dropOldest();
        }
    }

    @Nullable
    Rows find(String source, Cursor from, int[] counterShards) {
        Piece piece = pieces.get(new Start(source, from));
        return piece == null || !covers(piece.ask().counterShards(), counterShards)
                ? null
                : piece.rows().narrow(piece.ask().counterShards(), counterShards);
    }

    /** Adds the pieces that follow, up to a seal. */
    Rows extend(Ask ask, Rows first, int streamBytes) {
        Rows rows = first;
        while (!rows.seals(ask.from()) && rows.bytes() < streamBytes) {
            Rows later = find(ask.source(), rows.next(), ask.counterShards());
            if (later == null) {
                break;
            }
            rows = rows.then(later);
        }
        return rows;
    }

    /** Returns whether a period of demand has ended. */
    boolean expire(long now) {
        while (!pieces.isEmpty() && pieces.firstEntry().getValue().fetchedAt() < now - KEEP_MILLIS) {
            dropOldest();
        }
        if (now < demandEndsAt) {
            return false;
        }
        demandEndsAt = now + DEMAND_MILLIS;
        earlierDemand = demand;
        demand = new BitSet();
        frontiers.clear();
        return true;
    }

    void clear() {
        pieces.clear();
        frontiers.clear();
        bytes = 0;
    }

    private void dropOldest() {
        bytes -= pieces.pollFirstEntry().getValue().rows().bytes();
    }
}
