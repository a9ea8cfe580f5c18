package hushcount.server.catalogue;

import hushcount.formats.input.BadInputException;
import hushcount.formats.input.EventLayout;
import hushcount.formats.input.KeyRecords;
import hushcount.server.admin.Refusal;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads an operator's CSV, NDJSON or JSON. A record that lists several artists becomes a row for each.
 *
 * @param field the key field that it describes
 * @param details those of {@link Catalogue#DETAILS} that are read; the input may lack any that is not renamed
 * @param renamed for the field or a detail, its name in the input
 * @param separators for a detail, what stands between several values in one cell
 * @param dateFormat the pattern of release dates that do not start with their year
 * @param keepsSpaces whether spaces around the field's values are part of them
 */
public record CatalogueInput(
        String field,
        List<String> details,
        Map<String, String> renamed,
        Map<String, String> separators,
        @Nullable String dateFormat,
        boolean keepsSpaces) {

    /** Returns warnings about cells that may mean something else than they were read as. */
    public List<String> copy(InputStream in, CatalogueWriter out) throws IOException {
        try {
            return copyRecords(in, out);
        } catch (BadInputException e) {
            throw new Refusal(400, "The catalogue was not stored: " + e.getMessage() + ".");
        }
    }

    private List<String> copyRecords(InputStream in, CatalogueWriter out) throws IOException {
        List<String> columns = Stream.concat(Stream.of(field), details.stream()).toList();
        if (!columns.containsAll(renamed.keySet())) {
            throw new Refusal(400, "Only these columns can be given another name: " + String.join(", ", columns) + ".");
        }
        if (!details.containsAll(separators.keySet())) {
            throw new Refusal(400, "Only these columns can be split: " + String.join(", ", details) + ".");
        }
        ReleaseDates dates = new ReleaseDates(dateFormat);
        List<ListCells> lists = Catalogue.DETAILS.stream()
                .map(detail -> new ListCells(detail, separators.get(detail)))
                .toList();
        KeyRecords records = new KeyRecords(
                in, EventLayout.ofFields(columns, details, renamed).withArrays(), keepsSpaces);
        List<List<String>> previous = List.of();
        while (records.next()) {
            List<List<String>> values = new ArrayList<>(List.of(List.of(records.value(0))));
            for (int detail = 0; detail < lists.size(); detail++) {
                String name = Catalogue.DETAILS.get(detail);
                int index = columns.lastIndexOf(name);
                List<String> names =
                        index > 0 ? lists.get(detail).split(records.value(index), records.items(index)) : List.of("");
                values.add(name.equals(Catalogue.RELEASED) ? datesOf(names, dates, records.line()) : names);
            }
            // An export repeats a track for each region, and its artists times its regions could pass the limit of
            // rows.
            if (rowCount(values, records.line()) == 1 || !values.equals(previous)) {
                addEachCombination(values, new ArrayList<>(), out);
            }
            previous = values;
        }
        if (out.rows() == 0) {
            throw new BadInputException("it has no records");
        }
        return Stream.concat(lists.stream().flatMap(list -> list.note().stream()), records.notes().stream())
                .toList();
    }

    private static long rowCount(List<List<String>> values, long line) throws BadInputException {
        long rows = 1;
        for (List<String> names : values) {
            rows *= names.size();
            if (rows > CatalogueWriter.MOST_ROWS_OF_ITEM) {
                throw new BadInputException(
                        "line %d: its lists make more than 1,000 records, the limit for one id".formatted(line));
            }
        }
        return rows;
    }

    /** A filter by an artist and a label must find the track under each pair. */
    private static void addEachCombination(List<List<String>> values, List<String> row, CatalogueWriter out)
            throws IOException {
        if (row.size() == values.size()) {
            out.add(row);
            return;
        }
        for (String value : values.get(row.size())) {
            row.add(value);
            addEachCombination(values, row, out);
            row.removeLast();
        }
    }

    private static List<String> datesOf(List<String> texts, ReleaseDates dates, long line) throws BadInputException {
        List<String> read = new ArrayList<>();
        for (String text : texts) {
            read.add(
                    text.isEmpty()
                            ? ""
                            : dates.read(text)
                                    .orElseThrow(() -> new BadInputException(
                                            "line %d: \"released\" (%s) must be a date such as 2026-03-06, a month or a year, or fit the pattern of --date-format, such as M/d/yyyy"
                                                    .formatted(line, text))));
        }
        return read;
    }
}
