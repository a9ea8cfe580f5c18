package hushcount.rpc;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Turns frames into a socket's bytes, several TLS records to a system call. One thread at a time uses it. */
final class FrameOutput {
    private static final int WRITE_BYTES = 8 * FrameInput.RECORD_BYTES;
    /** A turn of about 1 MiB, after which the thread gets on with other things. */
    private static final int WRITES_PER_TURN = 8;

    private static final ByteBuffer[] IDLE = {ByteBuffer.allocate(0)};
    private static final Queue<ByteBuffer> SPARE_BUFFERS = new ArrayBlockingQueue<>(32);

    private final SocketChannel channel;
    private final @Nullable SSLEngine tls;
    private final Supplier<@Nullable Frame> frames;
    private ByteBuffer[] current = IDLE;
    /** The first of those that may have bytes left. */
    private int piece;

    private @Nullable ByteBuffer unsent;

    FrameOutput(SocketChannel channel, @Nullable SSLEngine tls, Supplier<@Nullable Frame> frames) {
        this.channel = channel;
        this.tls = tls;
        this.frames = frames;
    }

    /** Returns true once nothing more can be said, or false if it must go on when the socket has room. */
    boolean write() throws IOException {
        if (unsent != null) {
            channel.write(unsent);
            if (unsent.hasRemaining()) {
                return false;
            }
            unsent = null;
        }
        ByteBuffer buffer = Objects.requireNonNullElseGet(SPARE_BUFFERS.poll(), () -> ByteBuffer.allocate(WRITE_BYTES));
        try {
            for (int writes = 0; writes < WRITES_PER_TURN; writes++) {
                boolean more = fill(buffer.clear());
                if (buffer.flip().hasRemaining()) {
                    channel.write(buffer);
                }
                if (buffer.hasRemaining()) {
                    unsent = ByteBuffer.allocate(buffer.remaining()).put(buffer).flip();
                    return false;
                }
                if (!more) {
                    return true;
                }
            }
            return false;
        } finally {
            SPARE_BUFFERS.offer(buffer);
        }
    }

    /** Returns whether it stopped for lack of room. */
    private boolean fill(ByteBuffer buffer) throws IOException {
        while (buffer.remaining() >= FrameInput.RECORD_BYTES) {
            if (isSpent()) {
                current = takeFrames();
                piece = 0;
            }
            if ((tls == null ? copy(buffer) : encrypt(tls, buffer)) == 0) {
                return false;
            }
        }
        return true;
    }

    /** The pieces of the next frames. Small frames share a TLS record, since each record costs a kilobyte's work. */
    private ByteBuffer[] takeFrames() {
        List<ByteBuffer> pieces = new ArrayList<>();
        Frame next;
        for (int bytes = 0; bytes < FrameInput.RECORD_BYTES && (next = frames.get()) != null; bytes += next.size()) {
            Collections.addAll(pieces, next.buffers());
        }
        return pieces.isEmpty() ? IDLE : pieces.toArray(new ByteBuffer[0]);
    }

    private boolean isSpent() {
        while (piece < current.length - 1 && !current[piece].hasRemaining()) {
            piece++;
        }
        return !current[piece].hasRemaining();
    }

    private int copy(ByteBuffer buffer) {
        int start = buffer.position();
        while (buffer.hasRemaining() && !isSpent()) {
            ByteBuffer source = current[piece];
            int count = Math.min(source.remaining(), buffer.remaining());
            buffer.put(source.slice(source.position(), count));
            source.position(source.position() + count);
        }
        return buffer.position() - start;
    }

    /** TLS walks all the pieces that it is given, for each record. */
    private int piecesForRecord() {
        int end = piece;
        for (int bytes = 0; end < current.length && bytes < FrameInput.RECORD_BYTES; end++) {
            bytes += current[end].remaining();
        }
        return end - piece;
    }

    private int encrypt(SSLEngine engine, ByteBuffer buffer) throws IOException {
        if (isSpent() && engine.getHandshakeStatus() != SSLEngineResult.HandshakeStatus.NEED_WRAP) {
            return 0;
        }
        SSLEngineResult result = engine.wrap(current, piece, piecesForRecord(), buffer);
        if (result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW) {
            throw new SSLException("a TLS record is too long");
        }
        return result.bytesProduced();
    }
}
