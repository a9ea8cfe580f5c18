package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import java.net.http.HttpResponse.BodyHandlers;
import org.junit.jupiter.api.Test;

/** What proxies and query engines need of an answer besides its body. */
class ProxiesTest extends WithStagedNode {
    @Test
    void nginxIsToldNotToHoldTheStreamBack() throws Exception {
        assertThat(node.get("/v1/releases/stream?from=latest&to=latest").header("X-Accel-Buffering"))
                .isEqualTo("no");
    }

    @Test
    @KnownBug(ids = "G17", shownBy = "the status of HEAD")
    void headIsAnsweredLikeGet() throws Exception {
        assertThat(node.client
                        .send(node.request("analyst", "/v1/top").HEAD().build(), BodyHandlers.discarding())
                        .statusCode())
                .as("the status of HEAD")
                .isEqualTo(200);
    }
}
