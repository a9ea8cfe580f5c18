package hushcount.server.counter.copy;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.counter.file.Commit;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Publication;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Tells the controller where the history began that a closed day was counted in. Every archive of the day records it. */
public final class DayOrigins {
    /** Every day has this counter shard. */
    public static final int SHARD = 0;

    private DayOrigins() {}

    public static void serve(Peers peers, Supplier<Optional<ShardStore>> shard, Executor threads) {
        peers.register(
                PeerMethod.DAY_ORIGIN,
                request -> CompletableFuture.supplyAsync(
                        () -> Json.write(originOf(
                                Json.read(request, Publication.class),
                                shard.get().orElseThrow())),
                        threads));
    }

    private static int originOf(Publication closing, ShardStore store) {
        try {
            Commit last = store.archive(Minutes.day(closing.minute())).commit();
            if (Match.of(last, closing.minute(), closing.digests().get(SHARD)) != Match.SAME) {
                throw new IOException("this node's archive is not the published one");
            }
            return last.identity().origin();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
