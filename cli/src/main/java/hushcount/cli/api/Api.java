package hushcount.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.formats.Json;
import hushcount.rpc.TrustedCertificates;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Status;
import hushcount.server.admin.Ticket;
import hushcount.server.http.OtherNodes;
import hushcount.wire.NodeUrls;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A cluster's HTTP interface, as one token sees it. Paths start with a slash and may have a query. */
public final class Api {
    private static final String JSON = "application/json";

    /** The question itself was refused, in words to which the status adds nothing. */
    private static final Set<Integer> SELF_EXPLAINING = Set.of(400, 404, 413);

    /** How a node names a key of the request's body, which the user of a command never sees. */
    private static final Pattern KEY_POSITION = Pattern.compile("^keys\\[(\\d{1,9})]: ");

    private static final int COPY_BYTES = 1 << 16;
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration ANSWER_TIMEOUT = Duration.ofMinutes(2);

    /** A node allows an upload a second for each, and as much to each of the three holders that it may try. */
    private static final Duration FOR_EACH_MEBIBYTE = Duration.ofSeconds(4);

    private static final Duration READ_PATIENCE = Duration.ofSeconds(15);
    private static final Duration ADMIN_PATIENCE = Duration.ofSeconds(45);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

    private final PauseWatch watch;
    private final KnownNodes nodes;
    private final String token;

    /** An answer of any status. */
    public record Response(int status, HttpHeaders headers, String body) {
        public JsonNode json() {
            return Json.MAPPER.readTree(body);
        }

        /** The body of a success, or a failure in the server's own words. */
        public String text() {
            if (status / 100 != 2) {
                throw refusal();
            }
            return body;
        }

        /** {@link #text} as JSON. */
        public JsonNode require() {
            return Json.MAPPER.readTree(text());
        }

        /** Whether the cluster itself has refused for one of these causes. A proxy's answer with the same status does not count. */
        public boolean isRefusedFor(Refusal.Type... causes) {
            return status / 100 != 2
                    && isJson()
                    && Stream.of(causes)
                            .anyMatch(cause ->
                                    cause.uri().equals(json().path("type").asString("")));
        }

        private boolean isJson() {
            return headers.firstValue("Content-Type").orElse("").contains("json");
        }

        public Failure refusal() {
            boolean problem = isJson();
            String detail = problem ? json().path("detail").asString("refused") : "this is not a hushcount answer";
            if (problem && SELF_EXPLAINING.contains(status)) {
                return new Failure(KEY_POSITION
                        .matcher(detail)
                        .replaceFirst(key -> "Key " + (Integer.parseInt(key.group(1)) + 1) + " of the list: "));
            }
            String hint = status == 401 || status == 403 ? "; check HUSHCOUNT_TOKEN" : "";
            String message = detail + " (HTTP " + status + hint + ")";
            return asksToRetry(status) ? Failure.outage(message, null) : new Failure(message);
        }
    }

    public Api(HttpClient http, List<URI> urls, String token) {
        this(http, new KnownNodes(urls), token);
    }

    Api(HttpClient http, KnownNodes nodes, String token) {
        watch = new PauseWatch(http);
        this.nodes = nodes;
        this.token = token;
    }

    /** For questions to one node, which no other may answer in its place. */
    public static Api ofNode(HttpClient http, URI node, String token) {
        return new Api(http, KnownNodes.only(node), token);
    }

    public static HttpClient httpClient(@Nullable Path authority) throws IOException {
        return (authority == null ? builder() : builder().sslContext(TrustedCertificates.context(authority))).build();
    }

    /** Setting up TLS would be a fifth of a short command's time. A context with no provider can make no connection. */
    static HttpClient plainHttpClient() {
        return builder()
                .sslContext(new SSLContext(null, null, "none") {})
                .sslParameters(new SSLParameters())
                .build();
    }

    private static HttpClient.Builder builder() {
        return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
    }

    public static String withQuery(String path, Map<String, String> query) {
        return query.isEmpty()
                ? path
                : query.entrySet().stream()
                        .map(pair -> encode(pair.getKey()) + "=" + encode(pair.getValue()))
                        .collect(Collectors.joining("&", path + "?", ""));
    }

