package hushcount.cli.e2e.labels;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.e2e.Cli;
import hushcount.cli.e2e.labels.RandomCatalogue.Entry;
import hushcount.cli.e2e.labels.Truth.Period;
import hushcount.formats.Json;
import hushcount.server.read.release.Counted;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Asks one reader's random questions on every route that gives figures, and holds the answers against the {@link Truth}. */
final class RandomReads {
    static final List<List<String>> KEYS = List.of(
            List.of("artist"),
            List.of("album"),
            List.of("label"),
            List.of("artist", "region"),
            List.of("album", "artist"),
            List.of("label", "artist"));

    private static final List<String> ZONES = List.of("UTC", "America/Los_Angeles", "Asia/Kolkata");

    private final Random random;
    private final Api api;
    private final Truth truth;
    private String question = "";
    /** The last that an answer named. A stream names none, and has that of the download before it. */
    private Counted unit = Counted.EVENTS;

    RandomReads(Random random, Api api, Truth truth) {
        this.random = random;
        this.api = api;
        this.truth = truth;
    }

    /** @param period it starts and ends on whole hours, after its last day's first plays */
    void check(Period period) {
        List<String> fields = anyOf(KEYS);
        Map<String, String> key = keyOf(fields);
        List<Map<String, String>> pair = Stream.of(key, keyOf(random.nextBoolean() ? fields : anyOf(KEYS)))
                .distinct()
                .toList();
        Map<String, String> change = Map.of(
                "since",
                period.first().minusSeconds(60).toString(),
                "minute",
                period.last().toString());
        Map<String, String> series = Map.of(
                "from",
                period.first().toString(),
                "to",
                period.last().toString(),
                "per",
                anyOf(List.of("1d", "2d")),
                "zone",
                anyOf(ZONES));

        checkSums(List.of(key), get("/v1/counts", key, change));
        checkSums(List.of(key), get("/v1/series", key, series));
        checkSums(pair, post("/v1/counts", pair, List.of(), change));
        checkSums(pair, post("/v1/series", pair, List.of(), series));
        checkMovers(pair, period.last());
        checkTracksOf(key, change, period);
        if (truth.daysOf(Period.dayUpTo(period.last()))
                .allMatch(day -> day.rollups().contains(Set.copyOf(fields)))) {
            checkListings(fields, change, period.last());
        }
    }

    /** A day's report is put together from many answers. Its total, its day and its tracks must each be in the unit that it names. */
    void checkReport(Cli cli, Instant lastMinute) throws IOException {
        Map<String, String> key = keyOf(List.of(anyOf(RandomCatalogue.COLUMNS)));
        if (!truth.hasNow(key) || truth.hasNamesakes(key)) {
            return;
        }
        LocalDate day = LocalDate.ofInstant(lastMinute, ZoneOffset.UTC);
        WrittenReport report =
                WrittenReport.of(cli, key.entrySet().iterator().next().toString(), day.toString(), "UTC");
        Counted ofTotal = report.page().contains("Daily listeners, added up") ? Counted.LISTENERS : Counted.EVENTS;
        Map<String, Counted> units =
                Map.of("total", ofTotal, "day", ofTotal, "track", ofTotal, "track_events", Counted.EVENTS);
        Map<String, Long> sums = report.csv()
                .lines()
                .map(line -> line.split(",", -1))
                .filter(cells -> units.containsKey(cells[0]))
                .collect(Collectors.groupingBy(
                        cells -> cells[0], Collectors.summingLong(cells -> Long.parseLong(cells[3]))));
        assertThat(sums)
                .as(report.csv())
                .hasSize(3)
                .allSatisfy((by, sum) -> assertThat(sum)
                        .as(by)
                        .isIn(truth.figuresOf(List.of(key), Period.dayUpTo(lastMinute), units.get(by))));
    }

    private void checkSums(List<Map<String, String>> keys, Api.Response answer) {
        if (isAnswered(keys, answer)) {
            rowsOf(answer).forEach(row -> checkRow(keys, row, minuteOf(row, answer)));
        }
    }

    private void checkMovers(List<Map<String, String>> keys, Instant minute) {
        Period later = Period.dayUpTo(minute);
        Period earlier = Period.dayUpTo(minute.minus(Duration.ofDays(1)));
        if (truth.daysOf(earlier).findAny().isEmpty()) {
            return;
        }
        Api.Response answer = post(
                "/v1/movers",
                keys,
                List.of(),
                Map.of(
                        "minute",
                        minute.toString(),
                        "since",
                        later.first().minusSeconds(60).toString(),
                        "against",
                        "1d"));
        if (isAnswered(keys, answer)) {
            JsonNode row = rowsOf(answer).getFirst();
            boolean isNull = row.required("period_events").isNull();
            Period both = new Period(earlier.first(), minute);
            checkFigure(keys, row.required("period_events"), isNull ? both : later);
            checkFigure(keys, row.required("earlier_events"), isNull ? both : earlier);
        }
    }

