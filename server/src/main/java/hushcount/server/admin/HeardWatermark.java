package hushcount.server.admin;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Watermark;

/** A producer's watermark as a node passes it to the controller, with the name of the token that it came under. */
public record HeardWatermark(String token, Watermark watermark) {
    public byte[] encode() {
        return new ByteWriter()
                .writeString(token)
                .writeBytes(watermark.encode())
                .toByteArray();
    }

    public static HeardWatermark decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new HeardWatermark(in.readString(), Watermark.decode(in.readBytes()));
    }
}
