package hushcount.formats.output;

import hushcount.formats.Minutes;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** CSV that is safe to open in a spreadsheet: text that could run as a formula gets an apostrophe in front. */
final class CsvRows implements RowWriter {
    private static final int FLUSH_CHARS = 8192;

    private final OutputStream out;
    private final List<Column> columns;
    private final StringBuilder text = new StringBuilder();
    private final LastText minutes = new LastText(minute -> Minutes.format((Integer) minute));
    private final LastText reals = new LastText(Object::toString);

    CsvRows(OutputStream out, List<Column> columns) {
        this.out = out;
        this.columns = columns;
        for (Column column : columns) {
            appendText(column.name());
            text.append(',');
        }
        text.setCharAt(text.length() - 1, '\n');
    }

    @Override
    public void write(@Nullable Object[] cells) throws IOException {
        for (int i = 0; i < cells.length; i++) {
            Object cell = cells[i];
            if (cell != null) {
                switch (columns.get(i).type()) {
                    case TEXT -> appendText((String) cell);
                    case MINUTE -> text.append(minutes.of(cell));
                    case REAL -> text.append(reals.of(cell));
                    case INTEGER, FLAG -> text.append(cell);
                }
            }
            text.append(i + 1 < cells.length ? ',' : '\n');
        }
        if (text.length() >= FLUSH_CHARS) {
            finish();
        }
    }

    private void appendText(String value) {
        String safe = FormulaGuard.guarded(value);
        if (needsQuotes(safe)) {
            text.append('"').append(safe.replace("\"", "\"\"")).append('"');
        } else {
            text.append(safe);
        }
    }

    private static boolean needsQuotes(String value) {
        for (int i = 0; i < value.length(); i++) {
            char c = value.charAt(i);
            if (c <= ' ' || c == '"' || c == ',' || c == ';') {
                return true;
            }
        }
        return false;
    }

    @Override
    public void finish() throws IOException {
        out.write(text.toString().getBytes(StandardCharsets.UTF_8));
        text.setLength(0);
    }
}
