package hushcount.formats.output;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;

/** Rows as flat objects, one a line or in a document's {@code rows}. */
final class JsonRows implements RowWriter {
    private final JsonGenerator json;
    private final boolean lines;
    private final List<Column> columns;
    private final List<SerializedString> names;
    private final LastText minutes = new LastText(minute -> Minutes.format((Integer) minute));
    private final LastText reals = new LastText(Object::toString);

    private JsonRows(OutputStream out, List<Column> columns, boolean lines) {
        json = Json.MAPPER.writer().withRootValueSeparator("").createGenerator(out);
        this.lines = lines;
        this.columns = columns;
        names = columns.stream()
                .map(column -> new SerializedString(column.name()))
                .toList();
    }

    static JsonRows lines(OutputStream out, List<Column> columns) {
        return new JsonRows(out, columns, true);
    }

    static JsonRows document(OutputStream out, List<Column> columns, Map<String, ?> summary) {
        JsonRows rows = new JsonRows(out, columns, false);
        rows.json.writeStartObject();
        summary.forEach(rows.json::writePOJOProperty);
        rows.json.writeArrayPropertyStart("rows");
        return rows;
    }

    @Override
    public void write(@Nullable Object[] cells) {
        json.writeStartObject();
        for (int i = 0; i < cells.length; i++) {
            Object cell = cells[i];
            Column.Type type = columns.get(i).type();
            if (cell != null) {
                json.writeName(names.get(i));
                switch (type) {
                    case TEXT -> json.writeString((String) cell);
                    case INTEGER -> json.writeNumber((Long) cell);
                    case REAL -> json.writeNumber(reals.of(cell));
                    case FLAG -> json.writeBoolean((Boolean) cell);
                    case MINUTE -> json.writeString(minutes.of(cell));
                }
            } else if (type != Column.Type.TEXT) {
                json.writeName(names.get(i)).writeNull();
            }
        }
        json.writeEndObject();
        if (lines) {
            json.writeRaw('\n');
        }
    }

    @Override
    public void finish() {
        if (!lines) {
            json.writeEndArray().writeEndObject().writeRaw('\n');
        }
        json.flush();
    }
}
