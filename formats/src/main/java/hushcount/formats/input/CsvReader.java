package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.formats.input.ParsedEvent.Value;
import hushcount.wire.EventRules;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * CSV with a header, as spreadsheets save it: commas, semicolons or tabs, any line ends, empty rows, and column names in
 * any case. A later header replaces the first. A CSV library would let one unclosed quote swallow the rows after it.
 */
final class CsvReader implements EventReader {
    private static final Duration FOR_OPEN_QUOTE = Duration.ofSeconds(30);

    private static final Pattern YEAR_OR_TIMESTAMP = Pattern.compile("[0-9]{4}");

    private final Input input;
    private EventLayout layout;
    private ParsedEvent event;
    private final CsvRow row;
    /** The same row as a header would be read: with all its cells, however many the present header has. */
    private final CsvRow wholeRow;

    private @Nullable CsvHeader header;
    /** Null for a file of events. */
    private final @Nullable KeyFileRows keyRows;

    private byte[] headerText = {};
    private int separator = ',';
    private int headerCells;
    private boolean headerIsQuoted;

    private long line = 1;
    private boolean rowInUse;
    private boolean mayLackFields;
    /** Lines up to this one stand inside a quoted cell, and may as well be rows. */
    private long lastDoubtfulLine;

    private String doubt = "";
    private long lineOfLastOpenQuote;

    CsvReader(Input input, EventLayout layout) throws IOException {
        this.input = input;
        this.layout = layout;
        row = new CsvRow(input, layout, this::awaitRestOfCell);
        wholeRow = new CsvRow(input, layout, this::awaitRestOfCell);
        wholeRow.forgetPadding();
        event = new ParsedEvent(layout);
        keyRows = layout.listsKeys() ? new KeyFileRows(layout) : null;
        while (header == null && input.at(0) != Input.END) {
            readHeader();
            line += row.consume();
        }
    }

    private void readHeader() throws IOException {
        List<String> names = splitHeader();
        // Excel's own first line, "sep=;", has one name.
        if (!names.isEmpty() && !(names.size() == 1 && names.getFirst().startsWith("sep="))) {
            requireLineEnd();
            header = new CsvHeader(names, layout, line, mayLackFields);
            headerText = Arrays.copyOfRange(input.bytes(), input.start(), input.start() + row.length());
            headerCells = row.cells();
            headerIsQuoted = IntStream.range(0, headerCells).anyMatch(row::isQuoted);
            row.learnPadding();
        }
    }

    /** Without its line ends a file is one long header, and would pass for a file without events. */
    private void requireLineEnd() throws IOException {
        if (input.at(row.length()) == Input.END
                && YEAR_OR_TIMESTAMP.matcher(row.text()).find()) {
            throw new BadInputException("the CSV has no line ends, so all of it is its header; curl's -d strips them,"
                    + " and --data-binary does not");
        }
    }

    /** Takes the separator that gives the most cells. */
    private List<String> splitHeader() throws IOException {
        row.forgetPadding();
        int most = 0;
        for (char candidate : CsvHeader.SEPARATORS.toCharArray()) {
            boolean whole = row.scan(candidate, CsvRow.MOST_COLUMNS) == null;
            if (!whole && row.cells() == CsvRow.MOST_COLUMNS) {
                row.cutToFirstLine();
                requireLineEnd();
                throw new BadInputException("line " + line + ": the CSV header has more than 1,024 columns, the limit");
            }
            if (whole && row.cells() > most) {
                most = row.cells();
                separator = candidate;
            }
        }
        String fault = row.scan(separator, CsvRow.MOST_COLUMNS);
        if (fault != null) {
            row.cutToFirstLine();
            throw new BadInputException(
                    "line %d: in the CSV header (%s), %s".formatted(line, Excerpts.of(row.text()), fault));
        }
        return namesIn(row);
    }

