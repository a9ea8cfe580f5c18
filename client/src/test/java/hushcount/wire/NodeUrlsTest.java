package hushcount.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeUrlsTest {
    @ParameterizedTest
    @CsvSource({
        "https://a.example:7700, https://a.example:7700",
        "https://a.example/counts/, https://a.example/counts",
        "https://a.example/play%20counts, https://a.example/play%20counts",
        "https://a.example.:7700/, https://a.example:7700",
        "https://a.example., https://a.example",
        "http://[::1]:7700/#token=t, http://[::1]:7700",
    })
    void aRequestGoesBelowTheUrlsOwnPathAndToAHostWithoutAFinalDot(String node, String base) {
        assertThat(NodeUrls.at(URI.create(node), "/v1/top?n=1")).hasToString(base + "/v1/top?n=1");
    }
}
