package hushcount.server.http;

import hushcount.env.Urgency;
import hushcount.formats.input.BadInputException;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Ticket;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.identity.Token;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.exc.JacksonIOException;

/** Finds a request's route, checks its token, admits it to its lane, and turns every failure into a problem. */
final class Router extends Handler.Abstract {
    private static final Logger LOG = LoggerFactory.getLogger(Router.class);

    /** These are short, and keep their thread's high priority. */
    private static final Set<String> URGENT =
            Set.of("GET /v1/counts", "GET /v1/releases/latest", "GET /v1/top", "GET /v1/risers");

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<Long> COUNTED_NANOS = ThreadLocal.withInitial(() -> 0L);

    private static final Set<String> ABOUT_THIS_NODE = Set.of("/metrics", "/v1/status");

    /** What it takes to restore or claim a cluster. The controller chooses among the orders. */
    private static final Set<String> FOR_CLAIMING =
            Set.of(Ticket.PATH, "/v1/admin/{action}", "/v1/backups", "/v1/backups/{file}");

    static final String STOPPING = "This node is stopping. Ask another node.";

    private final List<Route> routes;
    private final WaitingConnections connections;
    private final ClusterView views;
    private final Tokens tokens;
    private final TokenLimits limits;
    private final boolean testCluster;
    private final Lanes lanes;
    private final ReadQueues queues;
    private final ReadLog readLog = new ReadLog();
    private final ReadPace readPace;
    private final Histogram seconds;

