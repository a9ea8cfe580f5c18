package hushcount.server.ledger.state;

import hushcount.formats.Minutes;
import hushcount.privacy.Rise;
import hushcount.server.identity.Genesis;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.RowSums;
import hushcount.server.shuffle.outbox.TagRow;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** Sums counted keys, holds those of future minutes back, and cuts the rest into the shard's chain of chunks. */
public final class Outflow implements RowSink {
    /** Longer gaps sum more events into each row; short ones before the seal leave it little to carry. */
    private static final int CUT_MILLIS = 2_000;

    private static final int CLOSING_CUT_MILLIS = 500;
    /** For one shard. A leader allows less, so that the rows of all shards fit each node's heap. */
    public static final int MOST_FUTURE_BYTES = 16 << 20;
    /** For its length, its sum, its hash and its place. */
    private static final int ROW_OVERHEAD_BYTES = 16;

    private final Genesis genesis;
    private final TreeMap<Integer, RowSums> future = new TreeMap<>();
    private final List<Chunk> cut = new ArrayList<>();
    private RowSums open = new RowSums();
    private Cursor end;
    private long futureBytes;
    private List<DayRules> rules = List.of();

    public Outflow(Genesis genesis, Cursor start) {
        this.genesis = genesis;
        this.end = start;
    }

    public Cursor end() {
        return end;
    }

    /**
     * Follows an entry's step in time, which may cut a chunk or seal minutes.
     *
     * @param child the shard that the last seal splits off, or 0
     */
    public void advance(Standing before, Standing after, int child, OptionalLong tag) {
        if (before.openMinute() != end.openMinute()) {
            throw new IllegalStateException("the ledger judges " + Minutes.format(before.openMinute())
                    + ", but its rows go to " + Minutes.format(end.openMinute()));
        }
        // A seal may end a day, whose rules the later standing lacks.
        rules = before.rules();
        if (after.openMinute() == before.openMinute()) {
            passTime(before.timeMillis(), after.timeMillis());
        } else {
            sealThrough(after.openMinute() - 1, child, tag);
        }
        rules = after.rules();
    }

    /** What the rows of later minutes take. */
    public long bytesAhead() {
        return futureBytes;
    }

    /** The most that a row can add to those bytes. */
    public static int mostBytesOfRow(int keyLength) {
        return keyLength + ROW_OVERHEAD_BYTES;
    }

    public boolean hasRoomFor(int minute) {
        return minute == end.openMinute() || futureBytes < MOST_FUTURE_BYTES;
    }

    @Override
    public void add(int minute, long keyHash, byte[] key, int offset, int length) {
        if (minute != end.openMinute()) {
            RowSums sums = future.computeIfAbsent(minute, _ -> new RowSums());
            futureBytes -= sums.bytes();
            sums.add(keyHash, key, offset, length);
            futureBytes += sums.bytes();
            return;
        }
        open.add(keyHash, key, offset, length);
        cutIfFull();
    }

    @Override
    public void addAll(int minute, long[] hashes, byte[] keys, int[] offsets, int[] lengths, int[] listed, int count) {
        if (minute != end.openMinute()) {
            RowSink.super.addAll(minute, hashes, keys, offsets, lengths, listed, count);
            return;
        }
        for (int at = 0; at < count; ) {
            at = open.addAll(hashes, keys, offsets, lengths, listed, at, count);
            cutIfFull();
        }
    }

    private void cutIfFull() {
        if (open.bytes() >= RowSums.CHUNK_BYTES) {
            cut(end.sealedMinute(), 0);
        }
    }

    /** Cuts a chunk if the time has passed one of the minute's fixed points. */
    private void passTime(long fromMillis, long toMillis) {
        int gap = Math.floorMod(toMillis, Minutes.MILLIS) >= Minutes.MILLIS - CUT_MILLIS
                ? CLOSING_CUT_MILLIS
                : CUT_MILLIS;
        if (open.bytes() > 0 && toMillis / gap > fromMillis / gap) {
            cut(end.sealedMinute(), 0);
        }
    }

    /** One seal covers a whole run of minutes without rows. The last seal names the child, if that is not 0. */
    private void sealThrough(int minute, int child, OptionalLong tag) {
        while (end.sealedMinute() < minute) {
            int through = future.isEmpty() ? minute : Math.min(minute, future.firstKey() - 1);
            seal(through, through == minute ? child : 0, tag);
            open = Objects.requireNonNullElse(future.remove(through + 1), open);
            futureBytes -= open.bytes();
        }
    }

    /** The chunks cut since the last call. */
    public List<Chunk> drain() {
        List<Chunk> chunks = List.copyOf(cut);
        cut.clear();
        return chunks;
    }

    public void writeTo(ByteWriter out) {
        end.writeTo(out);
        open.writeTo(out);
        out.writeVarint(future.size());
        future.forEach((minute, sums) -> sums.writeTo(out.writeInt(minute)));
    }

    public static Outflow readFrom(ByteReader in, Genesis genesis) {
        Outflow outflow = new Outflow(genesis, Cursor.readFrom(in));
        outflow.open = RowSums.readFrom(in);
        for (int left = in.readCount(); left > 0; left--) {
            int minute = in.readInt();
            RowSums sums = RowSums.readFrom(in);
            outflow.future.put(minute, sums);
            outflow.futureBytes += sums.bytes();
        }
        return outflow;
    }

    private void seal(int through, int child, OptionalLong tag) {
        // A day without rules has no rows, and its number of counter shards is not known.
        if (tag.isEmpty() || openDay().isEmpty()) {
            cut(through, child);
            return;
        }
        if (open.bytes() > 0) {
            cut(end.sealedMinute(), 0);
        }
        int factor = Rise.factorAt(openDay().orElseThrow().calibration().rises(), Minutes.ofDay(end.openMinute()));
        append(List.of(TagRow.seal(end, counterShards(), through, child, tag.getAsLong(), factor)));
    }

    private void cut(int sealedMinute, int child) {
        append(open.cut(end, counterShards(), sealedMinute, child));
    }

    private void append(List<Chunk> chunks) {
        cut.addAll(chunks);
        end = cut.getLast().header().next();
    }

    private Optional<DayRules> openDay() {
        return rules.stream()
                .filter(day -> day.day() == Minutes.day(end.openMinute()))
                .findFirst();
    }

    private int counterShards() {
        return openDay()
                .map(DayRules::counterShards)
                .filter(shards -> shards > 0)
                .orElse(genesis.counterShards());
    }
}