    public static String encode(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    /** One try, at the first node that takes the connection. */
    public Response get(String path) {
        return whole(exchange(path, request(), true));
    }

    /** One try, at the first node that takes the connection. */
    public Response post(String path, String contentType, byte[] body) {
        return whole(exchange(path, posting(contentType, body), false));
    }

    public Response post(String path, Object json) {
        return post(path, JSON, Json.write(json));
    }

    /** Like {@link #get}, but goes round the nodes for a while as long as they ask to be asked again. */
    public Response read(String path) {
        return whole(patiently(path, request(), READ_PATIENCE));
    }

    /** A {@link #read} whose question is a JSON body. */
    public Response query(String path, Object json) {
        return whole(patiently(path, posting(JSON, Json.write(json)), READ_PATIENCE));
    }

    /** Streams the body of a successful {@link #read}. A broken transfer is a {@link Failure}. */
    public void copy(String path, OutputStream out) throws IOException {
        copy(openBody(path, request()), out);
    }

    /** The same for a {@link #query}. Returns the answer's headers. */
    public HttpHeaders copy(String path, Object json, OutputStream out) throws IOException {
        HttpResponse<InputStream> response = openBody(path, posting(JSON, Json.write(json)));
        copy(response, out);
        return response.headers();
    }

    private static void copy(HttpResponse<InputStream> response, OutputStream out) throws IOException {
        try (InputStream _ = response.body()) {
            byte[] buffer = new byte[COPY_BYTES];
            for (int length = fill(buffer, response); length > 0; length = fill(buffer, response)) {
                out.write(buffer, 0, length);
            }
        }
    }

    /** Streams a successful {@link #read} line by line. */
    public void lines(String path, Consumer<String> reader) {
        HttpResponse<InputStream> response = openBody(path, request());
        try (BufferedReader body = new BufferedReader(new InputStreamReader(bodyOf(response), UTF_8))) {
            for (String line = body.readLine(); line != null; line = body.readLine()) {
                reader.accept(line);
            }
        } catch (IOException e) {
            throw brokeOff(response, e);
        }
    }

    private HttpResponse<InputStream> openBody(String path, HttpRequest.Builder request) {
        HttpResponse<InputStream> response = patiently(path, request, READ_PATIENCE);
        if (response.statusCode() != 200) {
            throw whole(response).refusal();
        }
        return response;
    }

    private static int fill(byte[] buffer, HttpResponse<InputStream> response) {
        try {
            return bodyOf(response).readNBytes(buffer, 0, buffer.length);
        } catch (IOException e) {
            throw brokeOff(response, e);
        }
    }

    private static InputStream bodyOf(HttpResponse<InputStream> response) {
        return new StallGuard(response.body(), ANSWER_TIMEOUT);
    }

    private static Failure brokeOff(HttpResponse<?> response, IOException cause) {
        return Failure.outage("the answer from " + response.uri().getAuthority() + " broke off", cause);
    }

    /** A proxy answers 502 or 504 while its node is away. */
    private static boolean asksToRetry(int status) {
        return status == 408 || status == 429 || status == 502 || status == 503 || status == 504;
    }

    /** Carries out an operator's request, waiting out a failover. */
    public JsonNode admin(AdminRequest request) {
        JsonNode body = Json.MAPPER.valueToTree(request);
        String path = "/v1/admin/" + body.required("action").asString();
        return request.subject().isPresent()
                ? order(path, body).require()
                : whole(patiently(path, posting(JSON, Json.write(body)), ADMIN_PATIENCE))
                        .require();
    }

    /** Posts a change with a {@link Ticket}, so that the tries which are given up on the way change nothing when they arrive. */
    public Response order(String path, Object json) {
        return withTicket(path, posting(JSON, Json.write(json)));
    }

    /** The same for a file. */
    public JsonNode order(String path, Path file, Map<String, String> headers) throws IOException {
        HttpRequest.Builder request = uploading(file);
        headers.forEach(request::header);
        return withTicket(path, request).require();
    }

    private Response withTicket(String path, HttpRequest.Builder request) {
        Deadline deadline = Deadline.after(ADMIN_PATIENCE);
        while (true) {
            Response drawn = whole(patiently(Ticket.PATH, request(), ADMIN_PATIENCE));
            request.setHeader(Ticket.HEADER, drawn.require().required("ticket").asString());
            Response answer = whole(patiently(path, request, ADMIN_PATIENCE));
            if (answer.status() != Ticket.STALE || deadline.passed()) {
                return answer;
            }
            Deadline.sleep(RETRY_PAUSE);
        }
    }

    /** One step of a sign-on, at any node. Each try reaches the provider, so tries are at least the pause apart. */
    public JsonNode signOn(String step, Map<String, String> parameters, Duration pause) {
        HttpRequest.Builder request = request()
                .header("Hushcount-Sign-On", withQuery("", parameters).replaceFirst("^\\?", ""))
                .POST(BodyPublishers.noBody());
        return whole(patiently("/v1/sign-on/" + step, request, READ_PATIENCE, pause))
                .require();
    }

    /** Posts a file, and waits out a failover like {@link #admin}. */
    public JsonNode upload(String path, Path file, Map<String, String> headers) throws IOException {
        return offer(path, file, headers).require();
    }

    /** An {@link #upload} whose refusal is the caller's to judge. */
    public Response offer(String path, Path file, Map<String, String> headers) throws IOException {
        HttpRequest.Builder request = uploading(file);
        headers.forEach(request::header);
        return whole(patiently(path, request, ADMIN_PATIENCE));
    }

    public Set<String> removedNodes() {
        return admin(new AdminRequest.ListRemovedNodes())
                .required("nodes")
                .valueStream()
                .map(JsonNode::asString)
                .collect(Collectors.toSet());
    }

    public Status status() {
        return Json.MAPPER.treeToValue(read("/v1/status").require(), Status.class);
    }

    private static HttpRequest.Builder request() {
        return HttpRequest.newBuilder().timeout(ANSWER_TIMEOUT);
    }

    static HttpRequest.Builder uploading(Path file) throws IOException {
        return request()
                .header("Content-Type", "application/octet-stream")
                .timeout(ANSWER_TIMEOUT.plus(FOR_EACH_MEBIBYTE.multipliedBy(Files.size(file) >> 20)))
                .POST(BodyPublishers.ofFile(file));
    }

    private static HttpRequest.Builder posting(String contentType, byte[] body) {
        return request().header("Content-Type", contentType).POST(BodyPublishers.ofByteArray(body));
    }

    private HttpResponse<InputStream> patiently(String path, HttpRequest.Builder request, Duration patience) {
        return patiently(path, request, patience, RETRY_PAUSE);
    }

    private HttpResponse<InputStream> patiently(
            String path, HttpRequest.Builder request, Duration patience, Duration leastPause) {
        Deadline deadline = Deadline.after(patience);
        while (true) {
            Duration pause = leastPause;
            try {
                HttpResponse<InputStream> response = exchange(path, request, true);
                if (!asksToRetry(response.statusCode()) || deadline.passed()) {
                    return response;
                }
                whole(response);
                pause = Collections.max(List.of(leastPause, pauseAfter(response)));
            } catch (Failure e) {
                // With no node running at all there is no cause, and no failover to wait for.
                if (!e.mayPass() || e.getCause() == null || deadline.passed()) {
                    throw e;
                }
            }
            Deadline.sleep(pause);
        }
    }

    /** A 429 is waited out as it asks. After any other refusal, the next node may answer at once. */
    private static Duration pauseAfter(HttpResponse<?> response) {
        return response.headers()
                .firstValue("Retry-After")
                .filter(seconds -> response.statusCode() == 429 && seconds.matches("[1-9][0-9]?"))
                .map(seconds -> Duration.ofSeconds(Long.parseLong(seconds)))
                .orElse(RETRY_PAUSE);
    }

    private HttpResponse<InputStream> exchange(String path, HttpRequest.Builder request, boolean mayRepeat) {
        request.setHeader("Authorization", "Bearer " + token);
        List<URI> all = nodes.inTurn();
        Deque<URI> untried = new ArrayDeque<>(all);
        SequencedMap<URI, IOException> untrusted = new LinkedHashMap<>();
        for (boolean isFirst = true; !untried.isEmpty(); isFirst = false) {
            URI url = untried.removeFirst();
            HttpRequest.Builder addressed = request.copy()
                    .uri(NodeUrls.at(url, path))
                    .setHeader(OtherNodes.DIALLED, url.getHost() + ":" + url.getPort());
            nodes.runExpectedOf(url).ifPresent(run -> addressed.setHeader(OtherNodes.RUN, run));
            try {
                Optional<HttpResponse<InputStream>> response =
                        watch.send(addressed.build(), mayRepeat ? List.copyOf(untried) : List.of());
                if (response.isPresent()) {
                    nodes.learnFrom(url, response.get());
                    if (asksToRetry(response.get().statusCode())) {
                        nodes.passOver(url);
                    }
                    return response.get();
                }
            } catch (ConnectException | HttpConnectTimeoutException e) {
                // Nothing was sent, so any request may go to the next node.
                if (e instanceof HttpConnectTimeoutException) {
                    nodes.fallBack(url, untried);
                }
                if (isFirst && e instanceof HttpConnectTimeoutException) {
                    // On a busy machine a process's first handshake can time out by itself.
                    untried.addLast(url);
                }
            } catch (IOException e) {
                if (!isAboutCertificate(e)) {
                    nodes.passOver(url);
                    throw Failure.outage("no answer from " + url, e);
                }
                untrusted.put(url, e);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new Failure("interrupted");
            }
            nodes.passOver(url);
        }
        throw noneReached(all, untrusted);
    }

    private static boolean isAboutCertificate(IOException problem) {
        return Stream.<Throwable>iterate(problem, Objects::nonNull, Throwable::getCause)
                .anyMatch(CertificateException.class::isInstance);
    }

    /** It may pass, unless every node is there and none can be trusted. */
    private static Failure noneReached(List<URI> tried, SequencedMap<URI, IOException> untrusted) {
        String absent = tried.stream()
                .filter(url -> !untrusted.containsKey(url))
                .map(URI::toString)
                .collect(Collectors.joining(", "));
        if (untrusted.isEmpty()) {
            return Failure.outage(
                    "cannot connect to " + absent + ". Is the cluster running, and is --url right?", null);
        }
        String distrust = "cannot trust " + untrusted.firstEntry().getKey()
                + ". Give the cluster's ca.pem with --ca, and the host as 'init' was given it. The cause: "
                + Failure.describe(untrusted.firstEntry().getValue()).replaceFirst(".*Exception: ", "");
        return absent.isEmpty()
                ? new Failure(distrust)
                : Failure.outage("cannot connect to " + absent + ", and " + distrust, null);
    }

    private static Response whole(HttpResponse<InputStream> response) {
        try (InputStream body = bodyOf(response)) {
            return new Response(response.statusCode(), response.headers(), new String(body.readAllBytes(), UTF_8));
        } catch (IOException e) {
            throw brokeOff(response, e);
        }
    }
}
