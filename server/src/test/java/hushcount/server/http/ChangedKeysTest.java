package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.DayPlan;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Reads that reach across a midnight at which the settings changed. */
class ChangedKeysTest extends WithStagedNode {
    private static final List<String> KEY = List.of("track", "region");
    private static final String ADA = "artist=Ada&region=US";
    private static final String LOW_TIDE = "{'album':'Low Tide','region':'US'}";
    private static final int YESTERDAY = 0;
    private static final int TODAY = 1;

    @Test
    void aNewRollupEndsNoChangeOfTheMainKey() throws Exception {
        plan(YESTERDAY, StagedNode.parameters(KEY, List.of()));

        JsonNode row = node.get("/v1/counts?since=330m&" + HIT).json();
        assertThat(row.required("change").asDouble()).isBetween(320_000.0, 340_000.0);
        assertThat(node.get("/v1/risers?since=330m").json().at("/rows/0/change"))
                .isEqualTo(row.get("change"));
        assertThat(node.get("/v1/series?from=2026-03-05&per=1w&" + HIT).status())
                .isEqualTo(200);
        assertThat(node.ask("/v1/movers", "{'since':'3h','keys':[{'track':'hit','region':'US'}]}")
                        .status())
                .isEqualTo(200);
        assertThat(node.get("/v1/counts?since=330m&track=hit").refusal())
                .startsWith("400")
                .contains("2026-03-05");
    }

    @Test
    void aRollupIsFollowedToItsPlaceOnEachDay() throws Exception {
        plan(
                YESTERDAY,
                StagedNode.parameters(
                        KEY, List.of(new KeySpec(List.of("region"), 0.2), new KeySpec(List.of("track"), 0.2))));
        node.counters.play(4000, 2, "hit");

        JsonNode row = node.get("/v1/counts?since=330m&track=hit").json();
        assertThat(row.required("change").asDouble()).isBetween(557_500.0, 577_500.0);
        assertThat(node.get("/v1/risers?since=330m&key=track").json().at("/rows/0/change"))
                .isEqualTo(row.get("change"));
    }

    @Test
    void countsAreOfListenersOnlyIfTheyAreOnEveryDayThatIsRead() throws Exception {
        Parameters usual = Parameters.DEFAULT;
        Parameters ofListeners =
                Parameters.of(usual.epsilon(), usual.delta(), usual.lookups(), new Caps(120, 1, 0), KEY, List.of());
        plan(YESTERDAY, ofListeners);
        plan(TODAY, StagedNode.parameters(KEY, List.of()));
        assertThat(counted("/v1/series?day=2026-03-05&" + HIT)).isEqualTo("listeners");
        assertThat(counted("/v1/series?from=2026-03-05&" + HIT)).isEqualTo("events");

        plan(YESTERDAY, StagedNode.parameters(KEY, List.of()));
        plan(TODAY, ofListeners);
        assertThat(counted("/v1/risers?since=1h")).isEqualTo("listeners");
        assertThat(counted("/v1/risers?since=330m")).isEqualTo("events");
    }

    @Test
    void aSeriesFromADayWithoutEstimatesHasThoseOfLaterDays() throws Exception {
        plan(YESTERDAY, StagedNode.parameters(KEY, List.of()));
        plan(TODAY, Parameters.DEFAULT);

        JsonNode rows = node.get("/v1/series?from=2026-03-05T23:00:00Z&step=6h&" + HIT)
                .json()
                .required("rows");
        assertThat(rows.at("/0/estimate").isNull()).isTrue();
        assertThat(rows.get(1)).isEqualTo(node.get("/v1/counts?" + HIT).json());
    }

