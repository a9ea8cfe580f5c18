package hushcount.cli.send;

import com.sun.net.httpserver.Authenticator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpPrincipal;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Lets in the tokens that may read the cluster's own metrics. While the cluster is away, its last word holds. */
final class MonitorTokens extends Authenticator {
    private static final Duration TRUSTED_FOR = Duration.ofMinutes(1);
    private static final String SCHEME = "Bearer ";
    private static final int OK = 200;
    private static final int NO_TOKEN = 401;
    private static final int OTHER_ROLE = 403;
    private static final int UNAVAILABLE = 503;

    private final Connection cluster;
    private final Map<String, Deadline> accepted = new ConcurrentHashMap<>();

    MonitorTokens(Connection cluster) {
        this.cluster = cluster;
    }

    @Override
    public Result authenticate(HttpExchange exchange) {
        String header = Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
        int status = header.matches("(?i)" + SCHEME + "\\p{Graph}+")
                ? statusOf(header.substring(SCHEME.length()))
                : NO_TOKEN;
        return status == OK
                ? new Success(new HttpPrincipal("monitor", "hushcount"))
                : new Authenticator.Failure(status);
    }

    private int statusOf(String token) {
        Deadline trusted = accepted.get(token);
        if (trusted != null && !trusted.passed()) {
            return OK;
        }
        int status = ask(token);
        if (status == NO_TOKEN || status == OTHER_ROLE) {
            accepted.remove(token);
            return status;
        }
        if (status != OK && trusted == null) {
            return UNAVAILABLE;
        }
        accepted.put(token, Deadline.after(TRUSTED_FOR));
        return OK;
    }

    private int ask(String token) {
        try {
            return cluster.apiWith(token).get("/metrics").status();
        } catch (IOException | hushcount.cli.api.Failure away) {
            return UNAVAILABLE;
        }
    }
}