    private static List<String> namesIn(CsvRow cells) {
        List<String> names = new ArrayList<>();
        Value name = new Value();
        for (int cell = 0; cell < cells.filledCells(); cell++) {
            cells.copy(cell, name);
            names.add(name.toString().strip());
        }
        return names;
    }

    @Override
    public void changeLayout(EventLayout other) throws BadInputException {
        layout = other;
        event = new ParsedEvent(other);
        header = header == null ? null : new CsvHeader(header.names(), other, line, false);
    }

    @Override
    public void allowAbsentFields() {
        mayLackFields = true;
    }

    @Override
    public RecordParser recordParser() {
        byte[] above = headerText;
        return (record, other) -> {
            ByteArrayOutputStream file = new ByteArrayOutputStream();
            file.writeBytes(above);
            file.write('\n');
            file.writeBytes(record);
            CsvReader reader =
                    new CsvReader(Input.of(new ByteArrayInputStream(file.toByteArray()), Arrivals.CERTAIN), other);
            ParsedEvent again = reader.next();
            if (again == null) {
                throw new BadInputException("the row reads like a header");
            }
            return again;
        };
    }

    @Override
    public @Nullable ParsedEvent next() throws IOException {
        while (true) {
            if (rowInUse) {
                line += row.consume();
                input.skipByteOrderMark();
            }
            rowInUse = input.at(0) != Input.END;
            if (!rowInUse || header == null) {
                if (keyRows != null) {
                    keyRows.requireNoDoubt();
                }
                return null;
            }
            String fault = row.scan(separator, headerCells);
            if (fault == null && row.filledCells() == 0) {
                continue;
            }
            fault = fault != null ? fault + adviceOnQuotes() : shapeFault(header);
            readRow(header, fault);
            if (fault != null && line > lastDoubtfulLine && endsInOtherHeader(header)) {
                throw new BadInputException(
                        "line " + line + " holds a row and then another header; of files that are joined,"
                                + " each must end with a line end");
            }
            // A header has no valid time, so a good event need not be asked.
            if ((event.problem() == null && !event.isSkipped() && !layout.listsKeys())
                    || !isHeader(header, fault == null)) {
                return event;
            }
            readHeader();
        }
    }

    /** Whether the line is a row, perhaps cut off after its time, whose last cell runs into a header unlike the present one. */
    private boolean endsInOtherHeader(CsvHeader columns) {
        List<String> cells = CsvHeader.splitAtAnySeparator(row.text().replace("\"", ""));
        int rowCells = layout.listsKeys()
                ? headerCells
                : IntStream.range(columns.columnOf(layout.timeSource()), cells.size())
                        .filter(cell -> isTime(cells.get(cell)))
                        .map(cell -> cell + 1)
                        .findFirst()
                        .orElse(headerCells);
        return CsvHeader.namesAllButOne(cells.stream().skip(rowCells).toList(), layout)
                && !CsvHeader.endsIn(row.text(), new String(headerText, UTF_8));
    }

    /** Users choose what a cell holds, so nothing inside one, and no row with a time, may pass for a header. */
    private boolean isHeader(CsvHeader columns, boolean fitsHeader) throws IOException {
        if (line <= lastDoubtfulLine) {
            return false;
        }
        boolean splits = wholeRow.scan(separator, CsvRow.MOST_COLUMNS) == null;
        if (!splits || (wholeRow.cells() == 1 && (keyRows == null || headerCells > 1))) {
            return CsvHeader.isHeader(CsvHeader.splitAtAnySeparator(row.text()), layout);
        }
        List<String> cells = namesIn(wholeRow);
        if (keyRows != null) {
            Supplier<KeyFileRows.Place> place = () -> new KeyFileRows.Place(line, row.text());
            if (wholeRow.cells() == 1 && !wholeRow.isQuoted(0)) {
                KeyFileRows.requireNoOtherSeparator(columns, cells.getFirst(), place);
            }
            return keyRows.isHeader(columns, cells, fitsHeader, place);
        }
        return CsvHeader.isHeader(cells, layout) && !hasTime(columns, cells);
    }

