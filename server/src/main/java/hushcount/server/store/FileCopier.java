package hushcount.server.store;

import hushcount.env.Environment;
import hushcount.rpc.RpcException;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.CRC32C;

/**
 * Copies sets of files between nodes, for snapshots, moves and repair. Every piece is checksummed on the way, and a set
 * that includes a {@link Manifest} is checked against it on arrival. A copy has one piece in flight, which throttles it.
 */
public final class FileCopier implements AutoCloseable {
    static final int VERSION = 1;

    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int TRIES_FOR_A_PIECE = 3;
    /** A borrower that has been silent for longer has given up. */
    static final Duration LONGEST_SILENCE = TIMEOUT.multipliedBy(TRIES_FOR_A_PIECE + 1);

    private final Peers peers;
    private final FileLender lender;
    private final LongAdder fetchedBytes = new LongAdder();

    /** Finds the files that a name stands for. May block, but the caller gives up after ten seconds. */
    @FunctionalInterface
    public interface Source {
        Offer find(String name) throws IOException;
    }

    /**
     * Files under a root. They are opened at once and copied at their length then, so they may afterwards be deleted,
     * replaced or appended to, but not overwritten.
     *
     * @param mostBorrowers a further node is refused while so many are copying the same files
     */
    public record Offer(Path root, List<Path> files, int mostBorrowers) {
        public Offer(Path root, List<Path> files) {
            this(root, files, Integer.MAX_VALUE);
        }

        public static Offer wholeDirectory(Path root) throws IOException {
            return new Offer(root, Directories.filesUnder(root));
        }
    }

    /** Files that the borrower holds already. Names are relative to an offer's root, and each must stand for one content only. */
    public interface Stock {
        Stock NONE = _ -> Optional.empty();

        Optional<Path> find(Path name);

        /** Comes first, with all that is on offer. */
        default void keepOnly(List<Path> names) throws IOException {}

        /** Comes for each file that has arrived whole. The file is deleted if the copy fails later. */
        default void add(Path file) throws IOException {}
    }

    /** The borrower's disk. */
    @FunctionalInterface
    public interface Room {
        /** Comes once, before anything is written. */
        boolean fits(long bytes);

        /** So many more of those bytes are on the disk, and need no longer be kept free. */
        default void noteWritten(long bytes) {}
    }

    private record Listed(Path file, long size) {}

    /** One per node. */
    public FileCopier(Environment env, Peers peers) {
        this.peers = peers;
        this.lender = new FileLender(env, peers);
    }

    /** Lets other nodes fetch one kind of thing, such as "snapshot". */
    public void serve(String kind, Source source) {
        lender.serve(kind, source);
    }

    /**
     * Replaces the target directory's content with a copy of what the node offers, and syncs it. Blocks, and can be
     * interrupted. A failure deletes the target, but a crash can leave a part: fetch to a scratch name, then move it.
     */
    public void fetch(String node, String kind, String name, Path target) throws IOException {
        fetch(node, kind, name, target, _ -> true);
    }

    /** The same, but it fails at once if the sum of their sizes does not fit. */
    public void fetch(String node, String kind, String name, Path target, Room room) throws IOException {
        fetch(node, kind, name, target, room, Stock.NONE);
    }

