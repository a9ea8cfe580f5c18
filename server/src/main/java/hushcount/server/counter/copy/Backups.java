package hushcount.server.counter.copy;

import hushcount.env.Environment;
import hushcount.rpc.RpcException;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.store.Directories;
import hushcount.server.store.FileCopier;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntFunction;

/**
 * Takes a closed day's archives out of the cluster and puts them back, one shard at a time, through any node. An
 * archive holds exact counts, so it is as secret as the servers' disks. Both ways it is audited against the day's last
 * release, which the view must have. The methods block, and a node runs one call of each at a time.
 */
public final class Backups {
    private static final int VERSION = 1;
    private static final String KIND = "counter-restore";
    private static final Duration FOR_RESTORE = Duration.ofSeconds(30);

    private static final Duration FOR_EACH_MEBIBYTE = Duration.ofSeconds(1);

    private final Path scratch;
    private final Path offered;
    private final Peers peers;
    private final PeerFiles peerFiles;
    private final ClusterView views;
    private final KeyHasher hasher;
    private final IntFunction<Optional<ShardCopy>> copies;
    private final Lock offering = new ReentrantLock();
    private final Lock receiving = new ReentrantLock();

    public interface Source {
        void writeTo(OutputStream out) throws IOException;
    }

    public Backups(
            Environment env,
            Path scratch,
            Peers peers,
            FileCopier copier,
            PeerFiles peerFiles,
            ClusterView views,
            KeyHasher hasher,
            IntFunction<Optional<ShardCopy>> copies) {
        this.scratch = scratch;
        this.offered = scratch.resolve("offered");
        this.peers = peers;
        this.peerFiles = peerFiles;
        this.views = views;
        this.hasher = hasher;
        this.copies = copies;
        copier.serve(KIND, _ -> new FileCopier.Offer(scratch, List.of(offered)));
        peers.register(
                PeerMethod.RESTORE_COUNTS,
                request -> CompletableFuture.supplyAsync(() -> receive(request), env::spawn));
    }

    /** The archive's bytes, for the caller to close. Throws if no holder has a sound archive yet. */
    public synchronized InputStream export(View view, int day, int shard) throws IOException {
        Path checked = scratch.resolve("exported");
        try {
            List<String> holders = view.topology().counters().get(shard).holders();
            peerFiles.fetchArchive(holders, shard, day, scratch.resolve("arriving"), file -> {
                FileChecks.checkArchive(file, shard, day, hasher, view);
                Directories.move(file, checked);
            });
            return Files.newInputStream(checked);
        } finally {
            Files.deleteIfExists(checked);
        }
    }

    /**
     * Returns once two holders that stay with the shard have the archive on their disks. The third repairs itself from those.
     *
     * @throws DamageException if the bytes are not what was published of that shard and day
     */
    public void restore(View view, int day, int shard, Source archive) throws IOException {
        offering.lock();
        try {
            offer(view, day, shard, archive);
        } finally {
            offering.unlock();
        }
    }

    /** Whether two holders that stay with the shard have an archive that reaches a publication, which the view need not know. */
    public boolean reaches(View view, int shard, Publication closing) {
        return DayOrigins.areEnoughReaching(peers, staying(view, shard), shard, closing)
                .join();
    }

    /** As for a release, one node's death must cost nothing, and one node's silence must stop nothing. */
    static int enoughOf(List<String> holders) {
        return Math.min(2, holders.size());
    }

    private void offer(View view, int day, int shard, Source archive) throws IOException {
        Directories.create(scratch);
        Files.deleteIfExists(offered);
        try {
            try (OutputStream out = Files.newOutputStream(offered)) {
                archive.writeTo(out);
            }
            FileChecks.checkArchive(offered, shard, day, hasher, view);
            byte[] request = new ByteWriter()
                    .writeByte(VERSION)
                    .writeString(peers.self())
                    .writeInt(day)
                    .writeInt(shard)
                    .toByteArray();
            Duration patience = FOR_RESTORE.plus(FOR_EACH_MEBIBYTE.multipliedBy(Files.size(offered) >> 20));
            // A copy that is leaving may be dropped on a report from before it had the archive.
            Set<String> served = new HashSet<>();
            for (List<String> staying = staying(view, shard);
                    staying.stream().filter(served::contains).count() < enoughOf(staying);
                    staying = staying(view, shard)) {
                List<String> unserved =
                        staying.stream().filter(node -> !served.contains(node)).toList();
                peerFiles.withAnyHolder(unserved, shard, node -> {
                    try {
                        peers.call(Peers.Lane.FILES, node, PeerMethod.RESTORE_COUNTS, request, patience)
                                .join();
                    } catch (CompletionException e) {
                        throw new IOException(RpcException.describe(e), e);
                    }
                    served.add(node);
                });
            }
        } finally {
            Files.deleteIfExists(offered);
        }
    }

    private List<String> staying(View earlier, int shard) {
        return Objects.requireNonNullElse(views.current(), earlier)
                .topology()
                .counters()
                .get(shard)
                .target();
    }

    private byte[] receive(byte[] request) {
        ByteReader in = new ByteReader(request);
        in.expectVersion(VERSION, "a request to restore an archive");
        String sender = in.readString();
        int day = in.readInt();
        int shard = in.readInt();
        Optional<ShardStore> held = copies.apply(shard).map(ShardCopy::store);
        if (views.current() == null || held.isEmpty()) {
            throw new IllegalStateException("it has not opened the shard yet");
        }
        ShardStore store = held.get();
        receiving.lock();
        try {
            // Read under the lock, so that the archive of an earlier try at an import never replaces that of a later
            // one.
            View view = Objects.requireNonNull(views.current());
            peerFiles.copy(
                    sender, KIND, "", store.directory.scratch("restore"), PeerFiles.bytesOf(store, day), file -> {
                        FileChecks.checkArchive(file, shard, day, hasher, view);
                        store.installArchive(file, day);
                    });
            return new byte[0];
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            receiving.unlock();
        }
    }
}
