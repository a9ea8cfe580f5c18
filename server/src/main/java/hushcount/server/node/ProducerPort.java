package hushcount.server.node;

import hushcount.env.Environment;
import hushcount.rpc.RpcServer;
import hushcount.server.identity.NodeConfig;
import hushcount.server.ingest.IngestService;
import hushcount.server.peer.IncompatibleCallers;
import hushcount.wire.Envelope;
import hushcount.wire.Ingest;
import hushcount.wire.Watermark;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import javax.net.ssl.SSLContext;

/** The socket that the Java client sends its batches to. */
public final class ProducerPort implements AutoCloseable {
    private final IncompatibleCallers incompatible = new IncompatibleCallers(Environment.SYSTEM, "producer");
    private final RpcServer port;

    /** Serves from the moment it is made. */
    public ProducerPort(NodeConfig config, String host, SSLContext tls, IngestService ingest) throws IOException {
        port = new RpcServer(
                new InetSocketAddress(host, config.self().ingestPort()),
                config.plainHttp() ? null : tls,
                ingest::admits);
        port.hangUpWhile(() -> !ingest.knowsTokens());
        port.whenIncompatible((secret, reason) ->
                ingest.producer(secret).ifPresent(token -> incompatible.refused(token.name(), reason)));
        port.registerWithToken(Ingest.METHOD, ingest::ingestBatches);
        port.registerWithToken(Envelope.METHOD, ingest::relayBatches);
        port.registerWithToken(Watermark.METHOD, ingest::passWatermark);
        port.registerWithToken(Ingest.RECEIPT_METHOD, ingest::exchangeReceipt);
        port.register(Ingest.ROUTE_METHOD, ingest::routeAfter);
    }

    List<String> incompatibleCallers() {
        return incompatible.recent();
    }

    @Override
    public void close() {
        port.close();
    }
}
