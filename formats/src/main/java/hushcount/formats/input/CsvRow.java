package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.formats.input.ParsedEvent.Value;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the cells of the row at the start of the input, without consuming it, so that a bad row can be cut short. */
final class CsvRow {
    static final int MOST_COLUMNS = 1024;

    private final Input input;
    private final boolean isOneLine;
    private final boolean isDump;
    private final boolean takesLists;
    private final boolean escapesQuotes;
    private final OpenQuotes openQuotes;
    private final int[] starts = new int[MOST_COLUMNS];
    private final int[] ends = new int[MOST_COLUMNS];
    private final boolean[] quoted = new boolean[MOST_COLUMNS];
    private final boolean[] hadSpaces = new boolean[MOST_COLUMNS];
    private final boolean[] padded = new boolean[MOST_COLUMNS];
    private int cells;
    private int filledCells;
    private int width;
    private int length;
    private int lines;

    /** Is told when a pipe pauses inside a cell of several lines. */
    interface OpenQuotes {
        /** Returns if the row is to be read on, however long that takes. The pause comes before the offset. */
        void awaitRest(String rowText, int offset) throws IOException;
    }

    CsvRow(Input input, EventLayout layout, OpenQuotes openQuotes) {
        isOneLine = layout.hasOneLineRows();
        isDump = layout.has(CsvHabit.BACKSLASHES);
        escapesQuotes = layout.has(CsvHabit.BACKSLASH_QUOTES);
        takesLists = layout.takesArrays();
        this.openQuotes = openQuotes;
        this.input = input;
    }

    /** For a header, around whose names spaces never count. */
    void forgetPadding() {
        Arrays.fill(padded, true);
    }

    /** Spaces around a cell are part of its value, except in columns where this row, the header, has them too. */
    void learnPadding() {
        System.arraycopy(hadSpaces, 0, padded, 0, cells);
    }

    /** Returns what is wrong with the row, or null. Cells past the most must be empty. */
    @Nullable
    String scan(int separator, int mostCells) throws IOException {
        cells = filledCells = width = 0;
        lines = 1;
        for (int offset = 0; ; offset++) {
            width++;
            boolean trim = cells == mostCells || padded[cells];
            int cellStart = offset;
            offset = trim ? pastSpaces(offset) : offset;
            boolean inQuotes = !isDump && input.at(offset) == '"';
            int from = inQuotes ? offset + 1 : offset;
            int to = inQuotes ? closingQuote(from) : isDump ? escapedEnd(from, separator) : plainEnd(from, separator);
            if (inQuotes && input.at(to) != '"') {
                return "a quote is never closed";
            }
            offset = inQuotes ? to + 1 : to;
            if (trim) {
                offset = pastSpaces(offset);
                while (!inQuotes && to > from && input.at(to - 1) == ' ') {
                    to--;
                }
            }
            if (cells < mostCells) {
                hadSpaces[cells] = offset - cellStart > to - from + (inQuotes ? 2 : 0);
                starts[cells] = from;
                ends[cells] = to;
                quoted[cells++] = inQuotes;
                filledCells = isBlank(from, to) ? filledCells : cells;
            } else if (!isBlank(from, to)) {
                return "the row has more than " + mostCells + " cells; a cell that holds the separator needs quotes";
            }
            int next = input.at(offset);
            if (next == Input.TOO_FAR) {
                return EventReader.TOO_LONG;
            } else if (isLineEnd(next)) {
                length = offset;
                return null;
            } else if (next != separator) {
                return "a quote is never closed, or one inside a cell is not doubled";
            }
        }
    }

    private int pastSpaces(int from) throws IOException {
        int offset = from;
        while (input.at(offset) == ' ') {
            offset++;
        }
        return offset;
    }

    private int plainEnd(int from, int separator) throws IOException {
        int offset = from;
        for (int b = input.at(offset); b != separator && !isLineEnd(b); b = input.at(offset)) {
            offset++;
        }
        return offset;
    }

    /** MySQL escapes a separator or a line end with a backslash before that very character. */
    private int escapedEnd(int from, int separator) throws IOException {
        int offset = from;
        for (int b = input.at(offset); b != separator && !isLineEnd(b); b = input.at(++offset)) {
            if (b == '\\' && input.at(offset + 1) >= 0 && !(isOneLine && isLineEnd(input.at(offset + 1)))) {
                lines += input.at(++offset) == '\n' ? 1 : 0;
            }
        }
        return offset;
    }

