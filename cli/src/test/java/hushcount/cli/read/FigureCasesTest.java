package hushcount.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Json;
import hushcount.formats.output.Column;
import hushcount.privacy.Interval;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.TimingBias;
import hushcount.server.read.figure.Figure;
import hushcount.server.read.figure.FigureSum;
import hushcount.server.read.release.Counted;
import hushcount.server.read.row.RatioRow;
import hushcount.server.read.row.Table;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs figure-cases.json through the cluster's sums and ratios, the commands' answers and examples/sums.sql. */
class FigureCasesTest {
    private static final List<String> NUMBERS = List.of(
            "change", "change_low", "change_high", "change_estimate", "change_estimate_low", "change_estimate_high");
    private static final List<String> MARKS = List.of("delayed", "change_incomplete", "listed_only", "missing_minutes");
    private static final List<String> ANSWER = List.of("figure", "low", "high", "quality");

    private static JsonNode cases;

    @BeforeAll
    static void read() throws IOException {
        try (InputStream file = FigureCasesTest.class.getResourceAsStream("/figure-cases.json")) {
            cases = Json.MAPPER.readTree(file);
        }
    }

    private static List<String> textsOf(JsonNode object, List<String> names) {
        return names.stream()
                .map(name -> object.required(name).toString().replace("\"", ""))
                .toList();
    }

    private static List<String> textsOf(Object... values) {
        return Arrays.stream(values).map(String::valueOf).toList();
    }

    @Test
    void theClusterAddsUpThePartsToTheRow() {
        for (JsonNode sum : cases.required("sums")) {
            FigureSum parts = new FigureSum();
            sum.required("parts").forEach(part -> parts.add(figureOf(part)));
            Figure total = parts.total(parts.figures());
            Interval count = total.count();
            Estimate estimate = total.estimate();

            assertThat(textsOf(
                            count.count(),
                            count.low(),
                            count.high(),
                            estimate == null || estimate.withheld() ? null : estimate.value(),
                            estimate == null ? null : estimate.low(count),
                            estimate == null || estimate.saturated() ? null : estimate.high()))
                    .as(sum.required("name").asString())
                    .isEqualTo(textsOf(sum.required("row"), NUMBERS));
        }
    }

    private static Figure figureOf(JsonNode part) {
        Interval count = Interval.ofRow(
                part.required("change").asLong(), part.required("change_stddev").asDouble());
        if (!part.has("part_estimate")) {
            return new Figure(count, null);
        }
        return new Figure(
                count,
                new Estimate(
                        part.required("part_estimate").asLong(),
                        term(part, "variance"),
                        term(part, "bias_down"),
                        term(part, "upper_bias"),
                        new Estimate.UpperEnd(term(part, "upper_variance"), term(part, "upper_bias")),
                        new TimingBias(
                                term(part, "early"),
                                term(part, "early_variance"),
                                term(part, "late"),
                                term(part, "untimed")),
                        term(part, "refused_weight") / term(part, "weight"),
                        term(part, "weight"),
                        part.path("part_unbounded").asBoolean(false),
                        part.path("part_guess").asBoolean(false),
                        part.path("part_withholds_guess").asBoolean(false)));
    }

    private static double term(JsonNode part, String name) {
        return part.path("part_" + name).asDouble(0);
    }

    @Test
    void theCommandsShowTheRowAsItsAnswer() {
        for (JsonNode sum : cases.required("sums")) {
            Answer answer =
                    Answer.of(sum.required("row"), sum.required("listeners").asBoolean());

            assertThat(textsOf(answer.cellsAfter(Answer.Extras.NONE)))
                    .as(sum.required("name").asString())
                    .isEqualTo(textsOf(sum.required("answer"), ANSWER));
        }
    }

    @Test
    void theClusterDividesOnlyRowsWithoutGaps() {
        for (JsonNode ratio : cases.required("ratios")) {
            Object[] row = RatioRow.of(
                            0, tableOf(ratio.required("numerator")), tableOf(ratio.required("denominator")), true)
                    .rows()
                    .findFirst()
                    .orElseThrow();

            assertThat(textsOf(row[1], row[2], row[3]))
                    .as(ratio.toString())
                    .isEqualTo(textsOf(ratio, List.of("ratio", "low", "high")));
        }
    }

    private static Table tableOf(JsonNode name) {
        JsonNode sum = cases.required("sums")
                .valueStream()
                .filter(one -> one.required("name").equals(name))
                .findFirst()
                .orElseThrow();
        List<Column> columns = new ArrayList<>();
        List<Object> cells = new ArrayList<>();
        sum.required("row").forEachEntry((column, value) -> {
            columns.add(new Column(column, value.isBoolean() ? Column.Type.FLAG : Column.Type.INTEGER));
            cells.add(value.isNull() ? null : value.isBoolean() ? (Object) value.asBoolean() : (Object) value.asLong());
        });
        return new Table(
                Map.of(),
                columns,
                Stream.<Object[]>of(cells.toArray()),
                sum.required("listeners").asBoolean() ? Counted.LISTENERS : Counted.EVENTS);
    }

    /** A file does not say that it counts listeners, so the macro takes every count for one of events. */
    @Test
    void theMacroGivesTheRowAndItsAnswer(@TempDir Path folder) throws Exception {
        List<JsonNode> sums = cases.required("sums")
                .valueStream()
                .filter(sum -> !sum.required("listeners").asBoolean())
                .toList();
        List<ObjectNode> rows = new ArrayList<>();
        for (int sum = 0; sum < sums.size(); sum++) {
            for (JsonNode part : sums.get(sum).required("parts")) {
                rows.add(asExported(part).put("sum", sum));
            }
        }
        Path file = Files.write(folder.resolve("parts.json"), Json.write(rows));
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duck.createStatement()) {
            sql.execute(Files.readString(Path.of("../examples/sums.sql")));
            sql.execute(
                    "CREATE TABLE parts AS SELECT *, TIMESTAMP '2026-03-05 23:59' AS change_since FROM '" + file + "'");
            try (ResultSet found =
                    sql.executeQuery("SELECT unnest(hushcount_sum(day)) FROM parts AS day GROUP BY sum ORDER BY sum")) {
                for (JsonNode sum : sums) {
                    assertThat(found.next()).isTrue();
                    ObjectNode expected = sum.required("row").asObject().deepCopy();
                    expected.setAll(sum.required("answer").asObject());
                    for (String column : Stream.of(NUMBERS, MARKS, ANSWER)
                            .flatMap(List::stream)
                            .toList()) {
                        assertThat(textsOf(found.getObject(column), column))
                                .as(sum.required("name").asString())
                                .containsExactly(
                                        textsOf(expected, List.of(column)).getFirst(), column);
                    }
                }
            }
        }
    }

    private static ObjectNode asExported(JsonNode part) {
        ObjectNode row = Json.MAPPER.createObjectNode().put("keys", 1).put("missing_minutes", 0);
        Stream.of("delayed", "change_incomplete", "listed_only").forEach(mark -> row.put(mark, false));
        if (part.has("part_estimate")) {
            Stream.of("bias_down", "upper_bias", "early", "early_variance", "late", "untimed", "refused_weight")
                    .forEach(term -> row.put("part_" + term, 0.0));
            row.put("part_unbounded", false).put("part_guess", false);
        }
        return row.setAll(part.asObject());
    }
}
