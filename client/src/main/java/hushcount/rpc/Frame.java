package hushcount.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.LittleEndian;
import hushcount.wire.MalformedException;
import hushcount.wire.Payload;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * One message on a connection. Its header is: version (1 byte), type (1), method (2), call id (4), payload length (4),
 * and the CRC32C (4) of those twelve bytes and the payload.
 */
final class Frame {
    static final int HEADER_BYTES = 16;

    // The client opens with HELLO, which carries its token, and the server replies WELCOME, UNAUTHORIZED or
    // INCOMPATIBLE. In a hello and a welcome, the method names revisions; see WireProtocol.
    static final int HELLO = 1;
    static final int WELCOME = 2;
    static final int REQUEST = 3;
    static final int ANSWER = 4;
    static final int FAILURE = 5;
    static final int OVERLOADED = 6;
    static final int UNAUTHORIZED = 7;
    static final int PING = 8;
    static final int PONG = 9;
    static final int INCOMPATIBLE = 10;

    private static final int VERSION = 1;
    private static final int CHECKSUM_OFFSET = 12;

    final int type;
    final int method;
    final int id;
    final Payload payload;

    Frame(int type, int method, int id, byte[] payload) {
        this(type, method, id, Payload.of(payload));
    }

    Frame(int type, int method, int id, Payload payload) {
        this.type = type;
        this.method = method;
        this.id = id;
        this.payload = payload;
    }

    static Frame of(int type, int id, String text) {
        return of(type, 0, id, text);
    }

    static Frame of(int type, int method, int id, String text) {
        return new Frame(type, method, id, text.getBytes(UTF_8));
    }

    String text() {
        return new String(payload.toByteArray(), UTF_8);
    }

    int size() {
        return HEADER_BYTES + payload.size();
    }

    /** The header and the payload, to be written in turn. */
    ByteBuffer[] buffers() {
        ByteWriter header = new ByteWriter(HEADER_BYTES);
        header.writeInt(VERSION | type << 8 | method << 16).writeInt(id).writeInt(payload.size());
        header.writeInt(checksum(header.array(), payload));
        return payload.buffersAfter(header.array());
    }

    private static int checksum(byte[] header, Payload payload) {
        CRC32C crc = new CRC32C();
        crc.update(header, 0, CHECKSUM_OFFSET);
        payload.addTo(crc);
        return (int) crc.getValue();
    }

    /** A header that was read, before any memory is spent on its payload. */
    static final class Header {
        final int type;
        final int method;
        final int id;
        final int length;
        private final byte[] bytes;

        Header(byte[] bytes) {
            ByteReader in = new ByteReader(bytes);
            in.expectVersion(VERSION, "the peer's protocol");
            this.bytes = bytes;
            type = in.readByte();
            method = in.readByte() | in.readByte() << 8;
            id = in.readInt();
            length = in.readInt();
            if (length < 0 || length > RpcConnection.MAX_MESSAGE_BYTES) {
                throw new MalformedException("a message is longer than " + RpcConnection.MAX_MESSAGE_BYTES + " bytes");
            }
        }

        Frame with(byte[] received) {
            Payload payload = Payload.of(received);
            if (checksum(bytes, payload) != LittleEndian.getInt(bytes, CHECKSUM_OFFSET)) {
                throw new MalformedException("a message has a wrong checksum");
            }
            return new Frame(type, method, id, payload);
        }
    }
}