    private int closingQuote(int from) throws IOException {
        boolean spansLines = false;
        for (int offset = from; ; offset++) {
            int b = input.at(offset);
            if (b == '\\' && escapesQuotes && isQuoteOrBackslash(input.at(offset + 1))) {
                offset++;
                continue;
            }
            if (b < 0 || (b == '"' && input.at(offset + 1) != '"')) {
                return offset;
            }
            if (isLineEnd(b) && isOneLine) {
                return offset;
            }
            spansLines |= isLineEnd(b);
            if (spansLines && !input.comesSoon(offset + 1)) {
                openQuotes.awaitRest(text(offset + 1), offset + 1);
            }
            offset += b == '"' ? 1 : 0;
            lines += b == '\n' || (b == '\r' && input.at(offset + 1) != '\n') ? 1 : 0;
        }
    }

    private static boolean isQuoteOrBackslash(int b) {
        return b == '"' || b == '\\';
    }

    private boolean isBlank(int from, int to) throws IOException {
        for (int offset = from; offset < to; offset++) {
            if (!Input.isBlank(input.at(offset))) {
                return false;
            }
        }
        return true;
    }

    private static boolean isLineEnd(int b) {
        return b == '\n' || b == '\r' || b < 0;
    }

    /** Makes the row its first line alone, so that a stray quote cannot swallow the rows after it. */
    void cutToFirstLine() throws IOException {
        length = plainEnd(0, '\n');
        lines = 1;
    }

    /** Moves past the row and its line end, and returns the number of lines that it had. */
    int consume() throws IOException {
        if (input.at(length) == Input.TOO_FAR) {
            input.skipLine();
        } else {
            input.consume(length + (input.at(length) == '\r' && input.at(length + 1) == '\n' ? 2 : 1));
        }
        return lines;
    }

    /** Copies a cell's text, stopping just past the length limit. */
    void copy(int cell, Value value) {
        byte[] bytes = input.bytes();
        int end = input.start() + ends[cell];
        int count = 0;
        boolean unescapes = isDump && !isDumpsNull(cell) && !(takesLists && isClickHousesList(cell));
        for (int at = input.start() + starts[cell]; at < end && count <= ParsedEvent.MOST_VALUE_BYTES; at++) {
            byte b = bytes[at];
            if (b == '\\' && at + 1 < end && unescapes) {
                int control = "0abtnvfr".indexOf(bytes[++at]);
                b = control < 0 ? bytes[at] : (byte) "\0\7\b\t\n\13\f\r".charAt(control);
            } else if (quoted[cell]
                    && (b == '"' || (b == '\\' && escapesQuotes && isQuoteOrBackslash(bytes[at + 1])))) {
                b = bytes[++at];
            }
            value.bytes[count++] = b;
        }
        value.length = count;
    }

    /** Only the names inside are escaped, which the reader of lists undoes. In ClickHouse's text, the quote would be escaped. */
    private boolean isClickHousesList(int cell) {
        int bytes = ends[cell] - starts[cell];
        return bytes > 2 && byteOf(cell, 0) == '[' && byteOf(cell, 1) == '\'' && byteOf(cell, bytes - 1) == ']';
    }

    private boolean isDumpsNull(int cell) {
        return ends[cell] - starts[cell] == 2 && byteOf(cell, 0) == '\\' && byteOf(cell, 1) == 'N';
    }

    private byte byteOf(int cell, int index) {
        return input.bytes()[input.start() + starts[cell] + index];
    }

    int cells() {
        return cells;
    }

    /** The cells up to the last one that is not blank. */
    int filledCells() {
        return filledCells;
    }

    /** The cells with the empty ones past the most. */
    int width() {
        return width;
    }

    /** Whether a space follows each separator, and the header has none, so that it would be part of the values. */
    boolean isSpacedUnlikeHeader() {
        for (int cell = 1; cell < filledCells; cell++) {
            if (starts[cell] < ends[cell] && !keepsSpace(cell)) {
                return false;
            }
        }
        return IntStream.range(1, filledCells).anyMatch(this::keepsSpace);
    }

    private boolean keepsSpace(int cell) {
        return starts[cell] < ends[cell] && !quoted[cell] && byteOf(cell, 0) == ' ';
    }

    int lines() {
        return lines;
    }

    /** Or escaped from its start, so that it is text and no null either. */
    boolean isQuoted(int cell) {
        return quoted[cell] || (isDump && starts[cell] < ends[cell] && byteOf(cell, 0) == '\\' && !isDumpsNull(cell));
    }

    String text() {
        return text(length);
    }

    private String text(int end) {
        return new String(input.bytes(), input.start(), end, UTF_8);
    }

    int length() {
        return length;
    }
}
