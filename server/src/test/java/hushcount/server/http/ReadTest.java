package hushcount.server.http;

import static hushcount.server.http.StagedController.FIRST;
import static hushcount.server.http.StagedController.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

class ReadTest extends WithStagedNode {
    private JsonNode row(String minute, String key) throws Exception {
        return node.get("/v1/counts?minute=" + minute + "&" + key).json();
    }

    private static List<String> column(JsonNode answer, String name) {
        return answer.required("rows")
                .valueStream()
                .map(row -> row.path(name).asString())
                .toList();
    }

    @Test
    void everyReadGivesTheSameRow() throws Exception {
        JsonNode row = row("latest", HIT);
        assertThat(row.propertyNames())
                .containsExactly(
                        "minute", "track", "region", "count", "stddev", "low", "high", "listed", "unconfirmed");
        assertThat(row.get("count").asDouble())
                .isCloseTo(301_000, within(5 * row.get("stddev").asDouble()));
        assertThat(List.of(
                        row("2026-03-06T06:00:00+01:00", HIT),
                        row("2026-03-06T06:00:00%2B01:00", "region=US&track=hit"),
                        node.lookUp("{'keys':[{'region':'US','track':'hit'}],'minute':'2026-03-06T05:00:00Z'}")
                                .json()
                                .at("/rows/0"),
                        node.get("/v1/series?day=2026-03-06&" + HIT).json().at("/rows/300")))
                .containsOnly(row);
        assertThat(List.of(
                        node.get("/v1/top?n=1").json().at("/rows/0"),
                        node.get("/v1/releases/2026-03-06T06:00:00+01:00/counts?" + HIT)
                                .lines()
                                .getFirst(),
                        node.get("/v1/releases/2026-03-06T06%3A00%3A00%2B01%3A00/counts?" + HIT)
                                .lines()
                                .getFirst()))
                .containsOnly(row.asObject().without(List.of("minute", "listed")));
    }

    @Test
    void aNodeThatIsCutOffDoesNotCallAnUnknownTokenInvalid() throws Exception {
        assertThat(node.send(node.request("newer", "/v1/privacy")).status()).isEqualTo(401);
        node.controller.reachable = false;
        assertThat(node.send(node.request("newer", "/v1/privacy")).refusal()).matches("503 .*check the token.*");
    }

    @Test
    void aPublishedMinuteNeedsNoControllerAndAnyOtherDoes() throws Exception {
        node.controller.published = LATEST + 1;
        assertThat(row("2026-03-06T05:01:00Z", HIT).has("count")).isTrue();
        assertThat(node.get("/v1/counts?minute=2026-03-06T05:02:00Z&" + HIT).refusal())
                .matches("404 .*not published yet.");
        node.controller.reachable = false;
        assertThat(row("2026-03-06T05:01:00Z", HIT).has("count")).isTrue();
        assertThat(node.get("/v1/series?day=2026-03-05&" + HIT).json().get("rows"))
                .hasSize(60);
        for (String path : List.of(
                "/v1/releases/latest",
                "/v1/top",
                "/v1/top?minute=2026-03-06T05:02:00Z",
                "/v1/series?day=2026-03-06&" + HIT)) {
            StagedNode.Answer answer = node.get(path);
            assertThat(answer.status() + " " + answer.header("Retry-After"))
                    .as(path)
                    .isEqualTo("503 1");
        }
    }

    @Test
    void minutesOutsideThePublishedOnesAreToldApart() throws Exception {
        assertThat(node.get("/v1/top?minute=2026-03-05T22:59:00Z").refusal()).matches("404 .*before the cluster.*");
        assertThat(node.get("/v1/top?minute=9999-12-31T23:59:00Z").status()).isEqualTo(404);
        assertThat(node.get("/v1/series?day=2026-03-07&" + HIT).status()).isEqualTo(404);
        for (String path : List.of("/v1/privacy/budget?to=9999-12-31", "/v1/top?minute=9999-12-31T00:00:00Z")) {
            assertThat(node.get(path).refusal()).matches("404 .*9999-12-31.*");
        }
        assertThat(node.get("/v1/privacy?day=2026-03-07").status()).isEqualTo(404);
        node.controller.firstRetainedDay = Minutes.day(LATEST);
        node.controller.announce();
        for (String path : List.of(
                "/v1/top?minute=2026-03-05T23:00:00Z",
                "/v1/series?day=2026-03-05&" + HIT,
                "/v1/privacy?day=2026-03-05",
                "/v1/releases/stream?from=2026-03-05T23:00:00Z")) {
            assertThat(node.get(path).status()).as(path).isEqualTo(410);
        }
        node.controller.lostThrough = LATEST + 5;
        node.controller.announce();
        for (String path : List.of(
                "/v1/releases/latest", "/v1/top?minute=2026-03-06T05:01:00Z", "/v1/series?day=2026-03-06&" + HIT)) {
            assertThat(node.get(path).status()).as(path).isEqualTo(503);
        }
        node.controller.lostThrough = 0;
        node.controller.firstRetainedDay = 0;
        node.controller.published = FIRST - 1;
        node.controller.announce();
        assertThat(node.get("/v1/releases/latest").status()).isEqualTo(404);
    }

