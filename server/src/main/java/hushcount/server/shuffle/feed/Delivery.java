package hushcount.server.shuffle.feed;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What a sender pushes on one {@link Credit}.
 *
 * <pre>length of the heads (4) | for each reply: the ask's index, its kind (1), the head of its rows | slices</pre>
 */
record Delivery(List<Item> items) {
    static final Delivery EMPTY = new Delivery(List.of());

    /** A sender adds no more rows once it has so many bytes for one stream, or fewer if the credit says so. */
    static final int STREAM_BYTES = DeltaFeed.ENOUGH_BYTES;

    /** Less is hardly worth a message, and takes a counter microseconds when it comes with the seal. */
    static final int FEW_BYTES = 4 << 10;

    private static final List<Reply.NoRows> NO_ROWS = List.of(Reply.NoRows.values());
    private static final int ROWS = NO_ROWS.size();

    /** @param ask its index in the credit */
    record Item(int ask, Reply reply) {}

    int rowBytes() {
        int bytes = 0;
        for (Item item : items) {
            bytes += item.reply() instanceof Rows rows ? rows.bytes() : 0;
        }
        return bytes;
    }

    byte[] encode() {
        ByteWriter heads = new ByteWriter();
        for (Item item : items) {
            heads.writeVarint(item.ask());
            switch (item.reply()) {
                case Reply.NoRows none -> heads.writeByte(NO_ROWS.indexOf(none));
                case Rows rows -> rows.writeHead(heads.writeByte(ROWS));
            }
        }
        ByteWriter out = new ByteWriter(Integer.BYTES + heads.size() + rowBytes());
        out.writeInt(heads.size()).writeRaw(heads.array(), 0, heads.size());
        for (Item item : items) {
            if (item.reply() instanceof Rows rows) {
                rows.writeBody(out);
            }
        }
        // It was sized to be full.
        return out.array();
    }

    static Delivery decode(byte[] answer, Credit credit) {
        ByteReader body = new ByteReader(answer);
        int headBytes = body.readInt();
        ByteReader heads = new ByteReader(answer, body.skip(headBytes), headBytes);
        List<Item> items = new ArrayList<>();
        while (heads.hasRemaining()) {
            int ask = heads.readVarint();
            int kind = heads.readByte();
            int counterShards = credit.asks().get(ask).counterShards().length;
            items.add(new Item(ask, kind == ROWS ? Rows.read(heads, body, counterShards) : NO_ROWS.get(kind)));
        }
        body.expectEnd();
        return new Delivery(items);
    }
}
