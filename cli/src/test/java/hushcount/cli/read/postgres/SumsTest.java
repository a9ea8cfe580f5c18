package hushcount.cli.read.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.cli.read.Answer;
import hushcount.formats.Json;
import hushcount.privacy.Interval;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.Ratio;
import hushcount.privacy.estimate.TimingBias;
import hushcount.server.read.figure.Figure;
import hushcount.server.read.figure.FigureSum;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The functions in SQL repeat rules that the cluster and {@code get} own. */
class SumsTest {
    private static final int SUMS = 3000;

    private final Random random = new Random(68);
    private final List<List<Object>> parts = new ArrayList<>();

    private record Expected(Answer answer, boolean estimated) {
        Ratio.Term term() {
            return new Ratio.Term(answer.figure().asLong(), answer.low(), answer.high());
        }
    }

    @Test
    void randomSumsAndRatiosAreThoseOfGet() throws Exception {
        List<Expected> sums = IntStream.range(0, SUMS).mapToObj(this::randomSum).toList();
        try (PostgresServer server = new PostgresServer();
                Database database = new Database(Address.of(server.url("sums")))) {
            install(database);
            database.copy("terms", copy -> parts.forEach(copy));
            database.script("""
                    CREATE TABLE sums AS
                    SELECT sum, hushcount_sum(jsonb_populate_record(NULL::hushcount_parts, to_jsonb(terms))) AS total
                    FROM terms GROUP BY sum""");

            List<String> found = server.rows("hushcount", "sums", """
                    SELECT (total).figure, (total).low, (total).high, (total).quality FROM sums ORDER BY sum""");
            List<String> ratios = server.rows("hushcount", "sums", """
                    SELECT ratio, low, high FROM sums a JOIN sums b ON b.sum = a.sum + 1, hushcount_ratio(a.total, b.total)
                    ORDER BY a.sum""");
            for (int sum = 0; sum < SUMS; sum++) {
                assertThat(found.get(sum))
                        .as("sum %d", sum)
                        .isEqualTo(Arrays.stream(sums.get(sum).answer.cellsAfter(Answer.Extras.NONE))
                                .map(String::valueOf)
                                .collect(Collectors.joining("|")));
            }
            int divided = 0;
            for (int sum = 0; sum + 1 < SUMS; sum++) {
                Expected above = sums.get(sum);
                Expected below = sums.get(sum + 1);
                Optional<Ratio> ratio =
                        above.estimated && below.estimated ? Ratio.of(above.term(), below.term()) : Optional.empty();
                assertThat(parse(ratios.get(sum))).isEqualTo(ratio);
                divided += ratio.isPresent() ? 1 : 0;
            }
            assertThat(divided).isGreaterThan(100);
        }
        assertThat(sums.stream().map(sum -> sum.answer.quality().word()).distinct())
                .containsExactlyInAnyOrder(
                        "good",
                        "fair",
                        "rough",
                        "at least",
                        "noise",
                        "delayed",
                        "incomplete",
                        "delayed and incomplete");
    }

    private static void install(Database database) {
        database.prepare();
        new Installer(database, new Layout(List.of("track"), "track", Map.of())).install(() -> {});
        database.script(
                "SET search_path = sums; CREATE TABLE terms AS SELECT 0 AS sum, (NULL::hushcount_parts).* LIMIT 0");
    }

    @Test
    void theSharedCasesGetTheirAnswers() throws Exception {
        JsonNode cases = Json.MAPPER.readTree(SumsTest.class.getResourceAsStream("/figure-cases.json"));
        try (PostgresServer server = new PostgresServer();
                Database database = new Database(Address.of(server.url("sums")))) {
            install(database);
            database.script("CREATE TABLE cases (name text, parts hushcount_parts)");
            for (JsonNode sum : cases.required("sums")) {
                int key = 0;
                for (JsonNode part : sum.required("parts")) {
                    database.update(
                            "INSERT INTO cases VALUES (?, jsonb_populate_record(NULL::hushcount_parts, ?::jsonb))",
                            sum.required("name").asString(),
                            inSql(part, "t" + key++, sum.required("listeners").asBoolean()));
                }
            }
            database.script("CREATE TABLE sums AS SELECT name, hushcount_sum(parts) AS total FROM cases GROUP BY name");

            for (JsonNode sum : cases.required("sums")) {
                JsonNode found = Json.MAPPER.readTree(database.text(
                                "SELECT to_json(total) FROM sums WHERE name = ?",
                                sum.required("name").asString())
                        .orElseThrow());
                assertThat(found.get("missing_minutes")).isEqualTo(sum.at("/row/missing_minutes"));
                assertThat((Object) ((ObjectNode) found).retain("figure", "low", "high", "quality"))
                        .as(sum.required("name").asString())
                        .isEqualTo(sum.required("answer"));
            }
            for (JsonNode ratio : cases.required("ratios")) {
                JsonNode found = Json.MAPPER.readTree(database.text(
                                "SELECT to_json(hushcount_ratio(a.total, b.total)) FROM sums a, sums b WHERE a.name = ? AND b.name = ?",
                                ratio.required("numerator").asString(),
                                ratio.required("denominator").asString())
                        .orElseThrow());
                for (String end : List.of("ratio", "low", "high")) {
                    assertThat(orNone(found.get(end)))
                            .as("%s of %s", end, ratio)
                            .isCloseTo(orNone(ratio.get(end)), within(1e-9));
                }
                assertThat(found.get("withheld").isNull())
                        .isEqualTo(!ratio.get("ratio").isNull());
            }
        }
    }

    private static double orNone(JsonNode number) {
        return number.isNull() ? -1 : number.asDouble();
    }

