package hushcount.rpc;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Turns a socket's bytes into frames. Between reads it keeps only an unfinished TLS record and frame. */
final class FrameInput {
    /** Room for any TLS record. */
    static final int RECORD_BYTES = 17 * 1024;

    /** Takes the frames of a link, on its reading thread. */
    interface Receiver {
        /** Whether to read the payload or pass over it. Throwing closes the link. */
        boolean wants(Frame.Header header);

        void receive(Frame frame);

        /** Runs the work of TLS on one record. */
        default SSLEngineResult compute(Handshake.Step<SSLEngineResult> step) throws IOException {
            return step.run();
        }
    }

    /** Working space that a thread lends to every link that it reads. */
    static final class Buffers {
        private final ByteBuffer received;
        private final ByteBuffer decrypted = ByteBuffer.allocate(RECORD_BYTES);

        Buffers(int readBytes) {
            received = ByteBuffer.allocate(readBytes);
        }
    }

    private final SocketChannel channel;
    private final @Nullable SSLEngine tls;
    private final Runnable flush;
    private final byte[] headerBytes = new byte[Frame.HEADER_BYTES];
    private byte[] partialRecord = {};
    private Frame.@Nullable Header header;
    private byte @Nullable [] payload;
    private int filled;

    /** TLS calls {@code flush} when it has something of its own to say. */
    FrameInput(SocketChannel channel, @Nullable SSLEngine tls, Runnable flush) {
        this.channel = channel;
        this.tls = tls;
        this.flush = flush;
    }

    boolean isInsideFrame() {
        return header != null;
    }

    /** Reads the socket once, and delivers each frame that this completes. */
    void read(Buffers buffers, Receiver receiver) throws IOException {
        ByteBuffer received = buffers.received.clear().put(partialRecord);
        if (channel.read(received) < 0) {
            throw new EOFException("the peer closed the connection");
        }
        received.flip();
        if (tls == null) {
            assemble(received, receiver);
            return;
        }
        for (boolean whole = true; whole && received.hasRemaining(); ) {
            if (payload != null && payload.length - filled > RECORD_BYTES) {
                // The next record lies within the payload, and needs no copying.
                ByteBuffer rest = ByteBuffer.wrap(payload, filled, RECORD_BYTES);
                whole = decrypt(tls, received, rest, receiver);
                filled = rest.position();
            } else {
                whole = decrypt(tls, received, buffers.decrypted.clear(), receiver);
                assemble(buffers.decrypted.flip(), receiver);
            }
        }
        partialRecord = new byte[received.remaining()];
        received.get(partialRecord);
    }

    /** Returns false if the next record is not whole yet. */
    private boolean decrypt(SSLEngine engine, ByteBuffer received, ByteBuffer decrypted, Receiver receiver)
            throws IOException {
        SSLEngineResult result = receiver.compute(() -> unwrap(engine, received, decrypted));
        if (result.getStatus() == SSLEngineResult.Status.BUFFER_UNDERFLOW && received.remaining() < RECORD_BYTES) {
            return false;
        }
        if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesConsumed() == 0) {
            throw new SSLException("the TLS connection ended: " + result.getStatus());
        }
        if (result.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
            flush.run();
        }
        return true;
    }

    private static SSLEngineResult unwrap(SSLEngine engine, ByteBuffer received, ByteBuffer decrypted)
            throws SSLException {
        SSLEngineResult result = engine.unwrap(received, decrypted);
        if (result.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
            for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
                task.run();
            }
        }
        return result;
    }

    private void assemble(ByteBuffer bytes, Receiver receiver) {
        while (bytes.hasRemaining()) {
            if (header == null) {
                if (!fill(bytes, headerBytes, Frame.HEADER_BYTES)) {
                    return;
                }
                header = new Frame.Header(headerBytes);
                payload = receiver.wants(header) ? new byte[header.length] : null;
            }
            if (fill(bytes, payload, header.length)) {
                Frame frame = payload == null ? null : header.with(payload);
                header = null;
                payload = null;
                if (frame != null) {
                    receiver.receive(frame);
                }
            }
        }
    }

    /** Returns whether the target is complete. A null target passes over the bytes. */
    private boolean fill(ByteBuffer bytes, byte @Nullable [] target, int length) {
        int count = Math.min(bytes.remaining(), length - filled);
        if (target == null) {
            bytes.position(bytes.position() + count);
        } else {
            bytes.get(target, filled, count);
        }
        filled += count;
        if (filled < length) {
            return false;
        }
        filled = 0;
        return true;
    }
}
