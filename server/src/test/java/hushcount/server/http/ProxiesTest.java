package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What proxies and query engines need of an answer besides its body. */
class ProxiesTest extends WithStagedNode {
    @Test
    void nginxIsToldNotToHoldTheStreamBack() throws Exception {
        assertThat(node.get("/v1/releases/stream?from=latest&to=latest").header("X-Accel-Buffering"))
                .isEqualTo("no");
    }

    @ParameterizedTest
    @CsvSource({
        "analyst, /v1/top?format=parquet, 200",
        "analyst, /v1/releases/latest/counts?format=csv, 200",
        "analyst, /v1/releases/stream, 200",
        "analyst, /v1/top?n=none, 400",
        "stranger, /v1/top, 401",
        "ingest, /v1/events, 405",
    })
    void headGivesTheStatusOfGetAndLeavesTheConnectionUsable(String token, String path, int status) throws Exception {
        HttpResponse<String> answer = node.client.send(node.request(token, path).HEAD().build(), BodyHandlers.ofString());

        assertThat(answer.statusCode()).isEqualTo(status);
        assertThat(answer.body()).isEmpty();
        assertThat(node.get("/v1/top").status()).isEqualTo(200);
    }
}
