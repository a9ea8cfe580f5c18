package hushcount.server.counter.file;

import hushcount.server.counter.file.Section.Kind;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Crc;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;

/**
 * A day's file is a sequence of sections, each after a header: CRC32C of the header's rest, version, kind, first and
 * last minute, the content's length and the content's CRC32C.
 */
final class SectionHeader {
    static final int BYTES = 26;
    private static final int VERSION = 2;
    private static final List<Kind> KINDS = List.of(Kind.values());

    private SectionHeader() {}

    static byte[] write(Kind kind, int first, int last, long length, int checksum) {
        ByteWriter rest = new ByteWriter().writeByte(VERSION).writeByte(KINDS.indexOf(kind));
        rest.writeInt(first).writeInt(last).writeLong(length).writeInt(checksum);
        return new ByteWriter()
                .writeInt(Crc.of(rest.array(), 0, rest.size()))
                .writeRaw(rest.toByteArray())
                .toByteArray();
    }

    /** The sections from an offset on, up to the first that is cut short or has no valid header. */
    static List<Section> walk(MemorySegment file, long offset) {
        List<Section> sections = new ArrayList<>();
        for (long at = offset; file.byteSize() - at >= BYTES; ) {
            ByteReader header = new ByteReader(file.asSlice(at, BYTES).toArray(ValueLayout.JAVA_BYTE));
            if (header.readInt() != Crc.of(header.array(), Integer.BYTES, BYTES - Integer.BYTES)) {
                break;
            }
            header.expectVersion(VERSION, "a counter's file");
            Kind kind = KINDS.get(header.readByte());
            int first = header.readInt();
            int last = header.readInt();
            long length = header.readLong();
            at += BYTES;
            if (length > file.byteSize() - at) {
                break;
            }
            sections.add(new Section(kind, first, last, file.asSlice(at, length), header.readInt()));
            at += length;
        }
        return sections;
    }
}
