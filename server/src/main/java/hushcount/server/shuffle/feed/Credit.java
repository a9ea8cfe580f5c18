package hushcount.server.shuffle.feed;

import hushcount.server.shuffle.outbox.Cursor;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Lets a sender push one {@link Delivery}, whenever it has one. It names all of the link's streams, and ends the credit
 * before it, so a sender that restarts has nothing to remember. It travels as a call, whose answer is the delivery.
 *
 * @param receiver unique to the link among all that lead to the sender
 * @param quietMillis after so long the sender shows that it lives, with an empty delivery
 * @param rescue the serial of the newest rescue of a ledger that the receiver has known
 * @param streamBytes a reply ends once it has so many bytes of rows; a power of two
 */
record Credit(String receiver, int quietMillis, long rescue, int streamBytes, List<Ask> asks) {
    private static final int PATIENT = 1;
    private static final int NEW_SOURCE = 2;
    private static final int NEW_SHARDS = 4;

    /** The flags' other bits say how often {@link Delivery#STREAM_BYTES} is halved. 6.0.0 sends 0 there, and passes over them. */
    private static final int HALVINGS_SHIFT = 3;

    private static final int LEAST_STREAM_BYTES = 16 << 10;

    /** A stream has one reply at a time on its way or waiting to be counted, so this bounds the rows of all of them. */
    static int streamBytesWithin(long heapBytes, int streams) {
        return Integer.highestOneBit(
                Math.clamp(heapBytes / Math.max(1, streams), LEAST_STREAM_BYTES, Delivery.STREAM_BYTES));
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter().writeString(receiver);
        out.writeVarint(quietMillis).writeVarint(rescue).writeVarint(asks.size());
        String source = "";
        int[] shards = {};
        int halvings = Integer.numberOfTrailingZeros(Delivery.STREAM_BYTES / streamBytes);
        for (Ask ask : asks) {
            boolean newSource = !ask.source().equals(source);
            boolean newShards = !Arrays.equals(ask.counterShards(), shards);
            source = ask.source();
            shards = ask.counterShards();
            out.writeByte((ask.patient() ? PATIENT : 0)
                    | (newSource ? NEW_SOURCE : 0)
                    | (newShards ? NEW_SHARDS : 0)
                    | halvings << HALVINGS_SHIFT);
            if (newSource) {
                out.writeString(source);
            }
            if (newShards) {
                out.writeVarint(shards.length);
                Arrays.stream(shards).forEach(out::writeVarint);
            }
            ask.from().writeTo(out);
        }
        return out.toByteArray();
    }

    static Credit decode(byte[] request) {
        ByteReader in = new ByteReader(request);
        String receiver = in.readString();
        int quietMillis = in.readVarint();
        long rescue = in.readVarlong();
        List<Ask> asks = new ArrayList<>();
        int halvings = 0;
        String source = "";
        int[] shards = {};
        for (int left = in.readCount(); left > 0; left--) {
            int flags = in.readByte();
            halvings = flags >>> HALVINGS_SHIFT;
            if ((flags & NEW_SOURCE) != 0) {
                source = in.readString();
            }
            if ((flags & NEW_SHARDS) != 0) {
                shards = new int[in.readCount()];
                Arrays.setAll(shards, _ -> in.readVarint());
            }
            asks.add(new Ask(source, Cursor.readFrom(in), shards, (flags & PATIENT) != 0));
        }
        in.expectEnd();
        return new Credit(receiver, quietMillis, rescue, Delivery.STREAM_BYTES >>> halvings, asks);
    }
}
