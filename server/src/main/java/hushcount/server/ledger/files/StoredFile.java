package hushcount.server.ledger.files;

import hushcount.server.store.DirectInput;
import hushcount.server.store.FileFormat;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.Locale;

/**
 * What a manifest says of one file.
 *
 * <p>A file's content is a body, an index into the body, and its format's tag and version. The content is cut into blocks
 * of 4 KiB, each ending in a CRC32C, and the blocks are encrypted as one text. So any block can be read and checked by itself,
 * and one that lies in the wrong place or file decrypts to noise and fails its checksum.
 *
 * @param number random, since it is also the cipher's nonce, and copies that share a key write files independently
 * @param checksum the CRC32C of the whole file, with which a snapshot is sealed
 */
record StoredFile(Kind kind, long number, long bodyBytes, int indexBytes, int checksum) {
    static final int BLOCK_BYTES = DirectInput.BLOCK_BYTES;
    static final int CONTENT_BYTES_A_BLOCK = BLOCK_BYTES - Integer.BYTES;
    static final int FORMAT_BYTES = 2 * Integer.BYTES;

    enum Kind {
        RUN(new FileFormat("HCRN", 1)),
        IMAGE(new FileFormat("HCIM", 1)),
        IDS(new FileFormat("HCID", 1));

        @SuppressWarnings("ImmutableEnumChecker") // A record of a string and a number.
        final FileFormat format;

        Kind(FileFormat format) {
            this.format = format;
        }

        String fileName(long number) {
            return Long.toHexString(number) + ending();
        }

        String ending() {
            return "." + name().toLowerCase(Locale.ROOT);
        }
    }

    static StoredFile readFrom(ByteReader in, Kind kind) {
        return new StoredFile(kind, in.readLong(), in.readVarlong(), in.readVarint(), in.readInt());
    }

    void writeTo(ByteWriter out) {
        out.writeLong(number).writeVarint(bodyBytes).writeVarint(indexBytes).writeInt(checksum);
    }

    String name() {
        return kind.fileName(number);
    }

    long blocks() {
        return Math.ceilDiv(bodyBytes + indexBytes + FORMAT_BYTES, CONTENT_BYTES_A_BLOCK);
    }

    long diskBytes() {
        return blocks() * BLOCK_BYTES;
    }
}