    /** A row of {@code export --per} as {@code hushcount_parts}. */
    private static ObjectNode inSql(JsonNode row, String track, boolean listeners) {
        ObjectNode part = Json.MAPPER
                .createObjectNode()
                .put("first_minute", "2026-03-06 00:00Z")
                .put("last_minute", "2026-03-06 23:59Z")
                .put("whole", !row.path("listed_only").asBoolean(false))
                .put("listeners", listeners)
                .put("unmeasured", !row.has("part_estimate"));
        part.putArray("key").add(track);
        part.putArray("event_values").add(track);
        part.putArray("other_values");
        List.of(
                        "bias_down",
                        "upper_bias",
                        "early",
                        "early_variance",
                        "late",
                        "untimed",
                        "refused_weight",
                        "missing_minutes")
                .forEach(name -> part.put(name, 0));
        List.of("incomplete", "delayed", "unbounded", "guess", "withholds_guess")
                .forEach(name -> part.put(name, false));
        row.forEachEntry((name, value) ->
                part.set(name.equals("change") ? "count" : name.replaceFirst("^(part|change)_", ""), value));
        return part;
    }

    private static Optional<Ratio> parse(String row) {
        String[] cells = row.split("\\|", -1);
        return cells[0].equals("null")
                ? Optional.empty()
                : Optional.of(new Ratio(
                        Double.parseDouble(cells[0]), Double.parseDouble(cells[1]), Double.parseDouble(cells[2])));
    }

    private boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }

    private Expected randomSum(int number) {
        boolean listeners = oneIn(15);
        boolean whole = !oneIn(15);
        boolean hasEstimates = !oneIn(15);
        boolean withholds = !oneIn(4);
        double stddev = Math.pow(10, random.nextDouble(-1, 3));
        double size = stddev * Math.pow(10, random.nextDouble(-1, 3));
        FigureSum sum = new FigureSum();
        boolean delayed = false;
        boolean incomplete = false;
        int keys = 1 + random.nextInt(6);
        for (int key = 0; key < keys; key++) {
            long count = Math.round(size * random.nextDouble() + stddev * random.nextGaussian());
            Estimate estimate = hasEstimates && !oneIn(60) ? randomEstimate(count, stddev, withholds) : null;
            sum.add(new Figure(Interval.ofRow(count, stddev), estimate));
            boolean isDelayed = oneIn(60);
            boolean isIncomplete = oneIn(60);
            delayed |= isDelayed;
            incomplete |= isIncomplete;
            String day = "2026-03-0" + (1 + random.nextInt(7));
            List<Object> row = new ArrayList<>(List.of(number, "{t" + key + "}", day + " 00:00Z", day + " 23:59Z"));
            row.addAll(List.of(whole, isIncomplete, isDelayed, listeners, hasEstimates && estimate == null));
            row.addAll(List.of(count, stddev, 1));
            row.addAll(partsOf(estimate));
            row.addAll(Arrays.asList(0, "{t" + key + "}", "{}", null));
            parts.add(row);
            if (oneIn(5)) {
                // As a join with the catalogue repeats a duet.
                parts.add(row);
            }
        }
        Figure total = sum.total(keys);
        ObjectNode row = Json.MAPPER
                .createObjectNode()
                .put("change", total.count().count())
                .put("change_low", total.count().low())
                .put("change_high", total.count().high())
                .put("delayed", delayed)
                .put("change_incomplete", incomplete)
                .put("listed_only", !whole);
        Estimate estimate = total.estimate();
        if (estimate != null) {
            row.put("change_estimate", estimate.value())
                    .put("change_estimate_low", estimate.low(total.count()))
                    .put("change_estimate_high", estimate.high())
                    .put("change_saturated", estimate.saturated());
        } else if (hasEstimates) {
            row.putNull("change_saturated");
        }
        return new Expected(
                Answer.of(row, listeners),
                estimate != null && !estimate.saturated() && !listeners && whole && !incomplete && !delayed);
    }

    private Estimate randomEstimate(long count, double stddev, boolean withholds) {
        double refused = oneIn(5) ? 0 : random.nextDouble(0.7);
        long value = Math.round(count / (1 - refused));
        double addedBack = refused * value;
        double variance = stddev * stddev / (1 - refused);
        double biasUp = addedBack * random.nextDouble(2);
        TimingBias timing = oneIn(3)
                ? TimingBias.NONE
                : new TimingBias(
                        addedBack * random.nextDouble(-0.3, 1),
                        variance * random.nextDouble(),
                        addedBack * random.nextGaussian(),
                        value * random.nextDouble());
        return new Estimate(
                value,
                variance,
                addedBack * random.nextDouble(),
                biasUp,
                new Estimate.UpperEnd(variance * random.nextDouble(1, 14), biasUp * random.nextDouble(1, 4)),
                timing,
                refused,
                random.nextDouble(1, 100),
                oneIn(80),
                oneIn(5),
                withholds);
    }

    private static List<Object> partsOf(Estimate estimate) {
        return estimate == null
                ? Arrays.asList(new Object[14])
                : List.of(
                        estimate.value(),
                        estimate.variance(),
                        estimate.biasDown(),
                        estimate.upperEnd().variance(),
                        estimate.upperEnd().bias(),
                        estimate.timingBias().down(),
                        estimate.timingBias().downVariance(),
                        estimate.timingBias().up(),
                        estimate.timingBias().untimed(),
                        estimate.weight(),
                        estimate.weight() * estimate.refusedShare(),
                        estimate.unbounded(),
                        estimate.holdsGuess(),
                        estimate.withholdsGuess());
    }
}
