package hushcount.server.catalogue;

import hushcount.formats.input.BadInputException;
import hushcount.formats.input.CsvHabit;
import hushcount.formats.input.EventLayout;
import hushcount.formats.input.KeyRecords;
import hushcount.server.admin.Refusal;
import java.io.IOException;
import java.io.InputStream;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads an operator's CSV, NDJSON or JSON. A record that lists several artists becomes a row for each.
 *
 * @param field the key field that it describes
 * @param details those of {@link Catalogue#DETAILS} that are read, and perhaps {@link #WITHDRAWN}; the input may lack any that is not renamed
 * @param renamed for the field or a detail, its name in the input
 * @param separators for a detail, what stands between several values in one cell
 * @param dateFormat the pattern of release dates that do not start with their year
 * @param keepsSpaces whether spaces around the field's values are part of them
 * @param today the embargo's day in UTC
 */
public record CatalogueInput(
        String field,
        List<String> details,
        Map<String, String> renamed,
        Map<String, String> separators,
        @Nullable String dateFormat,
        boolean keepsSpaces,
        Set<CsvHabit> habits,
        LocalDate today) {
    /** So many records are read ahead, to see which columns hold lists. */
    private static final int FIRST_RECORDS = 200;

    /** The column that takes a record's item out in a file of changes, and leaves the record out of a whole one. */
    public static final String WITHDRAWN = "withdrawn";

    /** What else a column of release dates is called, in lower case and without spaces or punctuation. */
    private static final Pattern OTHER_NAME_OF_RELEASED = Pattern.compile(
            ".*(released|embargo|(release|street)(date|day|time|year|at$|on$|ts$|dt$|utc)).*|(date|time)(of)?release");

    /** Takes the records as rows: the item, and then each of {@link Catalogue#DETAILS}. */
    public interface Sink {
        void add(List<String> cells) throws IOException;

        /** Comes only if {@link #WITHDRAWN} is among the details. */
        default void withdraw(String item) {}

        /** Comes after a record's rows, if it does not have some columns at all, not even as empty text. */
        default void lacks(String item, List<String> columns) {}

        default void end() throws IOException {}
    }

    private record Cells(List<String> values, List<List<String>> items, List<String> lacking, long line) {
        static Cells of(KeyRecords record, List<String> columns) {
            Cells cells = new Cells(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), record.line());
            for (int column = 0; column < columns.size(); column++) {
                if (!record.has(column)) {
                    cells.lacking.add(columns.get(column));
                }
                cells.values.add(record.value(column));
                cells.items.add(record.items(column));
            }
            return cells;
        }
    }

    /** Returns warnings about cells that may mean something else than they were read as. */
    public List<String> copy(InputStream in, Sink out) throws IOException {
        try {
            return copyRecords(in, out);
        } catch (BadInputException e) {
            throw new Refusal(400, "The catalogue was not stored: " + e.getMessage() + ".");
        }
    }

    private List<String> copyRecords(InputStream in, Sink out) throws IOException {
        List<String> columns = Stream.concat(Stream.of(field), details.stream()).toList();
        if (!columns.containsAll(renamed.keySet())) {
            throw new Refusal(400, "Only these columns can be given another name: " + String.join(", ", columns) + ".");
        }
        if (!details.containsAll(separators.keySet())) {
            throw new Refusal(400, "Only these columns can be split: " + String.join(", ", details) + ".");
        }
        ReleaseDates dates = new ReleaseDates(dateFormat, today);
        List<ListCells> lists = Catalogue.DETAILS.stream()
                .map(detail ->
                        new ListCells(detail, separators.getOrDefault(detail, separators.get(nameColumnOf(detail)))))
                .toList();
        KeyRecords records = new KeyRecords(
                in,
                EventLayout.ofFields(columns, details, renamed)
                        .withArrays()
                        .withFlag(renamed.getOrDefault(WITHDRAWN, WITHDRAWN))
                        .withOtherNames(Catalogue.RELEASED, OTHER_NAME_OF_RELEASED, dates::looksLikeComing)
                        .withHabits(habits),
                keepsSpaces);
        List<List<String>> previous = List.of();
        Deque<Cells> ahead = new ArrayDeque<>();
        while (ahead.size() < FIRST_RECORDS && records.next()) {
            ahead.add(Cells.of(records, columns));
        }
        if (ahead.isEmpty()) {
            throw new BadInputException("it has no records");
        }
        details.stream()
                .filter(Catalogue.DETAILS::contains)
                .forEach(detail -> lists.get(Catalogue.DETAILS.indexOf(detail))
                        .learnFrom(ahead.stream().map(cells -> cells.values.get(columns.lastIndexOf(detail)))));
        int withdrawn = columns.lastIndexOf(WITHDRAWN);
        while (!ahead.isEmpty() || records.next()) {
            Cells record = ahead.isEmpty() ? Cells.of(records, columns) : ahead.remove();
            if (withdrawn > 0 && isTrue(record.values.get(withdrawn), record.line)) {
                out.withdraw(record.values.getFirst());
                continue;
            }
            List<List<String>> values = new ArrayList<>(List.of(List.of(record.values.getFirst())));
            for (int detail = 0; detail < lists.size(); detail++) {
                String name = Catalogue.DETAILS.get(detail);
                int index = columns.lastIndexOf(name);
                List<String> names = index > 0
                        ? lists.get(detail).split(record.values.get(index), record.items.get(index), record.line)
                        : List.of("");
                values.add(name.equals(Catalogue.RELEASED) ? datesOf(names, dates, record.line) : names);
            }
            // An export repeats a track for each region, and its artists times its regions could pass the limit of
            // rows.
            if (rowCount(values, record.line) == 1 || !values.equals(previous)) {
                for (List<String> row : rowsOf(values)) {
                    out.add(row);
                }
            }
            if (!record.lacking.isEmpty()) {
                out.lacks(record.values.getFirst(), record.lacking);
            }
            previous = values;
        }
        for (ListCells column : lists) {
            column.requireNoUnsplitLists();
        }
        out.end();
        return Stream.concat(lists.stream().flatMap(ListCells::notes), records.notes().stream())
                .toList();
    }

    private static boolean isTrue(String cell, long line) throws BadInputException {
        return switch (cell.toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "1" -> true;
            case "false", "f", "no", "0", "" -> false;
            default ->
                throw new BadInputException("line %d: \"%s\" must be true, false or empty".formatted(line, WITHDRAWN));
        };
    }

    /** The column whose values go one to one with this column's: that of the names for ids, and otherwise itself. */
    private static String nameColumnOf(String detail) {
        return Catalogue.NAME_COLUMNS.getOrDefault(detail, detail);
    }

    /** The same for a place in a record's values, which start with the item. */
    private static int partnerOf(int cell) {
        return cell == 0 ? 0 : 1 + Catalogue.DETAILS.indexOf(nameColumnOf(Catalogue.DETAILS.get(cell - 1)));
    }

    private static long rowCount(List<List<String>> values, long line) throws BadInputException {
        long rows = 1;
        for (int cell = 0; cell < values.size(); cell++) {
            List<String> own = values.get(cell);
            if (partnerOf(cell) == cell) {
                rows *= own.size();
            } else if (!own.equals(List.of(""))
                    && own.size() != values.get(partnerOf(cell)).size()) {
                String column = Catalogue.DETAILS.get(cell - 1);
                throw new BadInputException("line %d: \"%s\" must have one id for each %s, in the same order"
                        .formatted(line, column, nameColumnOf(column)));
            }
            if (rows > CatalogueWriter.MOST_ROWS_OF_ITEM) {
                throw new BadInputException(
                        "line %d: its lists make more than 1,000 records, the limit for one id".formatted(line));
            }
        }
        return rows;
    }

    /** Each combination, since a filter by an artist and a label must find the track under each pair. An id stays with its name. */
    private static List<List<String>> rowsOf(List<List<String>> values) {
        List<List<String>> rows = new ArrayList<>(1);
        addEachCombination(values, new int[values.size()], new ArrayList<>(), rows);
        return rows.size() == 1 ? rows : rows.stream().distinct().toList();
    }

    private static void addEachCombination(
            List<List<String>> values, int[] chosen, List<String> row, List<List<String>> rows) {
        int cell = row.size();
        if (cell == values.size()) {
            rows.add(List.copyOf(row));
            return;
        }
        List<String> own = values.get(cell);
        for (chosen[cell] = 0; chosen[cell] < own.size(); chosen[cell]++) {
            if (own.size() == 1 || chosen[cell] == chosen[partnerOf(cell)]) {
                row.add(own.get(chosen[cell]));
                addEachCombination(values, chosen, row, rows);
                row.removeLast();
            }
        }
    }

    private static List<String> datesOf(List<String> texts, ReleaseDates dates, long line) throws BadInputException {
        List<String> read = new ArrayList<>();
        for (String text : texts) {
            try {
                read.add(text.isEmpty() ? "" : dates.read(text));
            } catch (BadInputException e) {
                throw new BadInputException("line %d: \"released\" (%s) %s".formatted(line, text, e.getMessage()));
            }
        }
        // Which of its names go with which date cannot be known, and each would be shown from the earliest.
        if (read.stream().distinct().count() > 1 && read.stream().anyMatch(dates::mayBeToCome)) {
            throw new BadInputException(
                    "line %d: \"released\" has several dates, and one is still to come. Give a record for each"
                            .formatted(line));
        }
        return read;
    }
}
