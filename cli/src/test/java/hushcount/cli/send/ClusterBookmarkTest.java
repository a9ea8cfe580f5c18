package hushcount.cli.send;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import hushcount.cli.api.Api;
import hushcount.fixtures.Loopback;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class ClusterBookmarkTest {
    @Test
    void aProxyThatHasNoRouteDoesNotMakeAGroupPassForNew() throws IOException {
        HttpServer proxy = Loopback.bind(address -> HttpServer.create(address, 0));
        proxy.start();
        URI url = URI.create("http://127.0.0.1:" + proxy.getAddress().getPort());
        Api api = new Api(Api.httpClient(null), List.of(url), "token");
        try (var bookmark =
                new ClusterBookmark(api, "group", new TopicIdentity("plays", "kafka", _ -> Uuid.ONE_UUID))) {
            assertThatThrownBy(bookmark::read).hasMessageContaining("HTTP 404");
        } finally {
            proxy.stop(0);
        }
    }
}
