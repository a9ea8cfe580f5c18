package hushcount.server.shuffle.feed;

import hushcount.server.shuffle.outbox.Cursor;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * All that one node wants of another's outboxes just now.
 *
 * @param waitMillis how long the other may let rows gather, unless a seal comes first
 */
record Poll(int waitMillis, List<Ask> asks) {
    static final int VERSION = 1;

    @SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
    record Ask(Cursor from, int[] counterShards) {}

    byte[] encode() {
        ByteWriter out =
                new ByteWriter().writeByte(VERSION).writeVarint(waitMillis).writeVarint(asks.size());
        for (Ask ask : asks) {
            ask.from().writeTo(out);
            out.writeVarint(ask.counterShards().length);
            for (int shard : ask.counterShards()) {
                out.writeVarint(shard);
            }
        }
        return out.toByteArray();
    }

    static Poll decode(byte[] request) {
        ByteReader in = new ByteReader(request);
        in.expectVersion(VERSION, "a poll for rows");
        int waitMillis = in.readVarint();
        List<Ask> asks = new ArrayList<>();
        for (int left = in.readCount(); left > 0; left--) {
            Cursor from = Cursor.readFrom(in);
            int[] counterShards = new int[in.readCount()];
            for (int index = 0; index < counterShards.length; index++) {
                counterShards[index] = in.readVarint();
            }
            asks.add(new Ask(from, counterShards));
        }
        return new Poll(waitMillis, asks);
    }
}
