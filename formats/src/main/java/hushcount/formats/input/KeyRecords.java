package hushcount.formats.input;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file of keys or a catalogue, alike in every format. A bad record fails the whole file, since a sum without it would be
 * wrong.
 *
 * <p>A padded key such as {@code " US "} is another key to the cluster, and reads as pure noise. So spaces around a value are
 * taken off, except in rows that hushcount wrote, whose keys are exact.
 */
public final class KeyRecords {
    private final EventLayout layout;
    private final EventReader reader;
    private final boolean keepsSpaces;
    private final UnseenNames unseen;
    private final List<String> values = new ArrayList<>();
    private final List<String> doubts = new ArrayList<>();
    private final AlteredIds alteredIds = new AlteredIds(doubts::add);
    private @Nullable ParsedEvent record;
    private long trimmedKeys;
    private long nullWords;

    /** @param layout one of {@link EventLayout#ofFields} */
    public KeyRecords(InputStream in, EventLayout layout, boolean keepsSpaces) throws IOException {
        this.layout = layout;
        this.keepsSpaces = keepsSpaces;
        reader = EventReader.open(in, null, layout);
        unseen = UnseenNames.ofRenamedFields(layout);
    }

    /** Moves to the next record, and returns false at the end. */
    public boolean next() throws IOException {
        ParsedEvent next = reader.next();
        if (next == null) {
            requireRenamedFields();
            return false;
        }
        if (next.problem() != null) {
            throw new BadInputException(next.problem(), next.missingSource() != EventLayout.UNREAD);
        }
        record = next;
        unseen.note(next);
        alteredIds.note(next);
        values.clear();
        for (int field = 0; field < layout.fieldCount(); field++) {
            values.add(textOf(next, field));
        }
        return true;
    }

    /** A CSV header has been checked already. JSON has none, and a record may leave an empty value out. */
    private void requireRenamedFields() throws BadInputException {
        if (!unseen.names().isEmpty()) {
            throw new BadInputException("no record has " + Excerpts.ofNames(unseen.names()));
        }
    }

    private String textOf(ParsedEvent record, int field) throws BadInputException {
        int source = record.sourceOfField(field);
        String text = record.field(field).toString();
        nullWords += record.field(field).wasNullWord ? 1 : 0;
        if (keepsSpaces || record.isFromAnswer()) {
            return text;
        }
        String trimmed = withoutOuterSpaces(text);
        if (!layout.isFreeText(source) && trimmed.length() < text.length()) {
            trimmedKeys++;
            if (trimmed.isEmpty()) {
                throw new BadInputException("line %d: \"%s\" has only spaces"
                        .formatted(record.line(), layout.sources().get(source)));
            }
        }
        return trimmed;
    }

    /** Text that was copied from a page brings no-break spaces, and a fixed-width export zero bytes. */
    public static String withoutOuterSpaces(String text) {
        int from = 0;
        int to = text.length();
        while (from < to && isSpace(text.charAt(from))) {
            from++;
        }
        while (from < to && isSpace(text.charAt(to - 1))) {
            to--;
        }
        return text.substring(from, to);
    }

    private static boolean isSpace(char c) {
        return Character.isWhitespace(c) || Character.isSpaceChar(c) || c == 0;
    }

    /** Empty if the field is optional and the record lacks it, or if it has {@link #items}. */
    public String value(int field) {
        return values.get(field);
    }

    /** Whether the record has the field at all, even if empty. */
    public boolean has(int field) {
        return record != null && record.has(record.sourceOfField(field));
    }

    /** The elements of a field that is a JSON array, in a layout {@link EventLayout#withArrays}; else none. */
    public List<String> items(int field) {
        return record == null ? List.of() : record.field(field).items;
    }

    public long line() {
        return record == null ? 0 : record.line();
    }

    /** Sentences that tell the user what was not read as it stood. */
    public List<String> notes() {
        return Stream.of(
                        doubts,
                        note(
                                trimmedKeys,
                                "Keys read without their outer spaces: %,d. If events have those too, give --keep-spaces."),
                        note(
                                nullWords,
                                "Cells such as NULL or None that were read as empty: %,d. If one is a name, put it in quotes."))
                .flatMap(List::stream)
                .toList();
    }

    private static List<String> note(long count, String sentence) {
        return count == 0 ? List.of() : List.of(String.format(Locale.ROOT, sentence, count));
    }
}