    private boolean hasTime(CsvHeader columns, List<String> cells) {
        return cells.stream()
                .skip(columns.columnOf(layout.timeSource()))
                .limit(1)
                .anyMatch(this::isTime);
    }

    private boolean isTime(String cell) {
        return layout.timeFormat().accepts(cell.strip().getBytes(UTF_8));
    }

    /** For a row that could not be split. */
    private String adviceOnQuotes() throws IOException {
        row.cutToFirstLine();
        if (layout.has(CsvHabit.BACKSLASH_QUOTES) || layout.has(CsvHabit.BACKSLASHES)) {
            return "";
        }
        if (row.text().contains("\\\"")) {
            return ". If a backslash escapes a quote, as with Spark's default for its option escape, give "
                    + CsvHabit.BACKSLASH_QUOTES.option();
        }
        return separator == '\t' && row.text().contains("\"")
                ? ". For a database's dump, which quotes nothing, give " + CsvHabit.BACKSLASHES.option()
                : "";
    }

    private @Nullable String shapeFault(CsvHeader columns) {
        if (row.lines() > 1 && line > lastDoubtfulLine && countRows(row.text().lines()) > 1) {
            lastDoubtfulLine = line + row.lines() - 1;
            doubt = "a quote on line %d is closed only on line %d, but these lines look like rows; a cell that holds"
                            .formatted(line, lastDoubtfulLine)
                    + " a quote must be in quotes, with its own doubled";
        }
        if (line <= lastDoubtfulLine) {
            return doubt;
        }
        String widthFault = widthFault(columns);
        if (widthFault != null) {
            return widthFault;
        }
        if (!layout.listsKeys() && row.isSpacedUnlikeHeader()) {
            return "a space follows each separator, but not in the header; write the header likewise, or put values"
                    + " that start with a space in quotes";
        }
        return null;
    }

    /**
     * An unquoted {@code 10,000 Days} moves the cells after it. If the last of them is empty, the row has the very bytes of a sound
     * one that ends in a separator, and no number of other rows can tell which it is.
     */
    private @Nullable String widthFault(CsvHeader columns) {
        int named = columns.namedColumns();
        if (layout.has(CsvHabit.SPARE_SEPARATOR) && row.width() != headerCells + 1) {
            return "the row has %d cells, and with %s it must have %d"
                    .formatted(row.width(), CsvHabit.SPARE_SEPARATOR.option(), headerCells + 1);
        }
        if (row.filledCells() > named) {
            return "the row has a value past the header's last name; a cell that holds the separator needs quotes,"
                    + " and a column needs a name";
        }
        if (layout.has(CsvHabit.SPARE_SEPARATOR) || row.width() == named || row.width() == headerCells) {
            return null;
        }
        return "the row has %d cells, and the header %d".formatted(row.width(), headerCells)
                + (row.width() < named ? "" : "; a cell that holds the separator needs quotes")
                + (row.width() == headerCells + 1
                        ? ". If every row ends in a separator, give " + CsvHabit.SPARE_SEPARATOR.option()
                        : "");
    }

    /**
     * A stray quote before sound rows, and a cell with forged rows whose writer has paused, can be the same bytes. To wait for ever
     * would hold up the first, and to read on would count a listener's title as events. So the input fails.
     */
    private void awaitRestOfCell(String rowText, int offset) throws IOException {
        if (lineOfLastOpenQuote != line) {
            lineOfLastOpenQuote = line;
            input.arrivals().noteOpenQuote(line);
        }
        if (!input.comesWithin(offset, FOR_OPEN_QUOTE)
                && countRows(rowText.lines().skip(1)) > 0) {
            throw new BadInputException(
                    "line %d opens a quote that is not closed after %d s, and the lines after it may be rows or a cell's text."
                                    .formatted(line, FOR_OPEN_QUOTE.toSeconds())
                            + " Nothing from that line on was taken. If no cell holds a line end, send it again with"
                            + " --one-line-rows");
        }
    }

