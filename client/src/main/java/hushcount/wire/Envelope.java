package hushcount.wire;

import java.util.ArrayList;
import java.util.List;

/**
 * {@link Ingest} requests for several nodes of one cell, sent to a node of that cell, the <i>door</i>, which passes each on
 * unchanged. The door answers within a moment with the replies that it has. If some are still out it adds a ticket, with
 * which the sender asks again, so one slow shard holds up no other.
 *
 * @param ticket 0 with letters; else that of an earlier answer, and there are none
 */
public record Envelope(long ticket, List<Letter> letters) {
    public static final int METHOD = 3;
    public static final int MAX_LETTERS = 4096;

    private static final int VERSION = 1;

    /** One node's request, and how long the door should wait for its answer. */
    public record Letter(String node, int timeoutMillis, Payload request) {}

    /**
     * What became of a letter.
     *
     * @param letter its place in the envelope
     * @param body the node's answer if it gave one, or else the reason in UTF-8
     */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    public record Reply(int letter, boolean answered, byte[] body) {}

    /** The replies so far. The ticket is 0 once every letter has had one. */
    public record Answer(long ticket, List<Reply> replies) {
        public byte[] encode() {
            ByteWriter out = new ByteWriter().writeByte(VERSION).writeLong(ticket);
            for (Reply reply : replies) {
                out.writeVarint(reply.letter).writeBoolean(reply.answered).writeBytes(reply.body);
            }
            return out.toByteArray();
        }

        public static Answer decode(byte[] bytes) {
            ByteReader in = new ByteReader(bytes);
            in.expectVersion(VERSION, "a door's answer");
            Answer answer = new Answer(in.readLong(), new ArrayList<>());
            while (in.hasRemaining()) {
                answer.replies.add(new Reply(in.readVarint(), in.readBoolean(), in.readBytes()));
            }
            return answer;
        }
    }

    public Payload encode() {
        Payload.Builder bytes = new Payload.Builder();
        bytes.out().writeByte(VERSION).writeLong(ticket);
        for (Letter letter : letters) {
            bytes.out().writeString(letter.node).writeVarint(letter.timeoutMillis);
            bytes.out().writeVarint(letter.request.size());
            bytes.share(letter.request);
        }
        return bytes.build();
    }

    /** The letters' requests are views of the bytes. */
    public static Envelope decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        in.expectVersion(VERSION, "an envelope");
        Envelope envelope = new Envelope(in.readLong(), new ArrayList<>());
        while (in.hasRemaining()) {
            if (envelope.ticket != 0 || envelope.letters.size() == MAX_LETTERS) {
                throw new MalformedException("an envelope has a ticket, or up to " + MAX_LETTERS + " letters");
            }
            String node = in.readString();
            int timeoutMillis = in.readVarint();
            int length = in.readVarint();
            envelope.letters.add(new Letter(node, timeoutMillis, Payload.of(bytes, in.skip(length), length)));
        }
        return envelope;
    }
}
