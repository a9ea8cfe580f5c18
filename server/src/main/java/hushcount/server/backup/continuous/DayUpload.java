package hushcount.server.backup.continuous;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.rpc.RpcException;
import hushcount.server.backup.SealedBackups;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The leader's part in storing one release: it has one holder of each counter shard upload, and then writes the {@link Checkpoint}. */
final class DayUpload {
    /** A release waits for only two copies, so the one that uploads may be a moment behind. */
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

    private static final int TRIES_OF_A_HOLDER = 10;

    private final Environment env;
    private final Peers peers;
    private final SealedBackups backups;
    /** By shard. Any other holder would have to send its whole log. */
    private final Map<Integer, String> lastUploaders = new ConcurrentHashMap<>();

    DayUpload(Environment env, Peers peers, SealedBackups backups) {
        this.env = env;
        this.peers = peers;
        this.backups = backups;
    }

    /** Blocks until the store has the day up to the release. */
    void store(Round round, Day day, Publication release) throws IOException {
        StoredDay stored = new StoredDay(round.bucket(), day);
        Checkpoint next = stored.checkpointAt(release);
        NavigableSet<Checkpoint> earlier = stored.checkpoints().headSet(next, false);
        Map<Integer, StoredFile> indexed =
                earlier.isEmpty() || day.closed() ? Map.of() : stored.soundFilesOf(earlier.last());
        indexed.forEach((shard, file) -> lastUploaders.putIfAbsent(shard, file.node()));
        List<CompletableFuture<StoredFile>> uploads = IntStream.range(0, release.counterShards())
                .filter(shard -> !day.givenUpShards().contains(shard))
                .mapToObj(shard -> askInTurn(
                        holders(round.view(), shard),
                        new ShardUploader.Request(
                                round.settings().address(),
                                shard,
                                release.minute(),
                                release.digests().get(shard),
                                day.closed(),
                                indexed.get(shard))))
                .toList();
        CompletableFuture.allOf(uploads.toArray(CompletableFuture<?>[]::new)).join();
        stored.write(
                next,
                uploads.stream()
                        .map(CompletableFuture::join)
                        .collect(Collectors.toMap(StoredFile::shard, file -> file)));
        // Sealed under the name that it has in any backup, so that it is restored in the same way.
        ByteArrayOutputStream plan = new ByteArrayOutputStream();
        backups.cipher()
                .seal(Minutes.formatDay(day.number()) + ".plan", backups.planFileOf(day.closedWith(release)), plan);
        round.bucket().put(next.planName(), plan.toByteArray());
        if (!day.closed()) {
            for (Checkpoint old : earlier) {
                old.deleteFrom(round.bucket());
            }
        }
    }

    private List<String> holders(View view, int shard) {
        String last = lastUploaders.get(shard);
        return view.topology().counters().get(shard).holders().stream()
                .sorted(Comparator.comparing(node -> !node.equals(last)))
                .toList();
    }

    /** If all fail, it is with the first one's reason. */
    private CompletableFuture<StoredFile> askInTurn(List<String> holders, ShardUploader.Request request) {
        String node = holders.getFirst();
        return askPatiently(node, request, TRIES_OF_A_HOLDER).exceptionallyCompose(failure -> {
            CompletableFuture<StoredFile> failed = CompletableFuture.failedFuture(
                    new IOException(node + ", counter " + request.shard() + ": " + RpcException.describe(failure)));
            return holders.size() == 1
                    ? failed
                    : askInTurn(holders.subList(1, holders.size()), request).exceptionallyCompose(_ -> failed);
        });
    }

    /** Only a holder that answers is tried again. */
    private CompletableFuture<StoredFile> askPatiently(String node, ShardUploader.Request request, int tries) {
        return ask(node, request)
                .exceptionallyComposeAsync(
                        failure -> tries > 1 && RpcException.is(RpcException.Kind.REMOTE, failure)
                                ? askPatiently(node, request, tries - 1)
                                : CompletableFuture.failedFuture(failure),
                        env.after(BETWEEN_TRIES));
    }

    private CompletableFuture<StoredFile> ask(String node, ShardUploader.Request request) {
        return peers.call(
                        Peers.Lane.FILES,
                        node,
                        PeerMethod.UPLOAD_SHARD,
                        Json.write(request),
                        ShardUploader.LONGEST_CALL.multipliedBy(3))
                .thenCompose(answer -> {
                    StoredFile file =
                            Json.read(answer, ShardUploader.Answer.class).file();
                    if (file == null) {
                        return ask(node, request);
                    }
                    lastUploaders.put(request.shard(), node);
                    return CompletableFuture.completedFuture(file);
                });
    }
}
