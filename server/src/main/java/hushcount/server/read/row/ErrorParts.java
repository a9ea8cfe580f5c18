package hushcount.server.read.row;

import hushcount.formats.output.Column;
import hushcount.privacy.estimate.Estimate;
import hushcount.server.read.figure.Figure;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The terms of a change's intervals that add up over keys and days, as {@link Estimate#plus} adds them. The ends of intervals do not.
 * examples/sums.sql turns their sums back into intervals.
 */
final class ErrorParts {
    private record Part(String name, Column.Type type, Function<Estimate, Object> value) {}

    private static final List<Part> OF_ESTIMATE = List.of(
            new Part("part_estimate", Column.Type.INTEGER, Estimate::value),
            new Part("part_variance", Column.Type.REAL, Estimate::variance),
            new Part("part_bias_down", Column.Type.REAL, Estimate::biasDown),
            new Part(
                    "part_upper_variance",
                    Column.Type.REAL,
                    estimate -> estimate.upperEnd().variance()),
            new Part(
                    "part_upper_bias",
                    Column.Type.REAL,
                    estimate -> estimate.upperEnd().bias()),
            new Part(
                    "part_early",
                    Column.Type.REAL,
                    estimate -> estimate.timingBias().down()),
            new Part(
                    "part_early_variance",
                    Column.Type.REAL,
                    estimate -> estimate.timingBias().downVariance()),
            new Part(
                    "part_late",
                    Column.Type.REAL,
                    estimate -> estimate.timingBias().up()),
            new Part(
                    "part_untimed",
                    Column.Type.REAL,
                    estimate -> estimate.timingBias().untimed()),
            new Part("part_weight", Column.Type.REAL, Estimate::weight),
            new Part("part_refused_weight", Column.Type.REAL, estimate -> estimate.weight() * estimate.refusedShare()),
            new Part("part_unbounded", Column.Type.FLAG, Estimate::hasNoBound),
            new Part("part_guess", Column.Type.FLAG, Estimate::holdsGuess),
            new Part("part_withholds_guess", Column.Type.FLAG, Estimate::withholdsGuess));

    static final List<Column> COLUMNS = Stream.concat(
                    Stream.of(new Column("part_roundings", Column.Type.INTEGER)),
                    OF_ESTIMATE.stream().map(part -> new Column(part.name, part.type)))
            .toList();

    private ErrorParts() {}

    static void put(@Nullable Object[] cells, int first, Figure change, long roundings) {
        cells[first] = roundings;
        Estimate estimate = change.estimate();
        for (int part = 0; estimate != null && part < OF_ESTIMATE.size(); part++) {
            cells[first + 1 + part] = OF_ESTIMATE.get(part).value.apply(estimate);
        }
    }
}