    @Test
    void anArtistRollupLeavesEarlierDaysToTheCatalogue() throws Exception {
        node.post("operator", "/v1/catalogue", "text/csv", "track,artist\nhit,Ada\n");
        plan(TODAY, StagedNode.parameters(KEY, List.of(new KeySpec(List.of("artist"), 0.2))));

        String minute = "minute=2026-03-05T23:30:00Z&";
        assertThat(node.get("/v1/counts?" + minute + "artist=Ada&region=US")
                        .json()
                        .required("count"))
                .isEqualTo(node.get("/v1/counts?" + minute + HIT).json().required("count"));
        assertThat(node.get("/v1/series?day=2026-03-05&artist=Ada&region=US").status())
                .isEqualTo(200);
    }

    @Test
    void anArtistHasOneCountForAMinuteWhereverASeriesBegins() throws Exception {
        plan(TODAY, StagedNode.parameters(KEY, List.of(new KeySpec(List.of("artist", "region"), 0.2))));
        node.post("operator", "/v1/catalogue", "text/csv", "track,artist\nhit,Ada\n");

        JsonNode rows = node.get("/v1/series?from=2026-03-05T23:00:00Z&step=6h&" + ADA)
                .json()
                .required("rows");
        assertThat(rows.at("/0/count"))
                .isEqualTo(node.get("/v1/counts?minute=2026-03-05T23:00:00Z&" + HIT)
                        .json()
                        .required("count"));
        assertThat(rows.at("/1/count"))
                .isEqualTo(node.get("/v1/counts?" + ADA).json().required("count"));
        assertThat(node.get("/v1/counts?since=330m&" + ADA).json().required("change"))
                .isEqualTo(node.get("/v1/counts?since=330m&" + HIT).json().required("change"));
        assertThat(node.get("/v1/series?from=2026-03-05&per=1w&" + ADA).status())
                .isEqualTo(200);
        assertThat(groupsOf("{'track':'hit','region':'US'}")).containsExactly("Ada");
    }

    @Test
    void andWhateverPeriodIsAskedFor() throws Exception {
        beginArtistRollupToday("hit,Ada,Low Tide");
        JsonNode count = node.get("/v1/counts?" + ADA).json().required("count");
        JsonNode ofTrack = node.get("/v1/counts?since=330m&" + HIT).json();

        JsonNode row = node.get("/v1/counts?since=330m&" + ADA).json();
        assertThat(row.required("count"))
                .as("the count beside a change across the rollup's first midnight")
                .isEqualTo(count)
                .isNotEqualTo(ofTrack.required("count"));
        assertThat(row.required("change")).isEqualTo(ofTrack.required("change"));
        assertThat(node.get("/v1/series?from=2026-03-05&per=1w&" + ADA).json().at("/rows/0/count"))
                .isEqualTo(count);
        for (String groups : List.of("", "'group_by':['artist'],")) {
            JsonNode answer = node.ask("/v1/counts", "{'since':'330m'," + groups + "'keys':[" + key("Ada") + "]}")
                    .json();
            for (JsonNode figures : List.of(answer.required("sum"), answer.at("/rows/0"))) {
                assertThat(figures.required("count")).isEqualTo(count);
                assertThat(figures.required("change")).isEqualTo(ofTrack.required("change"));
            }
        }
    }

    @Test
    void aChangeFromBeforeTheRollupHasADuetOnceAndNoArtistWhomTheCatalogueLacks() throws Exception {
        beginArtistRollupToday("hit,Ada,Low Tide\nhit,Bo,Low Tide");
        String question = "{'since':'330m','keys':[" + key("Ada") + ",%s]}";

        assertThat(node.ask("/v1/counts", question.formatted(key("Bo"))).json().at("/sum/change"))
                .isEqualTo(node.get("/v1/counts?since=330m&" + HIT).json().required("change"));
        JsonNode answer = node.ask("/v1/counts", question.formatted(key("Cy"))).json();
        assertThat(answer.at("/rows/1/count").isNumber()).isTrue();
        assertThat(answer.at("/rows/1/change").isNull()).isTrue();
        assertThat(answer.at("/sum/change").isNull()).isTrue();
    }

