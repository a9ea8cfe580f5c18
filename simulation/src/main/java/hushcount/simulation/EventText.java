package hushcount.simulation;

import hushcount.client.EventBuffer;
import hushcount.formats.Json;
import hushcount.formats.input.EventLayout;
import hushcount.formats.input.EventReader;
import hushcount.formats.input.GzipInput;
import hushcount.formats.input.ParsedEvent;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;

/** Events as the body of an HTTP request, in one of the forms that people save them in. */
final class EventText {
    private static final List<String> COLUMNS = List.of("event_id", "user", "time", "track", "region");
    private static final List<Charset> CHARSETS =
            List.of(StandardCharsets.UTF_8, StandardCharsets.UTF_8, StandardCharsets.UTF_16);

    private final byte[] body;
    private final boolean zipped;

    private EventText(byte[] body, boolean zipped) {
        this.body = body;
        this.zipped = zipped;
    }

    static EventText of(List<Play> plays, RandomGenerator random) {
        ZoneOffset zone = ZoneOffset.ofHours(random.nextInt(-1, 2));
        List<List<String>> rows = plays.stream()
                .map(play -> List.of(
                        play.id(),
                        play.user,
                        DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                                Instant.ofEpochMilli(play.timeMillis).atOffset(zone)),
                        play.track,
                        play.region))
                .toList();
        String lineEnd = random.nextBoolean() ? "\n" : "\r\n";
        boolean nested = random.nextBoolean();
        Stream<String> objects = rows.stream().map(row -> json(row, nested));
        String text = switch (World.pick(random, List.of(EventReader.Format.values()))) {
            case NDJSON -> objects.collect(Collectors.joining(lineEnd));
            case JSON -> objects.collect(Collectors.joining("," + lineEnd, "[", "]"));
            case CSV ->
                Stream.concat(Stream.of(COLUMNS), rows.stream())
                        .map(EventText::csv)
                        .collect(Collectors.joining(lineEnd));
        };
        byte[] body = text.getBytes(World.pick(random, CHARSETS));
        boolean zipped = random.nextInt(4) == 0;
        return new EventText(zipped ? zip(body) : body, zipped);
    }

    /** Reads it with the product's parsers. */
    void readInto(EventBuffer buffer) throws IOException {
        List<String> fields =
                buffer.columns().subList(EventBuffer.USER + 1, buffer.columns().size());
        try (InputStream in =
                zipped ? GzipInput.open(new ByteArrayInputStream(body), body.length) : new ByteArrayInputStream(body)) {
            EventReader reader = EventReader.open(in, null, EventLayout.standard(fields));
            for (ParsedEvent event = reader.next(); event != null; event = reader.next()) {
                for (int field = 0; field < fields.size(); field++) {
                    buffer.set(
                            buffer.column(fields.get(field)), event.field(field).toString());
                }
                buffer.set(EventBuffer.EVENT_ID, event.eventId().toString())
                        .set(EventBuffer.USER, event.user().toString())
                        .add(event.timeMillis());
            }
        }
    }

    private static String json(List<String> row, boolean nested) {
        Map<String, Object> object = new LinkedHashMap<>();
        for (int column = 0; column < COLUMNS.size(); column++) {
            object.put(COLUMNS.get(column), row.get(column));
        }
        object.put("extra", nested ? Map.of("tags", List.of(1, true)) : 1.5);
        return Json.MAPPER.writeValueAsString(object);
    }

    private static String csv(List<String> row) {
        return row.stream()
                .map(cell -> cell.contains(",") ? '"' + cell.replace("\"", "\"\"") + '"' : cell)
                .collect(Collectors.joining(","));
    }

    private static byte[] zip(byte[] plain) {
        ByteArrayOutputStream zipped = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(zipped)) {
            out.write(plain);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return zipped.toByteArray();
    }
}
