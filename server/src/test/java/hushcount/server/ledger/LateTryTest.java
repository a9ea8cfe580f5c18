package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.client.EventBuffer;
import hushcount.client.IngestEngine;
import hushcount.client.Limits;
import hushcount.client.Transport;
import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.rpc.RpcException;
import hushcount.wire.HashRange;
import hushcount.wire.IdHasher;
import hushcount.wire.Ingest;
import hushcount.wire.Payload;
import hushcount.wire.RouteTable;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The real client engine and a real ledger, on a network that holds up the first try. */
class LateTryTest {
    private static final int LATER = NOON + 10;
    private static final RouteTable ROUTE = new RouteTable(
            1,
            new IdHasher(1, 2, 3, 4),
            Fixtures.FIELDS,
            List.of(new RouteTable.Shard(1, HashRange.ALL, List.of(new RouteTable.Node("a", "unused", 1)))));

    @Test
    void aTryThatArrivesAfterItsResendWasRefusedCountsNothing(@TempDir Path root)
            throws IOException, InterruptedException {
        try (BareLedgers ledgers = new BareLedgers(root, List.of("a"))) {
            CompletableFuture<byte[]> held = new CompletableFuture<>();
            try (IngestEngine engine =
                    new IngestEngine(Environment.SYSTEM, holdingFirst(held, ledgers), ROUTE, new Limits(10, null))) {
                assertThat(send(engine)).isEqualTo(Verdict.EARLY);

                ledgers.setClock(LATER);
                ledgers.on("a").awaitTime(Minutes.startMillis(LATER)).join();
                byte[] answer = ledgers.on("a").ingest(held.join()).join();

                Ingest.Judged late = (Ingest.Judged) Ingest.decodeAnswer(answer).getFirst();
                assertThat(late.verdicts().verdict(0)).isEqualTo(Verdict.RETRY);
                assertThat(send(engine)).isEqualTo(Verdict.COUNTED);
            }
        }
    }

    private static Verdict send(IngestEngine engine) throws InterruptedException {
        EventBuffer buffer = engine.newBuffer(Fixtures.FIELDS, 1);
        buffer.columns().forEach(name -> buffer.set(buffer.column(name), "x"));
        buffer.add(Minutes.startMillis(LATER));
        return engine.send(buffer).join().verdict(0);
    }

    private static Transport holdingFirst(CompletableFuture<byte[]> held, BareLedgers ledgers) {
        return new Transport() {
            @Override
            public CompletableFuture<byte[]> ingest(RouteTable.Node node, Payload pieces, Duration timeout) {
                byte[] request = pieces.toByteArray();
                return held.complete(request)
                        ? CompletableFuture.failedFuture(new RpcException(RpcException.Kind.TIMEOUT, "timed out"))
                        : ledgers.on(node.id()).ingest(request);
            }

            @Override
            public CompletableFuture<RouteTable> fetchRoute() {
                return CompletableFuture.completedFuture(ROUTE);
            }
        };
    }
}
