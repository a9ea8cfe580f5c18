package hushcount.cli.api;

import hushcount.client.HushcountClient;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The options by which a command finds its cluster. */
public final class Connection {
    public static final String UNDERSCORE_IN_HOST =
            "a host's name cannot have an underscore, in Java's HTTP client or in a certificate. Use its address, or an alias without one";

    private static final URI DEFAULT_URL = URI.create("http://127.0.0.1:7700");
    private static final int LAST = 900;

    @Option(
            names = "--url",
            scope = ScopeType.INHERIT,
            order = LAST,
            paramLabel = "URL",
            split = ",",
            hideParamSyntax = true,
            description = "Any node, or several apart by commas (default: $HUSHCOUNT_URL, else http://127.0.0.1:7700)."
                    + " The token comes from $HUSHCOUNT_TOKEN.")
    @Nullable
    List<String> urls;

    @Option(
            names = "--ca",
            scope = ScopeType.INHERIT,
            order = LAST + 1,
            paramLabel = "FILE",
            description = "The cluster's ca.pem, for HTTPS (default: $HUSHCOUNT_CA).")
    @Nullable
    Path ca;

    @Option(
            names = "--dir",
            scope = ScopeType.INHERIT,
            order = LAST + 2,
            paramLabel = "DIR",
            description = "The folder that 'up' or 'init' wrote. It supplies the URL, the CA and, unless"
                    + " $HUSHCOUNT_TOKEN is set, the token.")
    @Nullable
    Path dir;

    private @Nullable HttpClient http;
    private @Nullable KnownNodes known;

    public Api api(Role role) throws IOException {
        return apiWith(token(role));
    }

    public Api apiWith(String token) throws IOException {
        return apiWithEach(() -> token);
    }

    /** Each try of a request asks for its token anew. All that this gives share what they learn of the cluster's nodes. */
    public synchronized Api apiWithEach(Supplier<String> token) throws IOException {
        if (http == null || known == null) {
            List<URI> nodes = urls();
            known = new KnownNodes(nodes);
            boolean plain = nodes.stream().allMatch(url -> url.getScheme().equals("http"));
            http = plain ? Api.plainHttpClient() : Api.httpClient(ca());
        }
        return new Api(http, known, token);
    }

    /** A JVM that exits first waits 300 ms for any thread in native code, as the HTTP client's is. */
    public void close() {
        if (http != null) {
            http.shutdownNow();
        }
    }

    public HushcountClient.Builder client() {
        return HushcountClient.builder().urls(urls()).token(token(Role.INGEST)).trust(ca());
    }

    public List<URI> urls() {
        if (urls == null && dir != null) {
            return Access.read(dir).urls();
        }
        if (urls != null) {
            return urls.stream().map(text -> url(text, Failure::misuse)).toList();
        }
        return environment("HUSHCOUNT_URL")
                .map(list -> Stream.of(list.split(","))
                        .map(text -> url(text, Failure::new))
                        .toList())
                .orElse(List.of(DEFAULT_URL));
    }

    public String token(Role role) {
        String token = environment("HUSHCOUNT_TOKEN")
                .or(() -> Optional.ofNullable(dir)
                        .map(found -> Access.read(found).tokens().of(role)))
                .orElseThrow(() -> new Failure("set HUSHCOUNT_TOKEN to an "
                        + role.name().toLowerCase(Locale.ROOT) + " token, or give the cluster's folder with --dir"));
        if (!token.matches("\\p{Graph}+")) {
            throw new Failure("HUSHCOUNT_TOKEN holds characters that no token has");
        }
        return token;
    }

    public @Nullable Path ca() {
        if (ca != null) {
            return ca;
        }
        return dir != null
                ? Access.caFile(dir)
                : environment("HUSHCOUNT_CA").map(Path::of).orElse(null);
    }

    public @Nullable Path dir() {
        return dir;
    }

    private static Optional<String> environment(String name) {
        return Optional.ofNullable(System.getenv(name)).map(String::strip).filter(value -> !value.isEmpty());
    }

    static URI url(String text, Function<String, Failure> refusal) {
        try {
            URI url = new URI(text.strip());
            if (url.getHost() != null && ("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
                if (!KnownNodes.keepsTokenSecret(url)) {
                    throw refusal.apply(url + " would carry the token in clear text. Beyond loopback, use https://");
                }
                return url;
            }
        } catch (URISyntaxException e) {
            // Reported below.
        }
        if (text.matches("\\s*https?://[^/]*_.*")) {
            throw refusal.apply("'" + text + "': " + UNDERSCORE_IN_HOST);
        }
        throw refusal.apply("'" + text + "' is not a node's URL, such as " + DEFAULT_URL);
    }
}