    @Test
    void anArtistsAlbumsAreSumsOfTracksBesideTheRollup() throws Exception {
        beginArtistRollupToday("hit,Ada,Low Tide");

        JsonNode row = node.ask("/v1/counts", "{'group_by':['album'],'keys':[" + key("Ada") + "]}")
                .json()
                .at("/rows/0");
        assertThat(row.required("album").asString()).isEqualTo("Low Tide");
        assertThat(row.required("count"))
                .isEqualTo(node.get("/v1/counts?" + HIT).json().required("count"));
    }

    @Test
    void aRollupsRisersReachBackBeforeItBegan() throws Exception {
        beginArtistRollupToday("hit,Ada,Low Tide");
        String risers = "/v1/risers?key=artist,region&since=330m&region=US";
        JsonNode lookedUp = node.get("/v1/counts?since=330m&" + ADA).json();

        for (String path : List.of(risers, risers + "&group_by=artist")) {
            JsonNode first = node.get(path).json().at("/rows/0");
            for (String column : List.of("artist", "count", "change")) {
                assertThat(first.required(column)).isEqualTo(lookedUp.required(column));
            }
        }
        assertThat(node.get(risers + "&artist=Bo").json().required("rows")).isEmpty();
        assertThat(node.get(risers + "&group_by=region").refusal()).matches("400 .*must name artist.*");
    }

    @Test
    void anArtistsAlbumCanBeGroupedByAlbumBesideTheRollup() throws Exception {
        beginArtistRollupToday("hit,Ada,Low Tide\nother,Ada,Live");
        String key = "{'artist':'Ada','album':'Low Tide','region':'US'}";

        for (String groups : List.of("'album'", "'artist','album'")) {
            var answer = node.ask("/v1/counts", "{'group_by':[" + groups + "],'keys':[" + key + "]}");
            assertThat(answer.status()).isEqualTo(200);
            assertThat(answer.json().at("/rows/0/count"))
                    .isEqualTo(node.get("/v1/counts?" + HIT).json().required("count"));
        }
    }

    @Test
    void aTrackThatAnArtistSharesWithAnotherKeyIsInASumOnce() throws Exception {
        beginArtistRollupToday("hit,Ada; Bo,Low Tide\nother,Ada,Live\nthird,Bo,Low Tide");

        assertSumsAreOfTracks(key("Ada") + "," + LOW_TIDE, "hit", "other", "third");
        assertSumsAreOfTracks(key("Ada") + "," + track("hit"), "hit", "other");
        assertSumsAreOfTracks(track("hit") + "," + key("Ada"), "hit", "other");
        assertThat(node.ask("/v1/counts", "{'keys':[" + key("Ada") + "," + track("hit") + "," + track("hit") + "]}")
                        .refusal())
                .contains("keys[2]: It repeats");
    }

    @Test
    void andSoIsOneThatTwoRollupsShare() throws Exception {
        plan(
                TODAY,
                StagedNode.parameters(
                        KEY,
                        List.of(
                                new KeySpec(List.of("album", "region"), 0.2),
                                new KeySpec(List.of("artist", "region"), 0.2))));
        node.post("operator", "/v1/catalogue", "text/csv", "track,artist,album\nhit,Ada,Low Tide\nother,Ada,Live\n");

        assertSumsAreOfTracks(key("Ada") + "," + LOW_TIDE, "hit", "other");
    }

    @Test
    void anArtistKeepsTheRollupsCountBesideAnothersTrackOrIfTheCatalogueLacksHer() throws Exception {
        beginArtistRollupToday("hit,Ada,Low Tide\nother,Bo,Live");

        assertThat(node.ask("/v1/counts", "{'keys':[" + key("Ada") + "," + track("other") + "]}")
                        .json()
                        .at("/rows/0/count"))
                .isEqualTo(node.get("/v1/counts?" + ADA).json().required("count"));
        assertThat(node.ask("/v1/counts", "{'keys':[" + key("Cy") + "," + key("Ada") + "," + LOW_TIDE + "]}")
                        .json()
                        .at("/rows/0/count"))
                .isEqualTo(node.get("/v1/counts?artist=Cy&region=US").json().required("count"));
    }

