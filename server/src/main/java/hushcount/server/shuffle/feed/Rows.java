package hushcount.server.shuffle.feed;

import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Share;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.server.shuffle.outbox.SliceBytes;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Consecutive chunks of one ledger, as {@link DeltaFeed.Deltas} describes them.
 *
 * @param child the shard that the seal splits off, or 0
 * @param leader the node that has the ledger's seals first; empty if the source knows none
 * @param shares one for each counter shard that was asked for, in their order
 */
record Rows(Cursor next, int child, String leader, List<Share> shares) implements Reply {
    boolean seals(Cursor from) {
        return next.sealedMinute() > from.sealedMinute();
    }

    int bytes() {
        int bytes = 0;
        for (Share share : shares) {
            for (SliceBytes slice : share.slices()) {
                bytes += slice.length();
            }
        }
        return bytes;
    }

    /** The rows of some of the counter shards that these are for. */
    Rows narrow(int[] all, int[] some) {
        List<Share> kept = new ArrayList<>(some.length);
        for (int shard : some) {
            kept.add(shares.get(Arrays.binarySearch(all, shard)));
        }
        return new Rows(next, child, leader, kept);
    }

    /** These must not seal, and the later ones must follow them, for the same counter shards. */
    Rows then(Rows later) {
        List<Share> joined = new ArrayList<>(shares.size());
        for (int index = 0; index < shares.size(); index++) {
            joined.add(shares.get(index).then(later.shares.get(index)));
        }
        return new Rows(later.next, later.child, later.leader, joined);
    }

    /** Whether these are the very rows that the source holds for the ask. */
    boolean addUpFor(Ask ask) {
        for (int index = 0; index < shares.size(); index++) {
            if (!shares.get(index).addsUp(ask.counterShards()[index], ask.from(), next, child)) {
                return false;
            }
        }
        return true;
    }

    DeltaFeed.Deltas toDeltas(int[] counterShards) {
        List<Slice> slices = new ArrayList<>();
        for (int index = 0; index < counterShards.length; index++) {
            for (SliceBytes slice : shares.get(index).slices()) {
                slices.add(new Slice(counterShards[index], slice.array(), slice.offset(), slice.length()));
            }
        }
        return new DeltaFeed.Deltas(slices, next, child == 0 ? null : next.child(child));
    }

    /** Writes all but the slices' bytes. */
    void writeHead(ByteWriter out) {
        next.writeTo(out);
        out.writeVarint(child).writeString(leader);
        for (Share share : shares) {
            out.writeLong(share.sum()).writeVarint(share.slices().size());
            share.slices().forEach(slice -> out.writeVarint(slice.length()));
        }
    }

    void writeBody(ByteWriter out) {
        shares.forEach(
                share -> share.slices().forEach(slice -> out.writeRaw(slice.array(), slice.offset(), slice.length())));
    }

    static Rows read(ByteReader head, ByteReader body, int counterShards) {
        Rows rows =
                new Rows(Cursor.readFrom(head), head.readVarint(), head.readString(), new ArrayList<>(counterShards));
        for (int index = 0; index < counterShards; index++) {
            long sum = head.readLong();
            SliceBytes[] slices = new SliceBytes[head.readCount()];
            for (int slice = 0; slice < slices.length; slice++) {
                int length = head.readVarint();
                slices[slice] = new SliceBytes(body.array(), body.skip(length), length);
            }
            rows.shares.add(new Share(sum, List.of(slices)));
        }
        return rows;
    }
}
