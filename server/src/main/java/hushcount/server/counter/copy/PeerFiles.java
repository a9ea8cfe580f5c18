package hushcount.server.counter.copy;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.rpc.RpcException;
import hushcount.server.counter.file.Commit;
import hushcount.server.counter.file.DamageException;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.store.Directories;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.FileCopier;
import hushcount.server.store.FileCopier.Offer;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Lends a shard's files to its other holders, and takes theirs. What arrives is audited against the releases. */
public final class PeerFiles {
    /** In place of the bytes that a file replaces: it may take the disk's reserve whatever its size. */
    private static final long ANY_SIZE = Long.MAX_VALUE;

    private static final int VERSION = 1;
    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(3);
    private static final String KIND = "counter";
    private static final String NEWEST = "newest";
    private static final String ARCHIVE = "archive";
    private static final String NOTHING = "nothing";

    private final Peers peers;
    private final FileCopier copier;
    private final DiskGuard disk;
    private final IntFunction<Optional<ShardCopy>> copies;

    interface Use {
        void arrived(Path file) throws IOException;
    }

    interface Errand {
        void at(String node) throws IOException;
    }

    private interface Attempt<T> {
        T with(String node, byte[] answer) throws IOException;
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Reply(
            String node, byte @Nullable [] answer, @Nullable Throwable refusal) {}

    public PeerFiles(
            Environment env, Peers peers, FileCopier copier, DiskGuard disk, IntFunction<Optional<ShardCopy>> copies) {
        this.peers = peers;
        this.copier = copier;
        this.disk = disk;
        this.copies = copies;
        copier.serve(KIND, this::offer);
        peers.register(PeerMethod.COUNTER_FILES, this::answer);
        peers.register(
                PeerMethod.COUNTER_POSITION,
                request -> CompletableFuture.supplyAsync(() -> position(request), env::spawn));
    }

    /** Takes a peer's newest file, if it reaches past a minute. Releases may wait for a member's, but not for a newcomer's. */
    void fetchNewest(ShardStore store, View view, int pastMinute) throws IOException {
        boolean isMember =
                view.topology().counters().get(store.shard()).members().contains(peers.self());
        fetch(
                store,
                view,
                name(store.shard(), NEWEST, pastMinute),
                store.directory.scratch(NEWEST),
                isMember ? ANY_SIZE : 0,
                file -> {
                    boolean isLog = file.toString().endsWith(".log");
                    Commit commit = isLog
                            ? FileChecks.checkLog(file, store, view, pastMinute)
                            : FileChecks.checkArchive(file, store.hasher, view);
                    if (commit.identity().shard() != store.shard() || commit.lastSinceEpoch() <= pastMinute) {
                        throw new DamageException("it is not the file that was offered");
                    }
                    if (isLog) {
                        store.installLog(file, commit.identity().day());
                    } else {
                        store.installArchive(file, commit.identity().day());
                    }
                });
    }

    /** Where a new shard begins. Every shard of the day before has the same position, so they share the questions. */
    byte[] fetchPosition(View view, int shard, Publication closing) throws IOException {
        int older = shard % closing.counterShards();
        byte[] request = new ByteWriter()
                .writeByte(VERSION)
                .writeInt(older)
                .writeInt(Minutes.day(closing.minute()))
                .writeLong(closing.digests().get(older))
                .toByteArray();
        return askAll(
                view.topology().counters().get(older).holders(),
                PeerMethod.COUNTER_POSITION,
                request,
                (_, position) -> position);
    }

    void repair(ShardStore store, View view, int day) throws IOException {
        fetch(
                store,
                view,
                name(store.shard(), ARCHIVE, day),
                store.directory.scratch("repair"),
                bytesOf(store, day),
                file -> {
                    FileChecks.checkArchive(file, store.shard(), day, store.hasher, view);
                    store.installArchive(file, day);
                });
    }

    /** For a file that is soon deleted again. */
    void fetchArchive(List<String> nodes, int shard, int day, Path scratch, Use use) throws IOException {
        String name = name(shard, ARCHIVE, day);
        withAnyOffer(nodes, name, node -> copy(node, KIND, name, scratch, ANY_SIZE, use));
    }

