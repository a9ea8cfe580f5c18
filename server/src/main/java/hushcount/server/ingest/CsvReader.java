package hushcount.server.ingest;

import hushcount.server.ingest.ParsedEvent.Value;
import hushcount.wire.EventRules;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * CSV with a header, as spreadsheets save it: commas, semicolons or tabs, any line ends, empty rows, and column names in
 * any case. A CSV library would let one unclosed quote swallow the rows after it.
 */
final class CsvReader implements EventReader {
    private static final String SEPARATORS = ",;\t|";

    private final Input input;
    private final CsvRow row;
    private final ParsedEvent event;
    private final int[] columnOfSource;
    private int separator = ',';
    private int namedColumns;
    private int allColumns;
    private long line = 1;
    private boolean rowInUse;

    CsvReader(Input input, EventLayout layout) throws IOException {
        this.input = input;
        row = new CsvRow(input);
        event = new ParsedEvent(layout);
        columnOfSource = new int[layout.sources().size()];
        while (namedColumns == 0 && input.at(0) != Input.END) {
            List<String> names = splitHeader();
            // Excel's own first line, "sep=;", has one name.
            if (!names.isEmpty() && !(names.size() == 1 && names.getFirst().startsWith("sep="))) {
                useHeader(names, layout.sources());
            }
            line += row.consume();
        }
    }

    /** Takes the separator that gives the most cells. */
    private List<String> splitHeader() throws IOException {
        int most = 0;
        for (int i = 0; i < SEPARATORS.length(); i++) {
            if (row.scan(SEPARATORS.charAt(i), CsvRow.MOST_COLUMNS) == null && row.cells() > most) {
                most = row.cells();
                separator = SEPARATORS.charAt(i);
            }
        }
        String fault = row.scan(separator, CsvRow.MOST_COLUMNS);
        if (fault != null) {
            throw new BadInputException("line " + line + ": in the CSV header, " + fault);
        }
        List<String> names = new ArrayList<>();
        Value name = new Value();
        for (int cell = 0; cell < row.filledCells(); cell++) {
            row.copy(cell, name);
            names.add(name.toString().strip());
        }
        return names;
    }

    private void useHeader(List<String> names, List<String> sources) throws BadInputException {
        namedColumns = names.size();
        allColumns = row.cells();
        row.learnPadding();
        for (int source = 0; source < sources.size(); source++) {
            String wanted = sources.get(source);
            Predicate<String> fits = names.contains(wanted)
                    ? wanted::equals
                    : name -> spaced(name).equalsIgnoreCase(spaced(wanted));
            int[] columns = IntStream.range(0, names.size())
                    .filter(i -> fits.test(names.get(i)))
                    .toArray();
            if (columns.length != 1) {
                String fault = columns.length == 0 ? "no column" : "more than one column";
                throw new BadInputException(
                        "line %d: the CSV header has %s \"%s\"; it needs %s, with no title or comment above them"
                                .formatted(line, fault, wanted, String.join(", ", sources)));
            }
            columnOfSource[source] = columns[0];
        }
    }

    /** A spreadsheet's "Event ID" is {@code event_id}. */
    private static String spaced(String name) {
        return name.replace('_', ' ');
    }

    @Override
    public @Nullable ParsedEvent next() throws IOException {
        while (true) {
            if (rowInUse) {
                line += row.consume();
            }
            rowInUse = input.at(0) != Input.END;
            if (!rowInUse) {
                return null;
            }
            String fault = row.scan(separator, allColumns);
            if (fault != null || row.filledCells() > 0) {
                return readRow(fault);
            }
        }
    }

    private ParsedEvent readRow(@Nullable String scanFault) throws IOException {
        event.begin(line);
        if (scanFault != null || row.cells() < namedColumns) {
            event.refuse(
                    scanFault != null
                            ? scanFault
                            : "the row has " + row.cells() + " cells, and the header " + namedColumns);
            row.cutToFirstLine();
        } else {
            for (int source = 0; source < columnOfSource.length; source++) {
                Value value = event.open(source);
                row.copy(columnOfSource[source], value);
                if (value.length <= ParsedEvent.MOST_VALUE_BYTES
                        && !EventRules.isWellFormed(value.bytes, 0, value.length)) {
                    event.refuse(source, "is not valid UTF-8; save the file as CSV UTF-8");
                }
            }
            event.finish();
        }
        event.setRaw(input.bytes(), input.start(), input.start() + row.length());
        return event;
    }
}
