package hushcount.client;

import hushcount.env.Environment;
import hushcount.rpc.RpcException;
import hushcount.rpc.RpcException.Kind;
import hushcount.wire.Greeting;
import hushcount.wire.NodeUrls;
import hushcount.wire.RouteTable;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Fetches the route from a node's HTTP address, and puts what went wrong in plain words. */
final class HttpRoutes {
    private static final int MAX_ROUTE_BYTES = 16 << 20;

    /** @param run see {@link Greeting} */
    record Served(RouteTable route, @Nullable String run) {}

    private final HttpClient http;
    private final String token;

    HttpRoutes(@Nullable SSLContext tls, String token) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
        http = (tls == null ? builder : builder.sslContext(tls)).build();
        this.token = token;
    }

    /** Refuses a URL that is not HTTP, or that would carry the token over a network in the clear. */
    static void check(URI url) throws IOException {
        if (url.getHost() == null || !(isSecure(url) || "http".equalsIgnoreCase(url.getScheme()))) {
            throw new IOException(url + " is not a URL like https://host:7700");
        }
        if (!isSecure(url) && !InetAddress.getByName(url.getHost()).isLoopbackAddress()) {
            throw new IOException(url + " would send the token unencrypted; use https");
        }
    }

    static boolean isSecure(URI url) {
        return "https".equalsIgnoreCase(url.getScheme());
    }

    /** Fails with an {@link RpcException}. */
    CompletableFuture<Served> fetch(URI url, Duration timeout) {
        HttpRequest request = HttpRequest.newBuilder(NodeUrls.at(url, RouteTable.HTTP_PATH))
                .header("Authorization", "Bearer " + token)
                .header("Accept", RouteTable.WITH_RESCUE + ", " + RouteTable.WITH_CELLS + ", */*")
                .header(Greeting.DIALLED_HEADER, url.getHost() + ":" + url.getPort())
                .build();
        var response = http.sendAsync(request, BodyHandlers.ofInputStream());
        return response.thenApplyAsync(HttpRoutes::decode, Environment.SYSTEM::spawn)
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(failure -> {
                    response.cancel(true);
                    var unused = response.thenAccept(HttpRoutes::discard);
                    Kind kind = RpcException.is(Kind.UNAUTHORIZED, failure) ? Kind.UNAUTHORIZED : Kind.UNREACHABLE;
                    throw new RpcException(kind, url + ": " + explain(RpcException.unwrap(failure)));
                });
    }

    private static Served decode(HttpResponse<InputStream> response) {
        return switch (response.statusCode()) {
            case 200 ->
                new Served(
                        RouteTable.decode(read(response)),
                        response.headers().firstValue(Greeting.RUN_HEADER).orElse(null));
            case 401 -> throw new RpcException(Kind.UNAUTHORIZED, "the token is not valid");
            case 403 -> throw new RpcException(Kind.UNAUTHORIZED, "the token does not have the ingest role");
            case 503 -> throw new RpcException(Kind.REMOTE, "the node is not ready");
            default -> throw new RpcException(Kind.REMOTE, "HTTP status " + response.statusCode());
        };
    }

    /** What is longer than any route is cut short, and then fails its checksum. */
    private static byte[] read(HttpResponse<InputStream> response) {
        try (InputStream body = response.body()) {
            return body.readNBytes(MAX_ROUTE_BYTES);
        } catch (IOException e) {
            throw new RpcException(Kind.UNREACHABLE, RpcException.describe(e));
        }
    }

    private static void discard(HttpResponse<InputStream> response) {
        try {
            response.body().close();
        } catch (IOException alreadyBroken) {
            // There is nothing left to release.
        }
    }

    private static String explain(Throwable failure) {
        if (failure instanceof ConnectException) {
            return "cannot connect";
        }
        if (failure instanceof TimeoutException) {
            return "no answer in time";
        }
        return failure instanceof SSLHandshakeException
                ? "TLS failed; is the cluster's ca.pem trusted? " + failure.getMessage()
                : RpcException.describe(failure);
    }
}
