package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What proxies and query engines need of an answer besides its body. */
class ProxiesTest extends WithStagedNode {
    @Test
    void nginxIsToldNotToHoldTheStreamBack() throws Exception {
        assertThat(node.get("/v1/releases/stream?from=latest&to=latest").header("X-Accel-Buffering"))
                .isEqualTo("no");
    }

    @Test
    void headIsAnsweredLikeGet() throws Exception {
        for (String path :
                List.of("/v1/top", "/v1/releases/latest/counts?format=parquet", "/v1/releases/stream", "/v1/top")) {
            assertThat(node.client
                            .send(node.request("analyst", path).HEAD().build(), BodyHandlers.discarding())
                            .statusCode())
                    .as("the status of HEAD %s", path)
                    .isEqualTo(200);
        }
    }
}
