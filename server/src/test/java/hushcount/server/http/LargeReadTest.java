package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Parameters;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class LargeReadTest extends WithStagedNode {
    private static final int KEYS = 6000;

    /** Each key is in a region of its own, so each needs tallies and an estimator on both days. */
    @Test
    void aReadInPiecesGivesTheRowsOfSingleLookUps() throws Exception {
        restart(Parameters.DEFAULT, true);
        String padding = "x".repeat(1000);
        IntStream.range(0, KEYS).forEach(key -> node.counters.play(key, 0, "t", padding + key));
        String keys = IntStream.range(0, KEYS)
                .mapToObj(key -> "{'track':'t','region':'" + padding + key + "'}")
                .collect(Collectors.joining(","));

        JsonNode rows =
                node.lookUp("{'since':'330m','keys':[" + keys + "]}").json().required("rows");

        assertThat(node.counters.mostBytesAsked.get()).isLessThan(2 << 20);
        assertThat(rows).hasSize(KEYS);
        for (int key : List.of(0, 1, KEYS / 2, KEYS - 1)) {
            assertThat(rows.get(key))
                    .isEqualTo(node.get("/v1/counts?since=330m&track=t&region=" + padding + key)
                            .json());
        }
    }
}