    @Test
    void aSumIsNullIfAnArtistSharesEventsWithAKeyOfOtherFields() throws Exception {
        beginArtistRollupToday("hit,Ada,Low Tide\nother,Bo,Live");

        assertThat(hasSum("{'artist':'Ada'}," + track("hit"))).isFalse();
        assertThat(hasSum("{'artist':'Ada'}," + key("Ada"))).isFalse();
        assertThat(hasSum("{'artist':'Ada'}," + track("other") + "," + key("Cy")))
                .isTrue();
        assertThat(hasSum("{'track':'hit'}," + track("hit")))
                .as("keys that the catalogue has no part in are added as given")
                .isTrue();
    }

    @Test
    void orWithOneThatTracksCannotStandInFor() throws Exception {
        plan(
                TODAY,
                StagedNode.parameters(
                        KEY,
                        Stream.of("track,artist", "artist", "album", "region")
                                .map(fields -> new KeySpec(List.of(fields.split(",")), 0.1))
                                .toList()));
        node.post("operator", "/v1/catalogue", "text/csv", "track,artist,album\nhit,Ada,Low Tide\nother,Bo,Live\n");

        for (String one : List.of("{'track':'hit','artist':'Ada'},", "{'artist':'Ada'},")) {
            assertThat(hasSum(one + "{'album':'Low Tide'}")).isFalse();
            assertThat(hasSum(one + "{'region':'US'}")).isFalse();
            assertThat(hasSum(one + track("hit"))).isFalse();
            assertThat(hasSum(one + "{'album':'Live'}")).isTrue();
            assertThat(hasSum(one + "{'artist':'Bo'}")).isTrue();
        }
        assertThat(hasSum("{'track':'new','artist':'Cy'},{'artist':'Cy'}")).isFalse();
    }

    @Test
    void aSumHasNoChangeIfTheTracksThatStandInForAnArtistShareEventsWithAnotherKey() throws Exception {
        List<KeySpec> rollups = Stream.of("track", "artist,region", "artist")
                .map(fields -> new KeySpec(List.of(fields.split(",")), 0.1))
                .toList();
        plan(YESTERDAY, StagedNode.parameters(KEY, rollups.subList(0, 2)));
        plan(TODAY, StagedNode.parameters(KEY, rollups));
        node.post("operator", "/v1/catalogue", "text/csv", "track,artist\nhit,Ada\nhit,Bo\nother,Cy\n");
        String question = "{'since':'330m','keys':[{'artist':'Ada'},%s]}";

        JsonNode duet = node.ask("/v1/counts", question.formatted(key("Bo"))).json();
        JsonNode apart = node.ask("/v1/counts", question.formatted(key("Cy"))).json();

        assertThat(duet.at("/sum/count").isNumber()).isTrue();
        assertThat(duet.at("/sum/change").isNull()).isTrue();
        assertThat(duet.required("rows")).allMatch(row -> row.required("change").isNumber());
        assertThat(apart.at("/sum/change").isNumber()).isTrue();
    }

    @Test
    void aSeriesIsRefusedIfItsLabelWouldBeAFieldOnSomeDaysOnly() throws Exception {
        beginArtistRollupToday("hit,Ada,Low Tide");
        plan(
                YESTERDAY,
                StagedNode.parameters(
                        KEY, List.of(new KeySpec(List.of("track"), 0.2), new KeySpec(List.of("track", "type"), 0.2))));
        String question =
                "{'from':'2026-03-05','per':'1d','group_by':['%1$s'],'keys':[{'track':'hit','%1$s':'single'}]}";

        assertThat(node.ask("/v1/series", question.formatted("type")).refusal())
                .startsWith("400")
                .contains("some of these days");
        assertThat(node.ask("/v1/series", question.formatted("kind")).status()).isEqualTo(200);
    }

