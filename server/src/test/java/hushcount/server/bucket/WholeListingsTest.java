package hushcount.server.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import hushcount.server.settings.StoreAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever is wrong with whichever page, a listing of objects or versions has every name, or fails. */
class WholeListingsTest {
    /** Far more than any of these listings has. The store then refuses, so that a client which goes in circles ends. */
    private static final int MOST_PAGES = 30;

    enum Flaw {
        NO_TOKEN,
        EMPTY_TOKEN,
        SAME_TOKEN,
        NO_WORD_OF_MORE,
        NO_LISTING
    }

    private record Store(List<String> names, int page, int flawedPage, Flaw flaw) {
        String pageFrom(int first, boolean versions) {
            int end = Math.min(names.size(), first + page);
            String entries = element("MaxKeys", page)
                    + names.subList(first, end).stream()
                            .map(name -> element(
                                    versions ? "Version" : "Contents", element("Key", name) + element("Size", 1)))
                            .collect(Collectors.joining());
            String token = versions ? "NextKeyMarker" : "NextContinuationToken";
            String cut = entries + element("IsTruncated", true);
            if (end == names.size()) {
                return entries + element("IsTruncated", false);
            }
            return first != flawedPage * page
                    ? cut + element(token, end)
                    : switch (flaw) {
                        case NO_TOKEN -> cut;
                        case EMPTY_TOKEN -> cut + element(token, "");
                        case SAME_TOKEN -> cut + element(token, first);
                        case NO_WORD_OF_MORE -> entries;
                        case NO_LISTING -> element("p", "Please sign in.");
                    };
        }
    }

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final AtomicInteger pages = new AtomicInteger();
    private final Bucket bucket;
    private volatile Store store = new Store(List.of(), 1, 0, Flaw.NO_TOKEN);

    WholeListingsTest() throws IOException {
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
    @EnumSource(Flaw.class)
    void aListingIsWholeOrAnError(Flaw flaw) throws IOException {
        Random random = new Random(flaw.name().hashCode());
        for (int round = 0; round < 10; round++) {
            List<String> names = IntStream.range(0, random.nextInt(10))
                    .mapToObj(n -> "n" + n)
                    .toList();
            store = new Store(names, 1 + random.nextInt(4), random.nextInt(3), flaw);
            pages.set(0);
            if ((store.flawedPage() + 1) * store.page() < names.size()) {
                assertThatIOException().isThrownBy(() -> bucket.list("")).withMessageContaining("breaks off");
                assertThatIOException()
                        .isThrownBy(() -> bucket.listEverKept("", "z"))
                        .withMessageContaining("breaks off");
            } else {
                assertThat(bucket.list("")).containsOnlyKeys(names);
                assertThat(bucket.listEverKept("", "z")).containsExactlyElementsOf(names);
            }
        }
    }

    private void answer(HttpExchange exchange) throws IOException {
        String query = exchange.getRequestURI().getQuery();
        int first = Pattern.compile("(?:continuation-token|key-marker)=(\\d+)")
                .matcher(query)
                .results()
                .mapToInt(found -> Integer.parseInt(found.group(1)))
                .sum();
        byte[] listing = element("ListBucketResult", store.pageFrom(first, query.contains("versions")))
                .getBytes(UTF_8);
        try (exchange) {
            exchange.sendResponseHeaders(pages.incrementAndGet() > MOST_PAGES ? 403 : 200, listing.length);
            exchange.getResponseBody().write(listing);
        }
    }

    private static String element(String name, Object content) {
        return "<" + name + ">" + content + "</" + name + ">";
    }
}