    @Test
    void anUnreadableShardGivesTheSameRefusalForAnyKeyAndHidesTheCause() throws Exception {
        node.counters.callsUntilFailure.set(0);
        String refusal = node.get("/v1/counts?" + HIT).refusal();
        assertThat(refusal).startsWith("503").doesNotContain("digest");
        assertThat(node.get("/v1/counts?track=none&region=US").refusal()).isEqualTo(refusal);
        assertThat(node.get("/v1/releases/latest/counts?format=csv").refusal()).isEqualTo(refusal);
    }

    @Test
    void badRequestsNameTheirFault() throws Exception {
        for (String line : """
                /v1/counts?region=US -> match no key
                /v1/counts?track=a&region=US&mood=sad -> match no key
                /v1/counts?track=&region=US -> must not be empty
                /v1/counts?track=a&track=b -> twice
                /v1/counts?track=%FF -> UTF-8
                /v1/counts?track=%ED%A0%80 -> UTF-8
                /v1/counts?track=a&minute=2026-03-06T05:00:00 -> with an offset
                /v1/counts?track=a&minute=2026-03-06T04:00:30Z -> start of a minute
                /v1/counts?track=a&since=2026-03-06T05:00:00Z -> must be before
                /v1/top?n=0 -> from 1 to
                /v1/top?n=99999999999 -> from 1 to
                /v1/top?regoin=US -> match no key
                /v1/top?key=track&region=US -> no field
                /v1/top?region= -> must not be empty
                /v1/top?format=xml -> format must be
                /v1/risers -> need since
                /v1/series?track=a&day=2026-02-30 -> must be a date
                /v1/series?track=a&step=30s -> step must be
                /v1/series?track=a&from=2020-01-01T00:00:00Z -> at most 400 days
                /v1/releases/stream?rows=true&mood=sad -> match no key
                /v1/privacy?dya=2026-03-06 -> no parameter""".lines().toList()) {
            String[] pair = line.split(" -> ", 2);
            assertThat(node.get(pair[0]).refusal()).as(line).startsWith("400").contains(pair[1]);
        }
        for (String line : """
                {'keys':[{'track':'7'},{'track':7}]} -> keys[1]: It repeats
                {'keys':[{'track':'a','track':'b'}]} -> twice
                {'keys':[{'track':'\\ud800'}]} -> well-formed
                {'keys':[{'track':null}]} -> must be text
                {'keys':[{'region':'US'}]} -> match no key
                {'keys':[{'track':'a'}],'group_by':['album']} -> lacks
                {'keys':['a']} -> array of objects
                {'keys':[],'minutes':1} -> takes only
                {'keys':[{'track':'a'} -> not valid JSON
                {} -> needs
                [] -> JSON object""".lines().toList()) {
            String[] pair = line.split(" -> ", 2);
            assertThat(node.lookUp(pair[0]).refusal())
                    .as(line)
                    .startsWith("400")
                    .contains(pair[1]);
        }
        assertThat(node.lookUp("{'keys':[" + "{},".repeat(250_000) + "{}]}").refusal())
                .startsWith("413");
        assertThat(node.lookUp("{'keys':[{'a':" + "[".repeat(100_000)).refusal())
                .startsWith("400");
    }

