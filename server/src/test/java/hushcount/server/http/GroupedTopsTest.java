package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import org.junit.jupiter.api.Test;

class GroupedTopsTest extends WithStagedNode {
    @Test
    @KnownBug(ids = "A237", shownBy = "the tracks in her ranked sum")
    void anArtistsRankedSumHasHerUnlistedTracksToo() throws Exception {
        node.post("operator", "/v1/catalogue", "text/csv", "track,artist\nhit,Ada\nb-side,Ada\n");
        node.counters.listFrom(Integer.MAX_VALUE, "b-side", "US");

        assertThat(node.get("/v1/top?region=US&group_by=artist")
                        .json()
                        .requiredAt("/rows/0/keys")
                        .asInt())
                .as("the tracks in her ranked sum")
                .isEqualTo(2);
    }
}
