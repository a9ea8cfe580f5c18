package hushcount.privacy;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * The one encoding of a key, which serves identity, routing and noise: a byte for the key's index, then for each field
 * its length in unsigned LEB128 and its UTF-8. Different keys never have the same bytes.
 */
public final class KeyCodec {
    public static final int MAX_FIELD_BYTES = 1024;

    private KeyCodec() {}

    /** Encodes the values, given in the order of the key's fields. Refuses empty, overlong and ill-formed text. */
    public static byte[] encode(int keyIndex, List<String> values) {
        ByteArrayOutputStream key = new ByteArrayOutputStream(64);
        key.write(keyIndex);
        for (String value : values) {
            byte[] text = value.getBytes(StandardCharsets.UTF_8);
            Require.that(text.length > 0, "a key field must not be empty");
            Require.that(text.length <= MAX_FIELD_BYTES, "a key field must not be longer than 1,024 bytes");
            // getBytes turns a lone surrogate into '?', which would merge two keys.
            Require.that(
                    new String(text, StandardCharsets.UTF_8).equals(value), "a key field must be well-formed Unicode");
            if (text.length >= 0x80) {
                key.write(text.length | 0x80);
                key.write(text.length >> 7);
            } else {
                key.write(text.length);
            }
            key.writeBytes(text);
        }
        return key.toByteArray();
    }

    public static int keyIndex(byte[] key, int offset) {
        return key[offset] & 0xFF;
    }

    /** Where a field, with its length, starts in a valid key; for the field after the last, where the key ends. */
    public static int fieldOffset(byte[] key, int offset, int field) {
        int at = offset + 1;
        for (int skipped = 0; skipped < field; skipped++) {
            at += key[at] < 0 ? 2 + ((key[at] & 0x7F) | key[at + 1] << 7) : 1 + key[at];
        }
        return at;
    }

    /** The field values of a key that {@link #encode} could have made. */
    public static List<String> decode(byte[] key, int offset, int length) {
        List<String> values = new ArrayList<>(2);
        int end = offset + length;
        for (int at = offset + 1; at < end; ) {
            int size = key[at++];
            if (size < 0 && at < end) {
                size = (size & 0x7F) | key[at++] << 7;
            }
            Require.that(size > 0 && size <= end - at, "an encoded key is damaged");
            values.add(new String(key, at, size, StandardCharsets.UTF_8));
            at += size;
        }
        return values;
    }

    public static List<String> decode(byte[] key) {
        return decode(key, 0, key.length);
    }
}
