package hushcount.server.catalogue;

import hushcount.formats.input.BadInputException;
import hushcount.formats.input.EventLayout;
import hushcount.formats.input.EventReader;
import hushcount.formats.input.ParsedEvent;
import hushcount.server.admin.Refusal;
import java.io.IOException;
import java.io.InputStream;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads an operator's CSV, NDJSON or JSON. A bad record fails the whole, since sums without it would be wrong.
 *
 * @param field the key field that it describes
 * @param details those of {@link Catalogue#DETAILS} that are read; the input may lack any
 * @param renamed for the field or a detail, its name in the input
 */
public record CatalogueInput(String field, List<String> details, Map<String, String> renamed) {
    /** Old records often have only a year or a month. Databases write a time after the day. */
    private static final Pattern DATE = Pattern.compile("([0-9]{4}(-[0-9]{2}){0,2})([T ][0-9]{2}:.*)?");

    public void copy(InputStream in, CatalogueWriter out) throws IOException {
        try {
            copyRecords(in, out);
        } catch (BadInputException e) {
            throw new Refusal(400, "The catalogue was not stored: " + e.getMessage() + ".");
        }
    }

    private void copyRecords(InputStream in, CatalogueWriter out) throws IOException {
        List<String> columns = Stream.concat(Stream.of(field), details.stream()).toList();
        if (!columns.containsAll(renamed.keySet())) {
            throw new Refusal(400, "Only these columns can be given another name: " + String.join(", ", columns) + ".");
        }
        EventReader reader = EventReader.open(in, null, EventLayout.ofFields(columns, details, renamed));
        for (ParsedEvent record = reader.next(); record != null; record = reader.next()) {
            if (record.problem() != null) {
                throw new BadInputException(record.problem());
            }
            List<String> cells = new ArrayList<>(List.of(record.field(0).toString()));
            for (String detail : Catalogue.DETAILS) {
                int index = columns.lastIndexOf(detail);
                String text = index > 0 ? record.field(index).toString().strip() : "";
                cells.add(detail.equals(Catalogue.RELEASED) && !text.isEmpty() ? dateOf(text, record.line()) : text);
            }
            out.add(cells);
        }
        if (out.rows() == 0) {
            throw new BadInputException("it has no records");
        }
    }

    private static String dateOf(String text, long line) throws BadInputException {
        Matcher date = DATE.matcher(text);
        try {
            if (date.matches()) {
                var _ = LocalDate.parse((date.group(1) + "-01-01").substring(0, "2026-03-06".length()));
                return date.group(1);
            }
        } catch (DateTimeParseException e) {
            // Reported below.
        }
        throw new BadInputException("line %d: \"released\" (%s) must be a date such as 2026-03-06, a month or a year"
                .formatted(line, text));
    }
}
