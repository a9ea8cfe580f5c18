package hushcount.bench.faults.history;

import blue.strategic.parquet.Hydrator;
import blue.strategic.parquet.ParquetReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The formats that rows come in. */
public enum Format {
    JSON,
    NDJSON,
    CSV,
    PARQUET;

    String parameter() {
        return "format=" + name().toLowerCase(Locale.ROOT);
    }

    public List<JsonNode> rows(Answer answer) {
        return switch (this) {
            case JSON -> {
                JsonNode json = answer.json();
                yield json.has("rows") ? json.required("rows").valueStream().toList() : List.of(json);
            }
            case NDJSON ->
                answer.text().lines().map(JsonMapper.shared()::readTree).toList();
            case CSV -> csv(answer.text().lines().toList());
            case PARQUET -> parquet(answer.body());
        };
    }

    /** The checker's values need no quotes. */
    private static List<JsonNode> csv(List<String> lines) {
        String[] header = lines.getFirst().split(",", -1);
        return lines.stream()
                .skip(1)
                .<JsonNode>map(line -> {
                    String[] cells = line.split(",", -1);
                    ObjectNode row = JsonMapper.shared().createObjectNode();
                    for (int i = 0; i < header.length; i++) {
                        row.put(header[i], cells[i].isEmpty() ? null : cells[i]);
                    }
                    return row;
                })
                .toList();
    }

    private static List<JsonNode> parquet(byte[] bytes) {
        try {
            Path file = Files.write(Files.createTempFile("hushcount-check-", ".parquet"), bytes);
            try (Stream<JsonNode> rows = ParquetReader.streamContent(file.toFile(), new ToJson())) {
                return rows.toList();
            } finally {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class ToJson implements Hydrator<ObjectNode, JsonNode, String[]> {
        @Override
        public ObjectNode start() {
            return JsonMapper.shared().createObjectNode();
        }

        @Override
        public ObjectNode add(ObjectNode row, String[] column, @Nullable Object value) {
            return column[0].equals("minute") && value instanceof Long millis
                    ? row.put("minute", Instant.ofEpochMilli(millis).toString())
                    : row.set(column[0], JsonMapper.shared().valueToTree(value));
        }

        @Override
        public JsonNode finish(ObjectNode row) {
            return row;
        }
    }
}
