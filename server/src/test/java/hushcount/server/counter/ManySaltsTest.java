package hushcount.server.counter;

import static hushcount.server.counter.CounterCluster.DAY;
import static hushcount.server.counter.CounterCluster.MIDNIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.privacy.Parameters;
import hushcount.rpc.RpcHandler;
import hushcount.server.catalogue.PriceTables;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.serve.ClusterReader;
import hushcount.server.peer.Peers;
import hushcount.server.view.Topology;
import hushcount.server.view.View.Published;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManySaltsTest {
    private static final int LAST = MIDNIGHT + 150;

    @Test
    void largeReadsWaitAsLongAsTheDaysSaltsTake(@TempDir Path root) {
        try (var cluster = new CounterCluster(root, 7, Parameters.DEFAULT, MIDNIGHT, "n1")) {
            for (int minute = MIDNIGHT; minute <= LAST; minute += 3) {
                cluster.play(10);
                cluster.ledgers.seal(minute, 0);
            }
            cluster.publishThrough(LAST);
            CounterReader reader = new ClusterReader(
                    Environment.SYSTEM,
                    CounterCluster.GENESIS,
                    new AMinuteForEachAnswer(cluster.network.join("n2")),
                    PriceTables.NONE);
            Topology topology = cluster.current().topology();
            Published day = cluster.current().newestOf(DAY).orElseThrow();
            Reference reference = cluster.reference(DAY);
            List<byte[]> keys = IntStream.range(1, 600).mapToObj(Reference::key).toList();

            List<KeyCounts> found =
                    reader.lookUp(topology, day, keys, new int[] {LAST}).join();
            assertThat(found)
                    .map(counts -> counts.count(0))
                    .isEqualTo(keys.stream()
                            .map(key -> reference.series(key)[LAST - MIDNIGHT])
                            .toList());
            assertThat(reader.listed(topology, day, LAST, KeyFilter.all(0), new byte[0])
                            .join()
                            .rows())
                    .isNotEmpty();
        }
    }

    /** A call that allows less gets no counts. */
    private record AMinuteForEachAnswer(Peers real) implements Peers {
        private static final int MOST_BYTES_WITHOUT_COUNTS = 4;

        @Override
        public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
            return real.call(lane, node, method, request, timeout)
                    .thenCompose(answer -> answer.length > MOST_BYTES_WITHOUT_COUNTS && timeout.toMinutes() < 1
                            ? CompletableFuture.failedFuture(new TimeoutException())
                            : CompletableFuture.completedFuture(answer));
        }

        @Override
        public String self() {
            return real.self();
        }

        @Override
        public void register(int method, RpcHandler handler) {}
    }
}
