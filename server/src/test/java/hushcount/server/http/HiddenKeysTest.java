package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Under {@code lookups = "listed"}, a key that became listed within a period has no change, and no answer may hide that. */
class HiddenKeysTest extends WithStagedNode {
    private static final String BOTH = "'keys':[{'track':'old','region':'US'},{'track':'new','region':'US'}]";
    private static final String WITH_GONE = "'keys':[{'track':'old','region':'US'},{'track':'gone','region':'US'}]";

    @BeforeEach
    void listANewTrack() throws Exception {
        Parameters usual = Parameters.DEFAULT;
        restart(
                new Parameters(
                        usual.epsilon(), usual.delta(), Lookups.LISTED, usual.caps(), usual.keys(), usual.estimation()),
                true);
        node.counters.play(100, 0, "old", "US");
        node.counters.play(300, 0, "other", "DE");
        node.counters.play(0, 0, "new", "US");
        node.counters.surge(StagedController.LATEST - 20, 50_000, "new", "US");
        node.counters.listFrom(StagedController.LATEST - 20, "new", "US");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1h", "330m"})
    void risersHaveItFirstWithoutAChange(String since) throws Exception {
        JsonNode rows = node.get("/v1/risers?n=2&since=" + since).json().required("rows");

        assertThat(rows.findValuesAsString("track")).containsExactly("new", "other");
        assertThat(rows.at("/0/change").isNull()).isTrue();
        assertThat(rows.at("/1/change").asLong()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"1h", "330m"})
    void soDoRisingGroups(String since) throws Exception {
        JsonNode rows =
                node.get("/v1/risers?group_by=region&since=" + since).json().required("rows");

        assertThat(rows.findValuesAsString("region")).containsExactly("US", "DE");
        assertThat(rows.at("/0/keys").asInt()).isEqualTo(2);
        assertThat(rows.at("/0/change").isNull()).isTrue();
    }

    @Test
    void aSumThatHoldsItHasNoChange() throws Exception {
        JsonNode sum = node.lookUp("{'since':'1h'," + BOTH + "}").json().required("sum");

        assertThat(sum.required("count").asLong()).isGreaterThan(1_000_000);
        assertThat(sum.required("change").isNull()).isTrue();
        assertThat(sum.required("change_estimate_high").isNull()).isTrue();
    }

    @Test
    void norHasOneThatHoldsAKeyWhichWasListedOnlyYesterday() throws Exception {
        listOnlyYesterday();

        JsonNode sum = node.lookUp("{'since':'330m'," + WITH_GONE + "}").json().required("sum");

        assertThat(sum.required("change").isNull()).isTrue();
    }

    @Test
    void norHasItsGroupAMovementFromAPeriodThatCrossedMidnight() throws Exception {
        listOnlyYesterday();

        JsonNode row = node.ask(
                        "/v1/movers", "{'since':'170m','against':'170m','group_by':['region']," + WITH_GONE + "}")
                .json()
                .at("/rows/0");

        assertThat(row.required("movement").isNull()).isTrue();
    }

    private void listOnlyYesterday() {
        node.counters.play(5000, 0, "gone", "US");
        node.counters.listOnlyBefore(StagedController.minute("2026-03-06T00:00:00Z"), "gone", "US");
    }

    @Test
    void aSumOfHiddenKeysAloneIsNoSureZero() throws Exception {
        JsonNode sum =
                node.lookUp("{'keys':[{'track':'none','region':'US'}]}").json().required("sum");

        assertThat(sum.required("keys").asInt()).isZero();
        assertThat(sum.required("high").isNull()).isTrue();
    }

    @Test
    void itsGroupIsNotSaidToHaveStayedLevel() throws Exception {
        JsonNode row = node.ask("/v1/movers", "{'since':'1h','group_by':['region']," + BOTH + "}")
                .json()
                .at("/rows/0");

        assertThat(row.required("moved").isNull()).isTrue();
    }
}