    Router(
            List<Route> routes,
            WaitingConnections connections,
            Lanes lanes,
            ClusterView views,
            Tokens tokens,
            TokenLimits limits,
            BooleanSupplier verdictsWait,
            boolean testCluster,
            PrometheusRegistry registry) {
        this.routes = routes;
        this.connections = connections;
        this.views = views;
        this.tokens = tokens;
        this.limits = limits;
        this.testCluster = testCluster;
        this.lanes = lanes;
        queues = ReadQueues.forCores(
                Runtime.getRuntime().availableProcessors(), THREADS::getCurrentThreadCpuTime, verdictsWait);
        readPace = new ReadPace(Runtime.getRuntime().availableProcessors(), System.nanoTime(), verdictsWait);
        seconds = Histogram.builder()
                .name("hushcount_http_request_seconds")
                .help("Time to answer HTTP requests")
                .labelNames("route", "status")
                .classicOnly()
                .withoutExemplars()
                .register(registry);
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
        long startNanos = System.nanoTime();
        // A connection is not idle while its request waits for the cluster. Stalled reads and writes still time out.
        request.addIdleTimeoutListener(_ -> false);
        Reply reply = new Reply(request, response, testCluster, queues);
        String name = "other";
        try (reply) {
            String path = Objects.requireNonNullElse(request.getHttpURI().getDecodedPath(), "");
            Route route = find(request.getMethod(), path, reply);
            name = route.method() + " " + route.path();
            boolean inFlood = URGENT.contains(name) && !readPace.admitsUrgent(startNanos);
            (URGENT.contains(name) && !inFlood ? Urgency.RELEASE : Urgency.BULK).adopt();
            answer(route, Objects.requireNonNull(route.match(path)), request, reply, inFlood);
        } catch (Refusal refusal) {
            reply.problem(refusal);
        } catch (TokenLimits.Exceeded limit) {
            reply.problem(429, String.valueOf(limit.getMessage()), limit.retryAfterSeconds());
        } catch (CheckedFile.UnreadableException e) {
            reply.problem(503, "This node's copy of the catalogue is being replaced. Ask another node.");
        } catch (BadInputException e) {
            reply.problem(400, "No event was taken: " + e.getMessage() + ".");
        } catch (IOException | JacksonIOException e) {
            reply.problem(400, "The request broke off or is damaged: " + e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            reply.problem(503, STOPPING);
        } catch (RuntimeException e) {
            LOG.error("{} failed", name, e);
            reply.problem(500, "The node failed to answer. Its log has the cause.");
        } finally {
            Urgency.RELEASE.adopt();
        }
        seconds.labelValues(name, Integer.toString(response.getStatus()))
                .observe((System.nanoTime() - startNanos) / 1e9);
        readLog.write(request, response.getStatus());
        reply.finish(callback);
        return true;
    }

    private Route find(String method, String path, Reply reply) {
        List<Route> atPath =
                routes.stream().filter(route -> route.match(path) != null).toList();
        if (atPath.isEmpty()) {
            throw new Refusal(404, "There is nothing at this path. /v1/openapi.yaml lists the paths.");
        }
        for (Route route : atPath) {
            if (route.method().equals(method) || (route.method().equals("GET") && method.equals("HEAD"))) {
                return route;
            }
        }
        String allowed = atPath.stream().map(Route::method).collect(Collectors.joining(", "));
        reply.header("Allow", allowed);
        throw new Refusal(405, "This path takes only " + allowed + ".");
    }

    private void answer(Route route, String segment, Request request, Reply reply, boolean inFlood)
            throws IOException, InterruptedException {
        RequestClass lane = route.lane();
        if (lane == null) {
            route.endpoint().answer(new Exchange(request, segment, reply, null));
            return;
        }
        String authorization = request.getHeaders().get(HttpHeader.AUTHORIZATION);
        boolean aboutThisNode = ABOUT_THIS_NODE.contains(route.path());
        Bearer bearer = tokens.check(authorization, lane, aboutThisNode);
        if (!aboutThisNode) {
            reply.guardWith(() -> tokens.checkAgain(bearer));
        }
        Token token = bearer.token();
        if (!aboutThisNode && !FOR_CLAIMING.contains(route.path())) {
            tokens.requireCurrent(bearer, lane);
        }
        nameOtherNodes(request, token, reply);
        readLog.noteStart(request, route, bearer.name());
        limits.admitRead(token);
        Connection connection = request.getConnectionMetaData().getConnection();
        boolean isPaced = false;
        try (Admission.Ticket ticket = lanes.of(lane).enter(token.name())) {
            connections.noteAdmitted(connection);
            isPaced = lane == RequestClass.READ;
            if (isPaced) {
                long now = System.nanoTime();
                TimeUnit.NANOSECONDS.sleep((inFlood ? readPace.reserveInFlood(now) : readPace.reserve(now)).toNanos());
            }
            route.endpoint().answer(new Exchange(request, segment, reply, new Exchange.Caller(bearer, ticket, limits)));
        } finally {
            connections.noteAnswered(connection);
            long threadNanos = takeThreadNanos();
            if (isPaced) {
                readPace.charge(threadNanos);
            }
        }
    }

    private void nameOtherNodes(Request request, Token token, Reply reply) {
        String dialled = request.getHeaders().get(OtherNodes.DIALLED);
        View view = views.current();
        if (dialled != null && view != null) {
            OtherNodes.headersFor(view, dialled, request.getHeaders().get(OtherNodes.RUN), token.role())
                    .forEach(reply::header);
        }
    }

    /** This thread's processor time since its last request, so that reading a request and sending an answer count too. */
    private static long takeThreadNanos() {
        long before = COUNTED_NANOS.get();
        long now = THREADS.getCurrentThreadCpuTime();
        COUNTED_NANOS.set(now);
        return now - before;
    }

    /** For requests that Jetty refuses before they reach a handler. */
    boolean handleJettyError(Request request, Response response, Callback callback) {
        int status = response.getStatus();
        Object message = HttpStatus.isClientError(status) ? request.getAttribute(ErrorHandler.ERROR_MESSAGE) : null;
        Reply reply = new Reply(request, response, testCluster, queues);
        reply.problem(status, Objects.toString(message, HttpStatus.getMessage(status)));
        reply.send(callback);
        return true;
    }
}