    /** Were each repeat to go through the key's earlier groups, this would take half an hour. */
    @Test
    @Timeout(value = 5, unit = TimeUnit.MINUTES)
    void oneKeyMayBeInAsManyGroupsAsALookUpHasKeys() throws Exception {
        String keys = IntStream.range(0, 249_999)
                .mapToObj("{'track':'hit','region':'US','list':'%d'}"::formatted)
                .collect(Collectors.joining(","));
        String body = "{'group_by':['list'],'keys':[" + keys + "%s]}";
        assertThat(node.lookUp(body.formatted("")).json().required("rows")).hasSize(249_999);
        assertThat(node.lookUp(body.formatted(",{'track':'hit','region':'US','list':'7'}"))
                        .refusal())
                .contains("It repeats");
    }

    @Test
    void sumsAndGroupsAddCountsAndVariances() throws Exception {
        String keys =
                "'keys':[{'track':'hit','region':'US'%s},{'track':'b-side','region':'US'%1$s},{'track':'none'%s}]";
        JsonNode plain = node.lookUp("{" + keys.formatted("", "") + "}").json();
        assertThat(column(plain, "listed")).containsExactly("true", "true", "false");
        assertThat(plain.at("/rows/2").has("region")).isFalse();
        assertThat(plain.at("/sum/count").asLong())
                .isEqualTo(column(plain, "count").stream()
                        .mapToLong(Long::parseLong)
                        .sum());
        assertThat(Math.pow(plain.at("/sum/stddev").asDouble(), 2))
                .isCloseTo(
                        column(plain, "stddev").stream()
                                .mapToDouble(text -> Math.pow(Double.parseDouble(text), 2))
                                .sum(),
                        within(1e-6));

        JsonNode grouped = node.lookUp("{" + keys.formatted(",'album':'A'", ",'album':'B'") + ",'group_by':['album']}")
                .json();
        assertThat(column(grouped, "album")).containsExactly("A", "B");
        assertThat(column(grouped, "keys")).containsExactly("2", "1");
        assertThat(grouped.at("/rows/1/count")).isEqualTo(plain.at("/rows/2/count"));
        assertThat(grouped.get("sum")).isEqualTo(plain.get("sum"));
        assertThat(node.lookUp("{'keys':[]}").json().at("/sum/count").asLong()).isZero();
    }

    @Test
    void intervalsOfChangesCoverTheTruthWithinADayAndAcrossMidnight() throws Exception {
        String keys = IntStream.range(0, 8000)
                .mapToObj(i -> "{'track':'%d','album':'%d'}".formatted(i, i / 2))
                .collect(Collectors.joining(","));
        for (String since : List.of("2026-03-06T04:59:00Z", "2026-03-06T01:00:00Z", "2026-03-05T23:10:00Z")) {
            JsonNode groups = node.lookUp("{'since':'%s','group_by':['album'],'keys':[%s]}".formatted(since, keys))
                    .json()
                    .get("rows");
            long covering = groups.valueStream()
                    .filter(row -> row.get("change_low").asLong() <= 0
                            && row.get("change_high").asLong() >= 0)
                    .count();
            assertThat(covering / 4000.0).as(since).isCloseTo(0.95, within(0.012));
        }
    }

    @Test
    void aChangeAcrossMidnightIsTheRestOfOneDayPlusTheNext() throws Exception {
        long today = row("latest", HIT).get("count").asLong();
        long rest = row("2026-03-05T23:59:00Z", HIT).get("count").asLong()
                - row("2026-03-05T23:10:00Z", HIT).get("count").asLong();
        assertThat(row("latest", HIT + "&since=2026-03-05T23:10:00Z")
                        .get("change")
                        .asLong())
                .isEqualTo(rest + today);
        assertThat(row("latest", HIT + "&since=2026-03-05T23:59:00Z")
                        .get("change")
                        .asLong())
                .isEqualTo(today);
    }

    @Test
    void listingsFilterAndChooseRollups() throws Exception {
        assertThat(column(node.get("/v1/top?region=US&n=1000000").json(), "track"))
                .containsExactly("hit", "b-side");
        assertThat(column(node.get("/v1/top?search=SIDE").json(), "track")).containsExactly("b-side");
        assertThat(node.get("/v1/top?key=track").json().at("/rows/0/count"))
                .isEqualTo(row("latest", "track=hit").get("count"));
        String since = "since=2026-03-06T04:00:00Z";
        assertThat(node.get("/v1/risers?" + since).json().at("/rows/0"))
                .isEqualTo(row("latest", HIT + "&" + since).asObject().without(List.of("minute", "listed")));
    }