    /** The lines that would each pass for a row, if quotes meant nothing. */
    private long countRows(Stream<String> lines) {
        CsvHeader columns = header;
        if (columns == null) {
            return 0;
        }
        return lines.map(this::splitIgnoringQuotes)
                .filter(cells -> cells.size() >= Math.max(2, columns.namedColumns()))
                .filter(cells -> layout.listsKeys()
                        || cells.stream()
                                .skip(columns.columnOf(layout.timeSource()))
                                .anyMatch(this::isTime))
                .count();
    }

    private List<String> splitIgnoringQuotes(String text) {
        return List.of(text.replace("\"", "").split("\\" + Character.toString(separator), -1));
    }

    private void readRow(CsvHeader columns, @Nullable String fault) throws IOException {
        event.begin(line);
        if (fault != null) {
            event.refuse(fault);
            row.cutToFirstLine();
        } else {
            for (int source = 0; source < layout.sources().size(); source++) {
                if (columns.columnOf(source) == CsvHeader.ABSENT) {
                    continue;
                }
                Value value = event.open(source);
                row.copy(columns.columnOf(source), value);
                if (layout.listsKeys() && columns.isOfCounts()) {
                    event.noteFromAnswer();
                    CsvCells.removeFormulaGuard(value);
                } else if (layout.isFreeText(source)) {
                    CsvCells.emptyIfNull(value, row.isQuoted(columns.columnOf(source)));
                }
                String cellFault = checkCell(columns, source, value);
                if (cellFault != null) {
                    event.refuse(source, cellFault);
                }
            }
            refuseValuesUnderOtherNames(columns);
            event.finish();
        }
        event.setRaw(input.bytes(), input.start(), input.start() + row.length());
    }

    private void refuseValuesUnderOtherNames(CsvHeader columns) {
        for (int column : columns.otherNamed) {
            String name = columns.names().get(column);
            int source = layout.sourceWithOtherNames();
            if (event.value(source).length <= 0 && column < row.cells()) {
                Value other = new Value();
                row.copy(column, other);
                CsvCells.emptyIfNull(other, row.isQuoted(column));
                if (other.length > 0
                        && (columns.columnOf(source) != CsvHeader.ABSENT || layout.isTelling(other.toString()))) {
                    event.refuse(source, layout.adviceIfMeant(source, name));
                }
            }
        }
    }

    private @Nullable String checkCell(CsvHeader columns, int source, Value value) {
        if (value.length > ParsedEvent.MOST_VALUE_BYTES) {
            return null;
        }
        if (!EventRules.isWellFormed(value.bytes, 0, value.length)) {
            return "is not valid UTF-8; save the file as CSV UTF-8";
        }
        if (layout.listsKeys() && columns.isOfCounts()) {
            return null;
        }
        boolean quoted = row.isQuoted(columns.columnOf(source));
        String fault = layout.mayBeEmpty(source) ? null : checkNeededCell(source, value, quoted);
        if (fault != null || event.isTime(source)) {
            return fault;
        }
        if (separator == '\t'
                && !value.spellsNull
                && !layout.has(CsvHabit.BACKSLASHES)
                && !layout.has(CsvHabit.BACKSLASH_QUOTES)
                && !layout.has(CsvHabit.AS_WRITTEN)) {
            fault = CsvCells.checkBetweenTabs(value, quoted, headerIsQuoted);
        }
        return fault != null ? fault : CsvCells.checkAlteration(value, layout, source);
    }

    private @Nullable String checkNeededCell(int source, Value value, boolean quoted) {
        boolean isId = layout.mayHold(source, EventLayout.USER_PART) || layout.mayHold(source, EventLayout.ID_PART);
        value.spellsNull = CsvCells.spellsNull(value, quoted, isId);
        if (event.isTime(source)) {
            return value.spellsNull ? "is null" : null;
        }
        String fault = CsvCells.checkAny(value, quoted);
        return fault == null && isId ? CsvCells.checkId(value, quoted) : fault;
    }
}
