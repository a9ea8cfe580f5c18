package hushcount.server.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import hushcount.server.settings.StoreAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A bucket with versioning, as Amazon's and Google's manuals describe theirs. Its listings have two entries on a page. */
class StoreDialectsTest {
    private static final int PAGE = 2;

    enum Dialect {
        AMAZON("VersionId", "versionId", "KeyMarker", "key-marker", "version-id-marker"),
        GOOGLE("Generation", "generation", "Marker", "marker", "generation-marker");

        final String idElement;
        final String idParameter;
        final String keyMarkerElement;
        final String keyMarker;
        final String idMarker;

        Dialect(String idElement, String idParameter, String keyMarkerElement, String keyMarker, String idMarker) {
            this.idElement = idElement;
            this.idParameter = idParameter;
            this.keyMarkerElement = keyMarkerElement;
            this.keyMarker = keyMarker;
            this.idMarker = idMarker;
        }
    }

    private record Kept(String key, int id, boolean isMarker) {}

    private final NavigableSet<Kept> kept = new ConcurrentSkipListSet<>(
            Comparator.comparing(Kept::key).thenComparing(Kept::id, Comparator.reverseOrder()));
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final Bucket bucket;
    private volatile Dialect dialect = Dialect.AMAZON;
    private final AtomicInteger versionsThatMayGo = new AtomicInteger(Integer.MAX_VALUE);

    StoreDialectsTest() throws IOException {
        server.createContext("/", this::answer);
        server.start();
        bucket = new S3Bucket(
                StoreAddress.parse("s3://counts?endpoint=http://127.0.0.1:"
                        + server.getAddress().getPort()),
                new StoreCredentials(Map.of("AWS_ACCESS_KEY_ID", "a", "AWS_SECRET_ACCESS_KEY", "b")::get, null));
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @ParameterizedTest
    @EnumSource(Dialect.class)
    void nothingStaysOfAnErasedFolder(Dialect spoken) throws IOException {
        dialect = spoken;
        keep("day/a", false, false, spoken == Dialect.AMAZON);
        keep("day/b", false, false);
        keep("other", false);
        bucket.deleteAllVersions("day/");
        assertThat(kept).map(Kept::key).containsExactly("other");
    }

    @Test
    void deletingWhatIsGoneSucceedsOnGoogleToo() {
        dialect = Dialect.GOOGLE;
        assertThatCode(() -> bucket.delete("gone")).doesNotThrowAnyException();
    }

    @Test
    void aDeletionLeavesNoMarker() throws IOException {
        keep("mark", false, false);
        keep("mark2", false);
        bucket.delete("mark");
        assertThat(kept).map(Kept::key).containsExactly("mark2");
    }

    @Test
    void anObjectStaysDeletedIfOnlySomeOfItsVersionsMayGo() throws IOException {
        keep("mark", false, false);
        versionsThatMayGo.set(1);
        bucket.delete("mark");
        assertThat(bucket.list("")).isEmpty();
    }

    @Test
    void oldMarkersGoAFewAtATime() throws IOException {
        keep("a/back", true, false);
        keep("a/wanted", false, true);
        List.of("a/x", "a/y", "a/z").forEach(key -> keep(key, false, true));
        assertThat(bucket.eraseDeleted("a/", name -> !name.equals("a/wanted"), 2))
                .isEqualTo(2);
        assertThat(bucket.eraseDeleted("a/", name -> !name.equals("a/wanted"), 2))
                .isEqualTo(1);
        assertThat(kept).map(Kept::key).containsExactly("a/back", "a/back", "a/wanted", "a/wanted");
    }

    @Test
    void anObjectThatStandsForAFolderIsNotListed() throws IOException {
        keep("days/", false);
        keep("days/one", false);
        assertThat(bucket.list("days/")).containsOnlyKeys("days/one");
    }

    /** The oldest first. */
    private void keep(String key, boolean... areMarkers) {
        for (boolean isMarker : areMarkers) {
            kept.add(new Kept(key, kept.stream().mapToInt(Kept::id).max().orElse(0) + 1, isMarker));
        }
    }

    private void answer(HttpExchange exchange) throws IOException {
        Map<String, String> query = Pattern.compile("([^&=]+)=?([^&]*)")
                .matcher(Objects.requireNonNullElse(exchange.getRequestURI().getQuery(), ""))
                .results()
                .collect(Collectors.toMap(part -> part.group(1), part -> part.group(2)));
        try (exchange) {
            if (exchange.getRequestMethod().equals("DELETE")) {
                exchange.sendResponseHeaders(delete(exchange, query), -1);
            } else {
                String entries = query.containsKey("versions")
                        ? versions(query)
                        : element("IsTruncated", false) + objects(query);
                byte[] listing = ("<ListBucketResult>" + entries + "</ListBucketResult>").getBytes(UTF_8);
                exchange.sendResponseHeaders(200, listing.length);
                exchange.getResponseBody().write(listing);
            }
        }
    }

    private int delete(HttpExchange exchange, Map<String, String> query) {
        String key = exchange.getRequestURI().getPath().substring("/counts/".length());
        String id = query.get(dialect.idParameter);
        if (id != null) {
            return versionsThatMayGo.getAndDecrement() > 0 && kept.remove(new Kept(key, Integer.parseInt(id), false))
                    ? 204
                    : 403;
        }
        if (dialect == Dialect.GOOGLE) {
            return 404;
        }
        keep(key, true);
        exchange.getResponseHeaders().add("x-amz-delete-marker", "true");
        return 204;
    }

    private String objects(Map<String, String> query) {
        return kept.stream()
                .filter(entry -> entry.key().startsWith(query.getOrDefault("prefix", "")))
                .filter(entry -> isLatest(entry) && !entry.isMarker())
                .map(entry -> "<Contents>" + element("Key", entry.key()) + element("Size", 0) + "</Contents>")
                .collect(Collectors.joining());
    }

    private String versions(Map<String, String> query) {
        Kept after = new Kept(
                query.getOrDefault(dialect.keyMarker, ""),
                Integer.parseInt(query.getOrDefault(dialect.idMarker, "0")),
                false);
        List<Kept> rest = kept.tailSet(after, false).stream()
                .filter(entry -> entry.key().startsWith(query.getOrDefault("prefix", "")))
                .toList();
        StringBuilder xml = new StringBuilder(element("IsTruncated", rest.size() > PAGE));
        if (rest.size() > PAGE) {
            xml.append(element(
                            "Next" + dialect.keyMarkerElement,
                            rest.get(PAGE - 1).key()))
                    .append(element(
                            "Next" + dialect.idElement + "Marker",
                            rest.get(PAGE - 1).id()));
        }
        rest.stream()
                .limit(PAGE)
                .forEach(entry -> xml.append(element(
                        entry.isMarker() ? "DeleteMarker" : "Version",
                        element("Key", entry.key())
                                + element(dialect.idElement, entry.id())
                                + element("IsLatest", isLatest(entry)))));
        return xml.toString();
    }

    private boolean isLatest(Kept entry) {
        return kept.stream().noneMatch(other -> other.key().equals(entry.key()) && other.id() > entry.id());
    }

    private static String element(String name, Object content) {
        return "<" + name + ">" + content + "</" + name + ">";
    }
}
