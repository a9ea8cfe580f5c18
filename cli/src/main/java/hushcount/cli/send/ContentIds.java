package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hushcount.formats.Minutes;
import hushcount.wire.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Gives an event an id that follows from its listener, time and key, so that any later export of it gets the same. The
 * key's fields are those of the event's own day, which never change, unlike those that the cluster needs of a producer.
 */
final class ContentIds {
    private static final int ID_BYTES = 16;

    private ContentIds() {}

    /**
     * A row that might get another id when it is sent again is kept from counting.
     *
     * @param fieldsOfDay empty for a day to come that has no plan yet
     * @param otherValue is asked for a field that the row was not read by
     */
    static void give(
            Row row, IntFunction<Optional<List<String>>> fieldsOfDay, Function<String, Optional<byte[]>> otherValue) {
        Optional<List<String>> planned = fieldsOfDay.apply(Minutes.day(Minutes.of(row.timeMillis())));
        if (planned.isEmpty()) {
            row.keepEarly();
        }
        ByteWriter content = new ByteWriter().writeLong(row.timeMillis());
        write(row, Row.USER, content);
        for (String field : planned.orElse(row.fields())) {
            int index = row.fields().indexOf(field);
            if (index >= 0) {
                write(row, Row.FIRST_FIELD + index, content);
                continue;
            }
            Optional<byte[]> value = otherValue.apply(field);
            if (value.isEmpty()) {
                row.refuse("--ids-from-content needs \"" + field + "\", which was a key field on the event's day");
                return;
            }
            content.writeBytes(value.get());
        }
        byte[] id = HexFormat.of().formatHex(sha256(content), 0, ID_BYTES).getBytes(US_ASCII);
        row.set(Row.EVENT_ID, id, 0, id.length);
    }

    private static void write(Row row, int column, ByteWriter content) {
        content.writeBytes(row.array(column), row.offset(column), row.length(column));
    }

    private static byte[] sha256(ByteWriter content) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(content.toByteArray());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