    @Test
    void aSeriesStepsAcrossMidnightAndEndsAtTheLatestMinute() throws Exception {
        JsonNode series = node.get("/v1/series?from=2026-03-05T21:30:10Z&to=2026-03-07T00:00:00Z&step=2h&" + HIT)
                .json();
        assertThat(column(series, "minute"))
                .containsExactly("2026-03-05T23:30:00Z", "2026-03-06T01:30:00Z", "2026-03-06T03:30:00Z");
        assertThat(series.at("/rows/0")).isEqualTo(row("2026-03-05T23:30:00Z", HIT));
        assertThat(node.get("/v1/series?" + HIT).json().get("rows")).hasSize(301);
    }

    @Test
    void sinceMayBeALengthOfTimeAndRisersSpanMidnight() throws Exception {
        assertThat(row("latest", HIT + "&since=6h")).isEqualTo(row("latest", HIT + "&since=2026-03-05T23:00:00Z"));
        assertThat(node.get("/v1/risers?since=300m").json())
                .isEqualTo(node.get("/v1/risers?since=2026-03-06T00:00:00Z").json());
        assertThat(node.get("/v1/risers?since=301m").json().at("/rows/0"))
                .isEqualTo(row("latest", HIT + "&since=301m").asObject().without(List.of("minute", "listed")));
        assertThat(node.get("/v1/risers?since=330m&n=2").json().get("rows"))
                .containsExactly(
                        row("latest", HIT + "&since=330m").asObject().without(List.of("minute", "listed")),
                        row("latest", "track=hit&region=DE&since=330m")
                                .asObject()
                                .without(List.of("minute", "listed")));
        assertThat(node.get("/v1/risers?since=60").status()).isEqualTo(400);
    }

    @Test
    void aSeriesPerPeriodHasTheChangesThatLookUpsGive() throws Exception {
        JsonNode series =
                node.get("/v1/series?from=2026-03-05T23:10:00Z&per=2h&" + HIT).json();
        assertThat(column(series, "minute"))
                .containsExactly(
                        "2026-03-05T23:59:00Z", "2026-03-06T01:59:00Z", "2026-03-06T03:59:00Z", "2026-03-06T05:00:00Z");
        for (int i = 1; i < 4; i++) {
            String since = column(series, "minute").get(i - 1);
            JsonNode lookUp = row(column(series, "minute").get(i), HIT + "&since=" + since);
            // The last period is unfinished.
            assertThat(series.at("/rows/" + i)).isEqualTo(lookUp.asObject().put("missing_minutes", i < 3 ? 0 : 59));
        }
        assertThat(node.get("/v1/series?from=2026-03-06T03:59:00Z&to=2026-03-06T03:59:00Z&per=2h&" + HIT)
                        .json()
                        .get("rows"))
                .containsExactly(series.at("/rows/2"));
        assertThat(node.get("/v1/series?per=7m&" + HIT).status()).isEqualTo(400);
        assertThat(node.get("/v1/series?per=1h&step=1h&" + HIT).status()).isEqualTo(400);
    }

    @Test
    void aLookUpThatIsReadyAtOnceStillWaitsForItsDeadline() throws Exception {
        for (int i = 0; i < 20; i++) {
            long start = System.nanoTime();
            node.client.send(node.request("analyst", "/v1/counts?track=" + i).build(), BodyHandlers.discarding());
            assertThat(System.nanoTime() - start).isGreaterThan(10_000_000);
        }
    }

    @Test
    void rankingsAndDownloadsWaitForADeadlineToo() throws Exception {
        node.counters.play(1000, 0, "hit", "US");
        List<String> paths = List.of(
                "/v1/top?minute=%s", "/v1/risers?since=2026-03-06T04:00:00Z&minute=%s", "/v1/releases/%s/counts");
        for (int i = 0; i < 30; i++) {
            // Each asks for another release, so that each reaches the counters.
            String path = paths.get(i % 3).formatted(Minutes.format(StagedController.LATEST - i));
            long start = System.nanoTime();
            var answer = node.client.send(node.request("analyst", path).build(), BodyHandlers.discarding());
            assertThat(System.nanoTime() - start).isGreaterThan(10_000_000);
            assertThat(answer.statusCode()).isEqualTo(200);
        }
    }

