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
    private static final byte[] NOTHING = {};

    private ContentIds() {}

    /** {@code otherValue} is asked for a field that the row was not read by. */
    static byte[] of(Row row, IntFunction<List<String>> fieldsOfDay, Function<String, Optional<byte[]>> otherValue) {
        ByteWriter content = new ByteWriter().writeLong(row.timeMillis());
        write(row, Row.USER, content);
        boolean lacksField = false;
        for (String field : fieldsOfDay.apply(Minutes.day(Minutes.of(row.timeMillis())))) {
            int index = row.fields().indexOf(field);
            if (index >= 0) {
                write(row, Row.FIRST_FIELD + index, content);
            } else {
                Optional<byte[]> value = otherValue.apply(field);
                lacksField |= value.isEmpty();
                content.writeBytes(value.orElse(NOTHING));
            }
        }
        if (lacksField) {
            // Only the fields that replaced it can tell such plays apart.
            for (int column = Row.FIRST_FIELD; column < row.columns(); column++) {
                write(row, column, content);
            }
        }
        return HexFormat.of().formatHex(sha256(content), 0, ID_BYTES).getBytes(US_ASCII);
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
