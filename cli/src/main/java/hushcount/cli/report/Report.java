package hushcount.cli.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.read.Answer;
import hushcount.formats.output.Column;
import hushcount.formats.output.RowFormat;
import hushcount.formats.output.RowWriter;
import hushcount.server.read.release.Counted;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a report says.
 *
 * @param notes a sentence for each part that the cluster could not give, and for each name that may be misspelt
 */
record Report(Map<String, String> subject, Days days, List<Part> parts, List<String> notes) {
    static final String DAY = "day";

    /**
     * A total, and the figures that divide it.
     *
     * @param type the one that it counts, if the report's subject names none; or else empty
     * @param heading what its total counts, in a few words
     * @param unit the same in full
     * @param movement from the period before; null if that cannot be compared
     */
    record Part(
            String type,
            Days days,
            String heading,
            String unit,
            Answer total,
            @Nullable Answer movement,
            List<Section> sections) {
        Stream<Answer> answers() {
            return Stream.concat(
                    Stream.of(total, movement).filter(Objects::nonNull),
                    sections.stream()
                            .flatMap(section -> section.lines().stream())
                            .map(Line::answer));
        }
    }

    /**
     * @param by the field or column whose values its lines are
     * @param otherUnit null if it has the unit of its part's total
     */
    record Section(String by, @Nullable Counted otherUnit, List<Line> lines) {}

    /** @param id a track's own, where the name is its title */
    record Line(String name, String id, Answer answer, Counted unit) {}

    void writeCsv(OutputStream out) throws IOException {
        // Without the byte-order mark, Excel misreads names with accents.
        out.write("\uFEFF".getBytes(UTF_8));
        List<Column> names = Stream.of("by", "name", "id")
                .map(name -> new Column(name, Column.Type.TEXT))
                .toList();
        Answer.Extras extras = Answer.Extras.of(parts.stream().map(Part::total).toList());
        RowWriter rows = RowFormat.CSV.open(out, Answer.columnsAfter(names, extras), Map.of());
        String title = String.join(", ", subject.values());
        for (Part part : parts) {
            String prefix = part.type.isEmpty() ? "" : part.type + "_";
            rows.write(part.total.cellsAfter(extras, prefix + "total", title, ""));
            if (part.movement != null) {
                rows.write(part.movement.cellsAfter(extras, prefix + "movement", title, ""));
            }
            for (Section section : part.sections) {
                String suffix = section.otherUnit == null ? "" : "_" + section.otherUnit.word();
                for (Line line : section.lines) {
                    rows.write(line.answer.cellsAfter(extras, prefix + section.by + suffix, line.name, line.id));
                }
            }
        }
        rows.finish();
    }
}
