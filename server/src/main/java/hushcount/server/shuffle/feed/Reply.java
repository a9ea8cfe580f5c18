package hushcount.server.shuffle.feed;

import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.LittleEndian;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The answer to one {@link Poll.Ask}. A poll's answer is a version and then these, in order.
 *
 * <pre>length of the slices (4) | slices | relation (1) | next cursor | child | leader</pre>
 *
 * @param leader the node that leads the shard, which is the first to have its seals; empty if the replica knows none
 */
record Reply(Outbox.Relation relation, DeltaFeed.Deltas deltas, String leader) {
    private static final List<Outbox.Relation> RELATIONS = List.of(Outbox.Relation.values());

    static void write(Poll.Ask ask, FeedServer.Source source, int enoughBytes, ByteWriter out) throws IOException {
        int lengthAt = out.reserve(Integer.BYTES);
        Outbox.Reading reading = source.outbox().read(ask.from(), ask.counterShards(), enoughBytes, out);
        LittleEndian.putInt(out.array(), lengthAt, out.size() - lengthAt - Integer.BYTES);
        writeEnd(reading, source.leader().orElse(""), out);
    }

    /** Says that this replica cannot help for now. */
    static void writeNothing(Poll.Ask ask, ByteWriter out) {
        writeEnd(new Outbox.Reading(Outbox.Relation.AHEAD, ask.from(), 0), "", out.writeInt(0));
    }

    /** Has the reader ask again, since the answer is full. */
    static void writeNoRoom(Poll.Ask ask, String leader, ByteWriter out) {
        writeEnd(new Outbox.Reading(Outbox.Relation.AT_END, ask.from(), 0), leader, out.writeInt(0));
    }

    static List<Reply> decodeAll(byte[] answer) {
        ByteReader in = new ByteReader(answer);
        in.expectVersion(Poll.VERSION, "an answer with rows");
        List<Reply> replies = new ArrayList<>();
        while (in.hasRemaining()) {
            int length = in.readInt();
            List<Slice> slices = readSlices(new ByteReader(answer, in.skip(length), length));
            Outbox.Relation relation = RELATIONS.get(in.readByte());
            Cursor next = Cursor.readFrom(in);
            int child = in.readVarint();
            DeltaFeed.Deltas deltas = new DeltaFeed.Deltas(slices, next, child == 0 ? null : next.child(child));
            replies.add(new Reply(relation, deltas, in.readString()));
        }
        return replies;
    }

    private static void writeEnd(Outbox.Reading reading, String leader, ByteWriter out) {
        reading.next().writeTo(out.writeByte(RELATIONS.indexOf(reading.relation())));
        out.writeVarint(reading.child()).writeString(leader);
    }

    private static List<Slice> readSlices(ByteReader in) {
        List<Slice> slices = new ArrayList<>();
        while (in.hasRemaining()) {
            int counterShard = in.readVarint();
            int length = in.readVarint();
            slices.add(new Slice(counterShard, in.array(), in.skip(length), length));
        }
        return slices;
    }
}
