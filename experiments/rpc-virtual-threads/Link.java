package hushcount.wire;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.ArrayDeque;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * Frames over one socket. Its owner's thread reads. Sending only queues a frame, and a virtual thread that lives while
 * there is something to write does the blocking, so an idle link costs one parked thread and no buffer of ours.
 */
final class Link implements AutoCloseable {
    private static final int TLS_RECORD_BYTES = 16 * 1024;
    private static final int SLICE_BYTES = 256 * 1024;
    private static final int STALLED_PAYLOAD_MILLIS = 30_000;
    private static final long FAREWELL_NANOS = 1_000_000_000;

    private final Socket socket;
    private final ArrayDeque<Frame> outbox = new ArrayDeque<>();
    private InputStream in = InputStream.nullInputStream();
    private OutputStream out = OutputStream.nullOutputStream();
    private long queuedBytes;
    private boolean writing = true; // until start(), so that frames wait for the greeting
    private boolean closed;
    private volatile long progressNanos = System.nanoTime();

    Link(Socket socket) {
        this.socket = socket;
    }

    /** Prepares the connected socket; TLS shakes hands at the first read or write. A server passes no host. */
    void open(@Nullable SSLContext tls, @Nullable String host, boolean needClientCertificate) throws IOException {
        socket.setTcpNoDelay(true);
        // Frees the idle connections of machines that vanished.
        socket.setKeepAlive(true);
        socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 120);
        Socket stream = socket;
        if (tls != null) {
            SSLSocket secure = (SSLSocket) tls.getSocketFactory().createSocket(socket, host, socket.getPort(), true);
            secure.setUseClientMode(host != null);
            SSLParameters parameters = secure.getSSLParameters();
            parameters.setProtocols(new String[] {"TLSv1.3"});
            parameters.setCipherSuites(new String[] {"TLS_AES_128_GCM_SHA256"});
            parameters.setNeedClientAuth(needClientCertificate);
            if (host != null) {
                parameters.setEndpointIdentificationAlgorithm("HTTPS");
            }
            secure.setSSLParameters(parameters);
            stream = secure;
        }
        in = stream.getInputStream();
        out = stream.getOutputStream();
    }

    /** Writes on the caller's thread. Only for the greeting, before {@link #start}. */
    void greet(Frame frame) throws IOException {
        ByteWriter buffer = new ByteWriter();
        write(frame, buffer);
        flush(buffer);
    }

    /** Lets queued frames go out. */
    synchronized void start() {
        writing = false;
        wakeWriter();
    }

    Frame.Header readHeader(int maxLength) throws IOException {
        byte[] header = new byte[Frame.HEADER_BYTES];
        readFully(header);
        return new Frame.Header(header, maxLength);
    }

    Frame readPayload(Frame.Header header) throws IOException {
        byte[] payload = new byte[header.length];
        socket.setSoTimeout(STALLED_PAYLOAD_MILLIS);
        readFully(payload);
        socket.setSoTimeout(0);
        if (payload.length > TLS_RECORD_BYTES) {
            letOthersRun();
        }
        return header.with(payload);
    }

    void skipPayload(Frame.Header header) throws IOException {
        in.skipNBytes(header.length);
    }

    private void readFully(byte[] bytes) throws IOException {
        for (int at = 0; at < bytes.length; ) {
            int read = in.read(bytes, at, bytes.length - at);
            if (read < 0) {
                throw new EOFException("the peer closed the connection");
            }
            at += read;
            progressNanos = System.nanoTime();
        }
    }

    /** When the peer last sent something, or took another slice of a long frame. */
    long progressNanos() {
        return progressNanos;
    }

    synchronized void send(Frame frame) {
        if (!closed) {
            outbox.add(frame);
            queuedBytes += frame.size();
            wakeWriter();
        }
    }

    /** Sends a frame, and gives the peer a moment to hang up: closing over unread bytes could destroy the frame. */
    void sendLast(Frame frame) throws IOException {
        send(frame);
        var _ = Timers.after(FAREWELL_NANOS, this::close);
        in.transferTo(OutputStream.nullOutputStream());
    }

    /** Takes a frame back, unless its writing has begun. */
    synchronized void withdraw(Frame frame) {
        if (outbox.remove(frame)) {
            queuedBytes -= frame.size();
        }
    }

    /** Waits until the peer has read enough of what was sent to it. */
    synchronized void awaitQueuedAtMost(long bytes, int frames) throws InterruptedException {
        while (queuedBytes > bytes || outbox.size() > frames) {
            wait();
        }
    }

    private void wakeWriter() {
        if (!writing && !outbox.isEmpty()) {
            writing = true;
            Thread.startVirtualThread(this::drain);
        }
    }

    private void drain() {
        ByteWriter buffer = new ByteWriter(256);
        try {
            do {
                for (Frame frame = nextFrame(); frame != null; frame = nextFrame()) {
                    write(frame, buffer);
                }
                flush(buffer);
            } while (keepWriting());
        } catch (IOException e) {
            close(); // the reader then fails too, and reports it
        }
    }

    private synchronized @Nullable Frame nextFrame() {
        Frame frame = outbox.poll();
        if (frame != null) {
            queuedBytes -= frame.size();
            notifyAll();
        }
        return frame;
    }

    private synchronized boolean keepWriting() {
        writing = !outbox.isEmpty();
        return writing;
    }

    /** Small frames share a TLS record. Past its first record, a long one goes out from its own array. */
    private void write(Frame frame, ByteWriter buffer) throws IOException {
        byte[] payload = frame.payload;
        frame.writeHeader(buffer);
        int copied = Math.clamp(TLS_RECORD_BYTES - buffer.size(), 0, payload.length);
        buffer.writeRaw(payload, 0, copied);
        if (buffer.size() >= TLS_RECORD_BYTES) {
            flush(buffer);
        }
        for (int at = copied; at < payload.length; at += SLICE_BYTES) {
            if (at > copied) {
                progressNanos = System.nanoTime();
                letOthersRun();
            }
            out.write(payload, at, Math.min(SLICE_BYTES, payload.length - at));
        }
    }

    /** Virtual threads are not preempted, and a busy socket never parks its reader or writer. */
    @SuppressWarnings("ThreadPriorityCheck")
    private static void letOthersRun() {
        Thread.yield();
    }

    private void flush(ByteWriter buffer) throws IOException {
        out.write(buffer.array(), 0, buffer.size());
        buffer.clear();
    }

    /** Closes the socket under TLS, because TLS's own close waits for a peer that may be paused. */
    @Override
    public void close() {
        synchronized (this) {
            closed = true;
            outbox.clear();
            queuedBytes = 0;
            notifyAll();
        }
        try {
            socket.close();
        } catch (IOException alreadyBroken) {
            // There is nothing left to release.
        }
    }
}
