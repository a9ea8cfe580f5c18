package hushcount.server.counter.file;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.Arrays;

/** The keys that became listed in a span of minutes, with their bytes, so that a release needs no other keys. */
public final class Listings {
    /** No key is longer than a page, in which it waits to be listed. */
    private static final int MOST_ENTRY_BYTES = Pages.BYTES + 3 * Long.BYTES;

    /** Receives listed keys. The array is the visitor's to keep. */
    public interface Visitor {
        void listed(int minute, int ordinal, byte[] bytes, int offset, int length);
    }

    private Listings() {}

    public static void write(ByteWriter out, int minute, int ordinal, byte[] key) {
        out.writeVarint(minute).writeVarint(ordinal).writeBytes(key);
    }

    /** A section may be far larger than a node should hold on its heap, so it is read in steps. */
    public static void read(Section section, Visitor visitor) {
        section.verify();
        Steps steps = new Steps(visitor);
        section.copyTo(steps);
        steps.visit(0);
    }

    private static final class Steps implements Sink {
        private final Visitor visitor;
        private byte[] unread = {};

        Steps(Visitor visitor) {
            this.visitor = visitor;
        }

        @Override
        public void write(byte[] bytes, int length) {
            int kept = unread.length;
            unread = Arrays.copyOf(unread, kept + length);
            System.arraycopy(bytes, 0, unread, kept, length);
            visit(MOST_ENTRY_BYTES);
        }

        /** Leaves up to so many bytes, which may be a part of an entry. */
        void visit(int left) {
            ByteReader in = new ByteReader(unread);
            while (in.remaining() > left) {
                int minute = in.readVarint();
                int ordinal = in.readVarint();
                int length = in.readVarint();
                visitor.listed(minute, ordinal, unread, in.skip(length), length);
            }
            unread = Arrays.copyOfRange(unread, unread.length - in.remaining(), unread.length);
        }
    }
}
