package hushcount.server.store;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;

/** The serving end of {@link FileCopier}. A loan holds its files open, so that deleting them does not break a copy. */
final class FileLender implements AutoCloseable {
    static final String BUSY = "this node is busy: ";

    private static final int PIECE_BYTES = 1 << 20;
    private static final int MOST_LOANS = 32;
    private static final int THREADS = 4;
    private static final Duration IDLE = FileCopier.LONGEST_SILENCE;

    private final Environment env;
    private final Map<String, FileCopier.Source> sources = new ConcurrentHashMap<>();
    private final Map<Long, Loan> loans = new ConcurrentHashMap<>();
    private final Semaphore freeLoans = new Semaphore(MOST_LOANS);

    private final ExecutorService threads;

    private record OpenFile(FileChannel channel, long size) {}

    private final class Loan {
        final List<OpenFile> files = new ArrayList<>();
        final FileCopier.Offer offer;
        volatile long usedNanos = env.nanoTime();

        Loan(FileCopier.Offer offer) {
            this.offer = offer;
        }
    }

    private interface Handler {
        byte[] answer(ByteReader request) throws IOException;
    }

    FileLender(Environment env, Peers peers) {
        this.env = env;
        threads = env.pool("file-lender", Urgency.BULK, THREADS);
        register(peers, PeerMethod.OPEN_FILES, this::open);
        register(peers, PeerMethod.READ_FILE, this::read);
        register(peers, PeerMethod.RELEASE_FILES, request -> {
            release(request.readLong());
            return new byte[0];
        });
        env.after(IDLE).execute(this::releaseIdle);
    }

    boolean isLending() {
        return !loans.isEmpty();
    }

    void serve(String kind, FileCopier.Source source) {
        sources.put(kind, source);
    }

    @Override
    public void close() {
        threads.shutdown();
        loans.keySet().forEach(this::release);
    }

    private void register(Peers peers, int method, Handler handler) {
        peers.register(method, bytes -> CompletableFuture.supplyAsync(() -> answer(handler, bytes), threads));
    }

    private static byte[] answer(Handler handler, byte[] bytes) {
        var request = new ByteReader(bytes);
        request.expectVersion(FileCopier.VERSION, "file copy request");
        try {
            return handler.answer(request);
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }

    private byte[] open(ByteReader request) throws IOException {
        String kind = request.readString();
        var source = sources.get(kind);
        if (source == null) {
            throw new IOException("this node offers no files of kind " + kind);
        }
        var offer = source.find(request.readString());
        var loan = new Loan(offer);
        long id = admit(loan);
        try {
            var listing = new ByteWriter().writeLong(id);
            for (Path file : offer.files()) {
                var channel = FileChannel.open(file);
                var opened = new OpenFile(channel, channel.size());
                loan.files.add(opened);
                listing.writeString(offer.root().relativize(file).toString()).writeVarint(opened.size());
            }
            return listing.toByteArray();
        } catch (IOException e) {
            release(id);
            throw e;
        }
    }

    private synchronized long admit(Loan loan) throws IOException {
        long borrowers = loans.values().stream()
                .filter(other -> other.offer.equals(loan.offer))
                .count();
        if (borrowers >= loan.offer.mostBorrowers()) {
            throw new IOException(BUSY + borrowers + " nodes are already copying that from it");
        }
        if (!freeLoans.tryAcquire()) {
            throw new IOException(BUSY + "it is already serving " + MOST_LOANS + " copies");
        }
        // Random, so that a loan from before a restart is not mistaken for a new one.
        long id = env.random().nextLong();
        loans.put(id, loan);
        return id;
    }

    private byte[] read(ByteReader request) throws IOException {
        Loan loan = loans.get(request.readLong());
        if (loan == null) {
            throw new IOException("the copy has expired");
        }
        loan.usedNanos = env.nanoTime();
        OpenFile file = loan.files.get(request.readVarint());
        long offset = request.readVarlong();
        var piece = ByteBuffer.allocate((int) Math.min(PIECE_BYTES, file.size() - offset));
        if (!FileChannels.readFully(file.channel(), piece, offset)) {
            throw new EOFException("a file shrank while it was being copied");
        }
        return piece.array();
    }

    private void releaseIdle() {
        if (!threads.isShutdown()) {
            env.after(IDLE).execute(this::releaseIdle);
        }
        loans.forEach((id, loan) -> {
            if (env.nanoTime() - loan.usedNanos > IDLE.toNanos()) {
                release(id);
            }
        });
    }

    private void release(long id) {
        Loan loan = loans.remove(id);
        if (loan == null) {
            return;
        }
        freeLoans.release();
        try {
            for (OpenFile file : loan.files) {
                file.channel().close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