    /** The same for a sealed directory, but it links to the files that the stock has, and only the others must fit. */
    public void fetch(String node, String kind, String name, Path target, Room room, Stock stock) throws IOException {
        Directories.deleteTree(target);
        var listing = new ByteReader(
                call(node, PeerMethod.OPEN_FILES, request().writeString(kind).writeString(name)));
        long loan = listing.readLong();
        try {
            List<Listed> files = new ArrayList<>();
            while (listing.hasRemaining()) {
                files.add(new Listed(inside(target, listing.readString()), listing.readVarlong()));
            }
            stock.keepOnly(files.stream()
                    .map(listed -> target.relativize(listed.file()))
                    .toList());
            Map<Listed, Path> held = new LinkedHashMap<>();
            files.forEach(
                    listed -> stock.find(target.relativize(listed.file())).ifPresent(own -> held.put(listed, own)));
            long bytes = files.stream()
                    .filter(listed -> !held.containsKey(listed))
                    .mapToLong(Listed::size)
                    .sum();
            if (!room.fits(bytes)) {
                throw new IOException("this node's disk has no room for the " + bytes + " bytes of " + name);
            }
            Directories.create(target);
            Map<Path, Integer> checksums = new HashMap<>();
            for (int number = 0; number < files.size(); number++) {
                Listed listed = files.get(number);
                if (!held.containsKey(listed)) {
                    checksums.put(listed.file(), copy(node, loan, number, listed, room));
                    stock.add(listed.file());
                }
            }
            for (Manifest.Entry wanted : held.isEmpty() ? List.<Manifest.Entry>of() : Manifest.entriesOf(target)) {
                Listed listed = new Listed(wanted.file().normalize(), wanted.size());
                Path own = held.get(listed);
                if (own != null && linkIfSound(wanted, own)) {
                    checksums.put(listed.file(), wanted.checksum());
                } else if (own != null) {
                    checksums.put(listed.file(), copy(node, loan, files.indexOf(listed), listed, _ -> true));
                    stock.add(listed.file());
                }
            }
            if (Manifest.isSealed(target)) {
                Manifest.verify(target, checksums);
            }
            Directories.syncTree(target);
        } catch (IOException e) {
            Directories.deleteTree(target);
            throw e;
        } finally {
            // A loan that is not released expires.
            var _ = peers.call(
                    Peers.Lane.FILES,
                    node,
                    PeerMethod.RELEASE_FILES,
                    request().writeLong(loan).toByteArray(),
                    TIMEOUT);
        }
    }

    /** Whether a fetch failed because the node has nothing to offer, and not because it is silent or busy. */
    public static boolean isDenial(IOException failure) {
        return RpcException.is(RpcException.Kind.REMOTE, Objects.requireNonNullElse(failure.getCause(), failure))
                && !String.valueOf(failure.getMessage()).contains(FileLender.BUSY);
    }

    /** Whether another node may still read a file that was deleted here. */
    public boolean isLending() {
        return lender.isLending();
    }

    /** Since the node started. */
    public long fetchedBytes() {
        return fetchedBytes.sum();
    }

    @Override
    public void close() {
        lender.close();
    }

    /** The borrower's file may have rotted, or have been deleted meanwhile. */
    private static boolean linkIfSound(Manifest.Entry wanted, Path own) throws IOException {
        Files.createDirectories(Directories.parentOf(wanted.file()));
        try {
            Files.createLink(wanted.file(), own);
            wanted.verify();
            return true;
        } catch (DamagedFileException | NoSuchFileException e) {
            Files.deleteIfExists(wanted.file());
            return false;
        }
    }

    /** Returns the file's CRC32C. It is synced as it grows, since one long sync at the end would hold up the logs'. */
    private int copy(String node, long loan, int number, Listed listed, Room room) throws IOException {
        Path file = listed.file();
        Files.createDirectories(Directories.parentOf(file));
        CRC32C checksum = new CRC32C();
        try (var output = new DirectOutput(file)) {
            for (long synced = 0; output.size() < listed.size(); ) {
                var request = request().writeLong(loan).writeVarint(number).writeVarint(output.size());
                byte[] piece = readPiece(node, request);
                fetchedBytes.add(piece.length);
                checksum.update(piece);
                output.write(piece);
                room.noteWritten(piece.length);
                if (output.size() - synced >= ChecksummedOutput.SYNC_BYTES) {
                    output.sync();
                    synced = output.size();
                }
            }
            output.finish();
        }
        return (int) checksum.getValue();
    }

    /** Lending comes last on an overloaded node, and beginning the whole copy again would add to its load. */
    private byte[] readPiece(String node, ByteWriter request) throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                return call(node, PeerMethod.READ_FILE, request);
            } catch (IOException e) {
                if (tries == TRIES_FOR_A_PIECE
                        || !RpcException.is(RpcException.Kind.TIMEOUT, Objects.requireNonNullElse(e.getCause(), e))) {
                    throw e;
                }
            }
        }
    }

    private static Path inside(Path directory, String name) throws IOException {
        Path file = directory.resolve(name).normalize();
        if (!file.startsWith(directory.normalize())) {
            throw new IOException("the offered file " + name + " lies outside its directory");
        }
        return file;
    }

    private static ByteWriter request() {
        return new ByteWriter().writeByte(VERSION);
    }

    private byte[] call(String node, int method, ByteWriter request) throws IOException {
        try {
            return peers.call(Peers.Lane.FILES, node, method, request.toByteArray(), TIMEOUT)
                    .get();
        } catch (ExecutionException e) {
            throw new IOException("cannot copy from " + node + ": " + RpcException.describe(e), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the copy from " + node + " was interrupted");
        }
    }
}
