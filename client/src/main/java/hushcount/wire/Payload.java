package hushcount.wire;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Checksum;

/** A message's bytes, in pieces that are encrypted from where they lie. Nobody may change those afterwards. */
public final class Payload {
    @SuppressWarnings("ArrayRecordComponent") // pieces are never compared
    private record Piece(byte[] bytes, int offset, int length) {}

    private final List<Piece> pieces;
    private final int size;

    private Payload(List<Piece> pieces, int size) {
        this.pieces = pieces;
        this.size = size;
    }

    public static Payload of(byte[] bytes) {
        return of(bytes, 0, bytes.length);
    }

    static Payload of(byte[] bytes, int offset, int length) {
        return new Payload(List.of(new Piece(bytes, offset, length)), length);
    }

    public int size() {
        return size;
    }

    /** Copies nothing if the payload is one whole array. */
    public byte[] toByteArray() {
        if (pieces.size() == 1 && pieces.get(0).bytes.length == size) {
            return pieces.get(0).bytes;
        }
        ByteWriter whole = new ByteWriter(size);
        pieces.forEach(piece -> whole.writeRaw(piece.bytes, piece.offset, piece.length));
        return whole.array();
    }

    public void addTo(Checksum checksum) {
        pieces.forEach(piece -> checksum.update(piece.bytes, piece.offset, piece.length));
    }

    public ByteBuffer[] buffersAfter(byte[] header) {
        ByteBuffer[] buffers = new ByteBuffer[1 + pieces.size()];
        buffers[0] = ByteBuffer.wrap(header);
        for (int i = 0; i < pieces.size(); i++) {
            Piece piece = pieces.get(i);
            buffers[1 + i] = ByteBuffer.wrap(piece.bytes, piece.offset, piece.length);
        }
        return buffers;
    }

    /** Appends to a payload. */
    public static final class Builder {
        /** Below this, a piece's objects cost more than a copy. */
        private static final int WORTH_SHARING_BYTES = 512;

        private final List<Piece> pieces = new ArrayList<>();
        private final ByteWriter own = new ByteWriter();
        private int ownInPieces;
        private int sharedBytes;

        /** For appending only. */
        public ByteWriter out() {
            return own;
        }

        public void share(byte[] bytes, int offset, int length) {
            if (length < WORTH_SHARING_BYTES) {
                own.writeRaw(bytes, offset, length);
            } else {
                cutOwn();
                pieces.add(new Piece(bytes, offset, length));
                sharedBytes += length;
            }
        }

        void share(Payload other) {
            other.pieces.forEach(piece -> share(piece.bytes, piece.offset, piece.length));
        }

        public Payload build() {
            cutOwn();
            return new Payload(pieces, own.size() + sharedBytes);
        }

        /** If the writer grows, its old array still has these bytes. */
        private void cutOwn() {
            if (own.size() > ownInPieces) {
                pieces.add(new Piece(own.array(), ownInPieces, own.size() - ownInPieces));
                ownInPieces = own.size();
            }
        }
    }
}
