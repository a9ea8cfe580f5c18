package hushcount.bench.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import hushcount.rpc.RpcServer;
import hushcount.server.tls.TlsFiles;
import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import hushcount.wire.IdHasher;
import hushcount.wire.Ingest;
import hushcount.wire.RouteTable;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;

/**
 * A process whose nodes call every event counted, after a pause that stands for the commit. It takes a TLS directory
 * and a number of nodes, prints its HTTPS port and one ingest port, and runs until its input ends.
 */
final class StandInNodes {
    static final String HOST = "127.0.0.1";
    static final int DISCARD_METHOD = 9;

    private static final int SHARDS_PER_NODE = 3;
    private static final Executor AFTER_COMMIT = CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS);

    private StandInNodes() {}

    public static void main(String[] args) throws IOException {
        SSLContext tls = TlsFiles.load(Path.of(args[0]));
        InetSocketAddress anyPort = new InetSocketAddress(InetAddress.ofLiteral(HOST), 0);
        List<RouteTable.Node> nodes = new ArrayList<>();
        while (nodes.size() < Integer.parseInt(args[1])) {
            RpcServer server = new RpcServer(anyPort, tls, _ -> true);
            server.register(
                    Ingest.METHOD, request -> CompletableFuture.supplyAsync(() -> judge(request), AFTER_COMMIT));
            server.register(DISCARD_METHOD, _ -> completedFuture(new byte[0]));
            nodes.add(new RouteTable.Node("n" + nodes.size(), HOST, server.port()));
        }
        byte[] route = route(nodes).encode();
        HttpsServer http = HttpsServer.create(anyPort, 0);
        http.setHttpsConfigurator(new HttpsConfigurator(tls));
        http.createContext(RouteTable.HTTP_PATH, exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, route.length);
                exchange.getResponseBody().write(route);
            }
        });
        http.start();
        System.out.println(http.getAddress().getPort() + " " + nodes.getFirst().port());
        System.in.readAllBytes();
        http.stop(0);
    }

    private static RouteTable route(List<RouteTable.Node> nodes) {
        List<RouteTable.Shard> shards = new ArrayList<>();
        for (HashRange range : HashRange.ALL.split(SHARDS_PER_NODE * nodes.size())) {
            shards.add(new RouteTable.Shard(shards.size(), range, List.of(nodes.get(shards.size() % nodes.size()))));
        }
        return new RouteTable(1, new IdHasher(1, 2, 3, 4), List.of("track", "region"), shards);
    }

    private static byte[] judge(byte[] request) {
        List<Ingest.Outcome> outcomes = new ArrayList<>();
        for (Ingest.Part part : Ingest.decodeRequest(request)) {
            Verdicts verdicts = new Verdicts(part.batch().count());
            for (EventBatch.Cursor event = part.batch().cursor(); event.next(); ) {
                verdicts.set(event.index(), Verdict.COUNTED, (int) (event.timeMillis() / 60_000));
            }
            outcomes.add(new Ingest.Judged(verdicts));
        }
        return Ingest.encodeAnswer(outcomes);
    }
}
