package hushcount.server.backup.continuous;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.rpc.RpcException;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.View;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Has one holder of a counter shard upload it, through that node's {@link ShardUploader}. */
final class ShardHolders implements DayUpload.Shards {
    /** A release waits for only two copies, so the one that uploads may be a moment behind. */
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

    private static final int TRIES_OF_A_HOLDER = 10;

    private final Environment env;
    private final Peers peers;

    /** By shard. Any other holder would have to send its whole log. */
    private final Map<Integer, String> lastUploaders = new ConcurrentHashMap<>();

    ShardHolders(Environment env, Peers peers) {
        this.env = env;
        this.peers = peers;
    }

    @Override
    public CompletableFuture<StoredFile> upload(View view, ShardUploader.Request request) {
        Optional.ofNullable(request.indexed()).ifPresent(file -> lastUploaders.putIfAbsent(file.shard(), file.node()));
        return askInTurn(holders(view, request.shard()), request);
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
