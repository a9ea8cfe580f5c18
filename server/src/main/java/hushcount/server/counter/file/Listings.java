package hushcount.server.counter.file;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;

/** The keys that became listed in a span of minutes, with their bytes, so that a release needs no other keys. */
public final class Listings {
    /** Receives listed keys. The array is the visitor's to keep. */
    public interface Visitor {
        void listed(int minute, int ordinal, byte[] bytes, int offset, int length);
    }

    private Listings() {}

    public static void write(ByteWriter out, int minute, int ordinal, byte[] key) {
        out.writeVarint(minute).writeVarint(ordinal).writeBytes(key);
    }

    public static void read(Section section, Visitor visitor) {
        ByteReader in = new ByteReader(section.bytes());
        while (in.hasRemaining()) {
            int minute = in.readVarint();
            int ordinal = in.readVarint();
            int length = in.readVarint();
            visitor.listed(minute, ordinal, in.array(), in.skip(length), length);
        }
    }
}
