package hushcount.server.http;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.admin.ControllerClient;
import hushcount.server.admin.DayBackups;
import hushcount.server.catalogue.CatalogueStore;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.http.signon.Providers;
import hushcount.server.identity.NodeConfig;
import hushcount.server.ingest.IngestService;
import hushcount.server.read.Access;
import hushcount.server.read.CapFit;
import hushcount.server.read.release.Releases;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Worker;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/**
 * A node's HTTP server. Each request runs on a platform thread of its own, so that even on one core the system's
 * scheduler keeps a large read from holding up ingest. The {@link RequestClass}s together never take all of those threads.
 */
public final class HttpApi implements AutoCloseable {
    private static final int MOST_CONNECTIONS = 4096;
    /** Beyond the limit, for those that are being accepted while old ones close. */
    private static final int SPARE_CONNECTIONS = 256;
    /** The lanes take up to 930, and on a large machine Jetty keeps about 200 for itself. */
    private static final int MOST_THREADS = 1280;
    /** The longest key, percent-encoded, fits in a request line. */
    private static final int MOST_HEADER_BYTES = 32 << 10;

    private static final Duration BETWEEN_SAVES = Duration.ofMinutes(1);
    private static final Duration IDLE = Duration.ofSeconds(30);
    private static final Duration IDLE_WHEN_FULL = Duration.ofSeconds(1);

    private final Server server;
    private final List<Route> routes;
    private final TicketDesk tickets;
    private final Runnable saveLookUps;
    private final Worker lookUpsSaver;

    /**
     * Serves from the moment it is made.
     *
     * @param awaitTime completes once every ledger judges by the given test clock time
     */
    public HttpApi(
            NodeConfig config,
            String host,
            SSLContext tls,
            ClusterView views,
            ControllerClient controller,
            CounterReader counters,
            IngestService ingest,
            DayBackups backups,
            CatalogueStore catalogue,
            Path lookUpsFile,
            LongFunction<CompletableFuture<Void>> awaitTime,
            NodeHealth health,
            Lanes lanes,
            PrometheusRegistry registry)
            throws IOException {
        Releases releases = new Releases(Environment.SYSTEM, views, controller);
        Access access = new Access(Environment.SYSTEM, releases, counters, catalogue);
        Providers providers = new Providers();
        tickets = new TicketDesk(views, releases);
        Tokens tokens = new Tokens(views, releases, controller, health, providers, access::isInCatalogue);
        routes = Stream.of(
                        new IngestEndpoints(ingest).routes(),
                        new ReadEndpoints(
                                        views,
                                        releases,
                                        access,
                                        config.genesis().ceiling())
                                .routes(),
                        new CopyEndpoints(releases, access, config.genesis().clusterId()).routes(),
                        new ReleaseStream(releases, access).routes(),
                        new OperatorEndpoints(
                                        releases,
                                        controller,
                                        tickets,
                                        new CapFit(Environment.SYSTEM, counters),
                                        config.genesis().ceiling(),
                                        ingest,
                                        awaitTime,
                                        views,
                                        health,
                                        registry)
                                .routes(),
                        new CatalogueEndpoints(releases, access, catalogue, tickets, controller).routes(),
                        tickets.routes(),
                        tokens.routes(),
                        new BackupEndpoints(backups).routes(),
                        new SignOnEndpoints(releases, providers).routes(),
                        new FileEndpoints().routes())
                .flatMap(List::stream)
                .toList();
        AskedByDay asked = AskedByDay.readFrom(lookUpsFile);
        saveLookUps = () -> asked.saveTo(lookUpsFile);
        lookUpsSaver = new Worker(Environment.SYSTEM, "look-ups", () -> {
            saveLookUps.run();
            return BETWEEN_SAVES;
        });
        lookUpsSaver.start();
        WaitingConnections connections = new WaitingConnections(MOST_CONNECTIONS);
        Router router = new Router(
                routes,
                connections,
                lanes,
                views,
                tokens,
                new TokenLimits(
                        System::nanoTime,
                        () -> releases.view().topology().roster().nodes().size(),
                        new SecureRandom(),
                        asked),
                health::strainsForVerdicts,
                config.genesis().onTestClock(),
                registry);
        QueuedThreadPool threads = new QueuedThreadPool(MOST_THREADS, 4);
        threads.setName("http");
        threads.setDaemon(true);
        // So that a look-up is read at once on a busy core. The router lowers it for other requests.
        threads.setThreadsPriority(Urgency.RELEASE.priority());
        threads.setStopTimeout(IDLE_WHEN_FULL.toMillis());
        server = new Server(threads);
        ServerConnector connector = connector(server, config, host, tls);
        connector.getConnectionFactory(HttpConnectionFactory.class).addEventListener(connections);
        server.addConnector(connector);
        NetworkConnectionLimit limit = new NetworkConnectionLimit(MOST_CONNECTIONS + SPARE_CONNECTIONS, server);
        limit.setEndPointIdleTimeout(IDLE_WHEN_FULL.toMillis());
        server.addBean(limit);
        server.setHandler(router);
        server.setErrorHandler(router::handleJettyError);
        try {
            server.start();
        } catch (Exception e) {
            close();
            throw new IOException("cannot serve HTTP on port " + config.self().port() + ": " + e.getMessage(), e);
        }
    }

    private static ServerConnector connector(Server server, NodeConfig config, String host, SSLContext tls)
            throws IOException {
        HttpConfiguration http = new HttpConfiguration();
        http.setSendServerVersion(false);
        http.setRequestHeaderSize(MOST_HEADER_BYTES);
        http.setInputBufferSize(MOST_HEADER_BYTES);
        // The cache takes 100 KB of heap for each connection, and matches tokens without regard to case.
        http.setHeaderCacheSize(0);
        InetAddress address = InetAddress.getByName(host);
        SslContextFactory.Server ssl = null;
        if (!config.plainHttp()) {
            ssl = new SslContextFactory.Server();
            ssl.setSslContext(tls);
            // Callers check the certificate's names; a load balancer may pass on a Host that is not among them.
            http.addCustomizer(new SecureRequestCustomizer(false));
        } else if (!address.isLoopbackAddress()) {
            throw new IOException("plain HTTP is served on loopback only, which " + host + " is not");
        }
        ServerConnector connector = new ServerConnector(server, ssl, new HttpConnectionFactory(http));
        connector.setHost(address.getHostAddress());
        connector.setPort(config.self().port());
        connector.setIdleTimeout(IDLE.toMillis());
        connector.setAcceptQueueSize(1024);
        return connector;
    }

    ServerConnector connector() {
        return (ServerConnector) server.getConnectors()[0];
    }

    List<Route> routes() {
        return routes;
    }

    @Override
    public void close() {
        tickets.close();
        LifeCycle.stop(server);
        saveLookUps.run();
        lookUpsSaver.close();
    }
}