    private void checkTracksOf(Map<String, String> key, Map<String, String> change, Period period) {
        List<String> groupBy =
                Stream.concat(key.keySet().stream(), Stream.of("track")).toList();
        Api.Response answer = post("/v1/counts", List.of(key), groupBy, change);
        if (isAnswered(List.of(key), answer, 200)) {
            checkFigure(List.of(key), answer.json().at("/sum/change"), period);
        }
    }

    private void checkListings(List<String> fields, Map<String, String> change, Instant minute) {
        Map<String, String> rollup = Map.of("key", String.join(",", fields));
        Map<String, String> all = Map.of("key", String.join(",", fields), "n", "99");
        String at = minute.toString();
        checkListing(fields, minute, get("/v1/top", all, Map.of("minute", at)));
        checkListing(fields, minute, get("/v1/risers", all, change));
        checkListing(fields, minute, get("/v1/releases/" + at + "/counts", rollup, Map.of()));
        checkListing(fields, minute, get("/v1/releases/stream", rollup, Map.of("from", at, "to", at, "rows", "true")));
    }

    private void checkListing(List<String> fields, Instant minute, Api.Response answer) {
        assertThat(answer.status()).as(question).isEqualTo(200);
        List<JsonNode> rows =
                rowsOf(answer).stream().filter(row -> row.has("count")).toList();
        for (JsonNode row : rows) {
            Map<String, String> key = new TreeMap<>();
            fields.forEach(field -> key.put(field, row.required(field).asString()));
            checkRow(List.of(key), row, minute);
        }
        String column = fields.getFirst();
        assertThat(rows.stream().map(row -> row.required(column).asString()))
                .as(question)
                .containsAll(truth.dueNames(fields, minute));
        assertThat(truth.seesRollup(fields) || rows.isEmpty()).as(question).isTrue();
    }

    /** Only a key that the reader's present catalogue lacks may be refused, and a name of several albums must be. */
    private boolean isAnswered(List<Map<String, String>> keys, Api.Response answer) {
        return isAnswered(keys, answer, keys.stream().anyMatch(truth::hasNamesakes) ? 400 : 200);
    }

    private boolean isAnswered(List<Map<String, String>> keys, Api.Response answer, int due) {
        assertThat(answer.status()).as(question).isIn(due, keys.stream().allMatch(truth::hasNow) ? due : 404);
        return answer.status() == 200;
    }

    private void checkRow(List<Map<String, String>> keys, JsonNode row, Instant minute) {
        checkFigure(keys, row.required("count"), Period.dayUpTo(minute));
        if (row.has("change")) {
            Instant first =
                    Instant.parse(row.required("change_since").asString()).plusSeconds(60);
            checkFigure(keys, row.required("change"), new Period(first, minute));
        }
    }

    private void checkFigure(List<Map<String, String>> keys, JsonNode figure, Period period) {
        if (figure.isNull()) {
            assertThat(truth.excusesNull(keys, period))
                    .as("a reason for null in %s", question)
                    .isTrue();
        } else {
            assertThat(figure.asLong()).as("%s of %s", period, question).isIn(truth.figuresOf(keys, period, unit));
        }
    }

    private Api.Response get(String path, Map<String, String> key, Map<String, String> options) {
        Map<String, String> query = new TreeMap<>(key);
        query.putAll(options);
        return withoutForbiddenNames(path + query, api.read(Api.withQuery(path, query)));
    }

    private Api.Response post(
            String path, List<Map<String, String>> keys, List<String> groupBy, Map<String, String> options) {
        Map<String, Object> body = new TreeMap<>(options);
        body.putAll(Map.of("keys", keys, "group_by", groupBy));
        return withoutForbiddenNames(path + body, api.query(path, body));
    }

    /** A refusal may repeat the question. */
    private Api.Response withoutForbiddenNames(String asked, Api.Response answer) {
        question = "%s by label=%s, ahead=%s: %s".formatted(asked, truth.label(), truth.seesAhead(), answer.body());
        answer.headers()
                .firstValue(Counted.HEADER)
                .ifPresent(word -> unit = Counted.valueOf(word.toUpperCase(Locale.ROOT)));
        assertThat(truth.forbiddenNames())
                .as(question)
                .filteredOn(name -> answer.status() == 200 || !asked.contains(name))
                .noneMatch(name -> Pattern.compile("[\"=]" + name + "[\",}]")
                        .matcher(answer.body())
                        .find());
        return answer;
    }

    private static List<JsonNode> rowsOf(Api.Response answer) {
        List<JsonNode> values = Json.MAPPER
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(answer.body())
                .readAll();
        return values.stream()
                .flatMap(value ->
                        value.path("rows").isArray() ? value.get("rows").valueStream() : Stream.of(value))
                .toList();
    }

    private static Instant minuteOf(JsonNode row, Api.Response answer) {
        return Instant.parse(answer.headers()
                .firstValue("Hushcount-Minute")
                .orElseGet(() -> row.required("minute").asString()));
    }

    private Map<String, String> keyOf(List<String> fields) {
        Entry entry = anyOf(random.nextBoolean() ? truth.stored().getLast() : anyOf(truth.stored()));
        Map<String, String> key = new TreeMap<>();
        fields.forEach(field -> key.put(field, field.equals("region") ? "US" : entry.get(field)));
        return key;
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