    @Test
    void onlyTheGroupThatWouldHaveEventsTwiceIsNull() throws Exception {
        node.post("operator", "/v1/catalogue", "text/csv", "track,artist\nhit,Ada\nother,Bo\n");
        String question = "{%s,'group_by':['artist'],'keys':[{'artist':'Ada'}," + track("hit") + ",{'artist':'Bo'}]}";

        assertOnlyAdaLacks("change", node.ask("/v1/counts", question.formatted("'since':'1h'")));
        assertOnlyAdaLacks("count", node.ask("/v1/series", question.formatted("'per':'1d'")));
        assertOnlyAdaLacks("period_events", node.ask("/v1/movers", question.formatted("'since':'1h'")));
    }

    private static void assertOnlyAdaLacks(String column, StagedNode.Answer answer) {
        assertThat(answer.json().required("rows"))
                .hasSize(2)
                .filteredOn(row -> row.required(column).isNull())
                .extracting(row -> row.required("artist").asString())
                .containsExactly("Ada");
    }

    private boolean hasSum(String keys) throws Exception {
        JsonNode answer = node.lookUp("{'keys':[" + keys + "]}").json();
        assertThat(answer.required("rows"))
                .allMatch(row -> row.required("count").isNumber());
        return answer.required("sum").required("count").isNumber();
    }

    private void assertSumsAreOfTracks(String keys, String... tracks) throws Exception {
        String ofTracks = Stream.of(tracks).map(ChangedKeysTest::track).collect(Collectors.joining(","));
        for (String period : List.of("", "'since':'330m',")) {
            String question = "{" + period + "'group_by':['region'],'keys':[%s]}";
            JsonNode answer = node.ask("/v1/counts", question.formatted(keys)).json();
            JsonNode expected =
                    node.ask("/v1/counts", question.formatted(ofTracks)).json();
            for (String figure : List.of("/sum/keys", "/sum/count", "/sum/change", "/rows/0/count", "/rows/0/change")) {
                assertThat(answer.at(figure)).as(figure).isEqualTo(expected.at(figure));
            }
            assertThat(answer.at("/sum/keys").asInt()).isEqualTo(tracks.length);
        }
    }

    private static String track(String track) {
        return "{'track':'" + track + "','region':'US'}";
    }

    private void beginArtistRollupToday(String catalogue) throws Exception {
        plan(
                TODAY,
                StagedNode.parameters(
                        KEY,
                        List.of(new KeySpec(List.of("track"), 0.2), new KeySpec(List.of("artist", "region"), 0.2))));
        node.post("operator", "/v1/catalogue", "text/csv", "track,artist,album\n" + catalogue + "\n");
    }

    private static String key(String artist) {
        return "{'artist':'" + artist + "','region':'US'}";
    }

    @Test
    void aDuetsArtistsThatAreReadBackFromAnAnswerAreEachAGroup() throws Exception {
        node.post("operator", "/v1/catalogue", "text/csv", "track,artist\nhit,Ada\nhit,Bo\n");
        String written = node.get("/v1/counts?" + HIT).json().required("artist").asString();

        assertThat(groupsOf("{'track':'hit','region':'US','artist':'" + written + "'}"))
                .containsExactly("Ada", "Bo");
        assertThat(groupsOf("{'track':'hit','region':'US','artist':'Cy; Di'}")).containsExactly("Cy; Di");
    }

    private List<String> groupsOf(String key) throws Exception {
        return node.ask("/v1/counts", "{'group_by':['artist'],'keys':[" + key + "]}")
                .json()
                .required("rows")
                .valueStream()
                .map(row -> row.required("artist").asString())
                .toList();
    }

    private String counted(String path) throws Exception {
        return node.get(path).header("Hushcount-Counts");
    }

    private void plan(int position, Parameters parameters) {
        DayPlan old = node.controller.plans.get(position);
        node.controller.plans.set(position, new DayPlan(old.day(), Calibration.of(parameters), old.secret()));
        node.controller.announce();
    }
}