    /** False too if the node does not answer. */
    boolean hasArchive(String node, int shard, int day) {
        try {
            withAnyOffer(List.of(node), name(shard, ARCHIVE, day), _ -> {});
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Tries the nodes that answer and have the shard open, until one serves. */
    void withAnyHolder(List<String> nodes, int shard, Errand errand) throws IOException {
        withAnyOffer(nodes, name(shard, NOTHING, 0), errand);
    }

    /** Returns as soon as so many of the nodes have answered that they have the shard open. */
    void requireHolders(List<String> nodes, int shard, int least) throws IOException {
        Set<String> answered = new HashSet<>();
        withAnyHolder(nodes, shard, node -> {
            answered.add(node);
            if (answered.size() < least) {
                throw new IOException("too few others answer");
            }
        });
    }

    /** What a day's archive would replace. */
    static long bytesOf(ShardStore store, int day) throws IOException {
        long bytes = 0;
        for (Path file : List.of(store.directory.archive(day), store.directory.log(day))) {
            bytes += Files.exists(file) ? Files.size(file) : 0;
        }
        return bytes;
    }

    /** Fails if the disk cannot spare the room; see {@link DiskGuard#claim}. */
    void copy(String node, String kind, String name, Path scratch, long replacedBytes, Use use) throws IOException {
        copy(node, kind, name, scratch, bytes -> disk.claim(scratch, bytes, replacedBytes), use);
    }

    private void copy(String node, String kind, String name, Path scratch, LongPredicate claim, Use use)
            throws IOException {
        try {
            copier.fetch(node, kind, name, scratch, new FileCopier.Room() {
                @Override
                public boolean fits(long bytes) {
                    return claim.test(bytes);
                }

                @Override
                public void noteWritten(long bytes) {
                    disk.noteWritten(scratch, bytes);
                }
            });
            use.arrived(Directories.list(scratch).getFirst());
        } finally {
            disk.release(scratch);
            Directories.deleteTree(scratch);
        }
    }

    private List<String> others(ShardStore store, View view) {
        return view.topology().counters().get(store.shard()).holders().stream()
                .filter(node -> !node.equals(peers.self()))
                .toList();
    }

    private void fetch(ShardStore store, View view, String name, Path scratch, long replacedBytes, Use use)
            throws IOException {
        LongPredicate claim = bytes -> {
            boolean fits = disk.claim(scratch, bytes, replacedBytes);
            store.noteOffer(fits);
            return fits;
        };
        withAnyOffer(others(store, view), name, node -> copy(node, KIND, name, scratch, claim, use));
    }

    private void withAnyOffer(List<String> nodes, String name, Errand errand) throws IOException {
        byte[] request = new ByteWriter().writeByte(VERSION).writeString(name).toByteArray();
        askAll(nodes, PeerMethod.COUNTER_FILES, request, (node, _) -> {
            errand.at(node);
            return node;
        });
    }

    /** Tries the answers as they come, until one serves. So a silent node costs no time. */
    private <T> T askAll(List<String> nodes, int method, byte[] request, Attempt<T> attempt) throws IOException {
        BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
        for (String node : nodes) {
            var _ = peers.call(Peers.Lane.FILES, node, method, request, ASK_TIMEOUT)
                    .whenComplete((answer, refusal) -> replies.add(new Reply(node, answer, refusal)));
        }
        List<String> failures = new ArrayList<>();
        while (failures.size() < nodes.size()) {
            Reply reply = take(replies);
            Throwable failure = reply.refusal();
            if (failure == null) {
                try {
                    return attempt.with(reply.node(), Objects.requireNonNull(reply.answer()));
                } catch (IOException | DamageException e) {
                    failure = e;
                }
            }
            failures.add(reply.node() + ": " + RpcException.describe(failure));
        }
        Collections.sort(failures);
        throw new IOException("no node has a copy to give" + (failures.isEmpty() ? "" : " " + failures));
    }

    private byte[] position(byte[] request) {
        ByteReader in = new ByteReader(request);
        in.expectVersion(VERSION, "a question about the end of a day");
        try {
            return held(in.readInt())
                    .store()
                    .positionAfter(in.readInt(), in.readLong())
                    .orElseThrow(() -> new IOException("it has not counted the day before to its end"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ShardCopy held(int shard) throws IOException {
        return copies.apply(shard).orElseThrow(() -> new IOException("it has no copy of the shard"));
    }

    private static Reply take(BlockingQueue<Reply> replies) throws InterruptedIOException {
        try {
            return replies.take();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the node is stopping");
        }
    }

    /** {@code number} is the minute to reach past for the newest file, and the day for an archive. */
    private static String name(int shard, String which, int number) {
        return shard + "/" + which + "/" + number;
    }

    private CompletableFuture<byte[]> answer(byte[] request) {
        ByteReader in = new ByteReader(request);
        in.expectVersion(VERSION, "a question about a counter's file");
        try {
            var _ = offer(in.readString());
            return CompletableFuture.completedFuture(new byte[0]);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Takes no lock, and touches no file. */
    private Offer offer(String name) throws IOException {
        String[] parts = name.split("/", 3);
        ShardCopy copy = held(Integer.parseInt(parts[0]));
        int number = Integer.parseInt(parts[2]);
        List<Path> files = switch (parts[1]) {
            case NOTHING -> List.of();
            case NEWEST -> List.of(newest(copy, number));
            default -> List.of(archive(copy.store(), number));
        };
        return new Offer(copy.store().directory.root(), files);
    }

    private static Path newest(ShardCopy copy, int pastMinute) throws IOException {
        ShardStore store = copy.store();
        int logged = store.liveDays().stream()
                .map(LiveDay::saved)
                .mapToInt(log -> log == null ? 0 : log.commit().lastSinceEpoch())
                .max()
                .orElse(0);
        Integer archived = store.archivedDays().floor(Integer.MAX_VALUE);
        if (archived != null && Minutes.lastOf(archived) >= logged && Minutes.lastOf(archived) > pastMinute) {
            return archive(store, archived);
        }
        if (logged <= pastMinute || copy.distrusted() || store.isDamaged(Minutes.day(logged))) {
            throw new IOException("it has no sound checkpoint that is newer");
        }
        return store.directory.log(Minutes.day(logged));
    }

    private static Path archive(ShardStore store, int day) throws IOException {
        if (!store.archivedDays().contains(day) || store.isDamaged(day)) {
            throw new IOException("it has no sound archive of " + Minutes.formatDay(day));
        }
        return store.directory.archive(day);
    }
}