    @Test
    void withListedLookUpsAnUnlistedKeyHasNoNumbers() throws Exception {
        Parameters usual = Parameters.DEFAULT;
        restart(
                new Parameters(
                        usual.epsilon(), usual.delta(), Lookups.LISTED, usual.caps(), usual.keys(), usual.estimation()),
                true);
        node.counters.play(1000, 0, "hit", "US");
        JsonNode answer = node.lookUp(
                        "{'since':'2026-03-06T04:00:00Z','keys':[{'track':'none','region':'US'},{'track':'hit','region':'US'}]}")
                .json();
        assertThat(List.of(answer.at("/rows/0/count"), answer.at("/rows/0/low"), answer.at("/rows/0/change")))
                .allMatch(JsonNode::isNull);
        assertThat(answer.at("/sum/count")).isEqualTo(answer.at("/rows/1/count"));
        assertThat(answer.at("/sum/keys").asInt()).isOne();
    }

    @Test
    void aKeyFieldMayHaveTheNameOfAnOptionOrAColumn() throws Exception {
        restart(StagedNode.parameters(List.of("format", "count"), List.of()), true);
        assertThat(node.get("/v1/counts?format=mp3&count=7&_format=csv").text())
                .startsWith("minute,format,key_count,count,")
                .contains(",mp3,7,");
    }

    @Test
    void aRenamedFieldNeverTakesAnotherFieldsColumn() throws Exception {
        restart(
                StagedNode.parameters(
                        List.of("count", "key_count", "key_key_count", "key_minute", "key_id"), List.of()),
                true);
        assertThat(node.get("/v1/counts?count=a&key_count=b&key_key_count=c&key_minute=d&key_id=e&format=csv")
                        .text())
                .startsWith("minute,key_count,key_key_count,key_key_key_count,key_key_minute,key_id,count,")
                .contains(",a,b,c,d,e,");
    }

    @Test
    void theParametersArePublicAndTheSecretIsNot() throws Exception {
        StagedNode.Answer answer = node.get("/v1/privacy");
        assertThat(answer.json().get("day").asString()).isEqualTo("2026-03-06");
        assertThat(answer.json().get("key").toString()).isEqualTo("[\"track\",\"region\"]");
        assertThat(answer.json().at("/rollups/0/share").asDouble()).isEqualTo(0.2);
        JsonNode secret =
                Json.MAPPER.valueToTree(node.controller.plans.getLast().secret());
        assertThat(secret.valueStream().map(JsonNode::asString)).isNotEmpty().noneMatch(answer.text()::contains);
        assertThat(node.get("/v1/privacy/budget").json().get("days").asInt()).isEqualTo(2);
    }

    @Test
    void theBudgetSaysWhichDaysAreNotOnRecord() throws Exception {
        assertThat(node.get("/v1/privacy/budget").json().get("complete").asBoolean())
                .isTrue();
        node.controller.unrecordedDays = List.of(Minutes.day(StagedController.FIRST) - 2);
        node.controller.announce();
        JsonNode budget = node.get("/v1/privacy/budget").json();
        assertThat(budget.get("days").asInt()).isEqualTo(4);
        assertThat(budget.get("complete").asBoolean()).isFalse();
        assertThat(budget.get("unrecorded_days").valueStream().map(JsonNode::asString))
                .containsExactly("2026-03-03", "2026-03-04");
        assertThat(node.get("/v1/privacy/budget?from=2026-03-05")
                        .json()
                        .get("complete")
                        .asBoolean())
                .isTrue();
    }

    @Test
    void deletingADayGivesNoBudgetBack() throws Exception {
        JsonNode before = node.get("/v1/privacy/budget").json();
        node.controller.firstRetainedDay = Minutes.day(StagedController.LATEST);
        node.controller.announce();
        assertThat(node.get("/v1/privacy?day=2026-03-05").status()).isEqualTo(410);
        assertThat(node.get("/v1/privacy/budget").json()).isEqualTo(before);
        assertThat(node.get("/v1/privacy/budget?to=2026-03-05")
                        .json()
                        .get("days")
                        .asInt())
                .isEqualTo(1);
        assertThat(node.get("/v1/privacy/budget?from=2026-03-06")
                        .json()
                        .get("days")
                        .asInt())
                .isEqualTo(1);
        assertThat(node.get("/v1/privacy/budget?to=2026-03-07").status()).isEqualTo(404);
    }
}
