package hushcount.server.counter.query;

import hushcount.privacy.KeyCodec;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Chooses among listed keys.
 *
 * @param keyIndex the main key (0) or a rollup
 * @param fields the values that fields must have, by their position in that key
 * @param search text that some field must contain, in any case; empty for no search
 */
public record KeyFilter(int keyIndex, Map<Integer, String> fields, String search) {
    public KeyFilter {
        fields = Map.copyOf(fields);
        search = search.toLowerCase(Locale.ROOT);
    }

    public static KeyFilter all(int keyIndex) {
        return new KeyFilter(keyIndex, Map.of(), "");
    }

    public boolean matches(byte[] key, int offset, int length) {
        if (KeyCodec.keyIndex(key, offset) != keyIndex) {
            return false;
        }
        if (fields.isEmpty() && search.isEmpty()) {
            return true;
        }
        List<String> values = KeyCodec.decode(key, offset, length);
        boolean found = search.isEmpty();
        for (int field = 0; field < values.size(); field++) {
            String value = values.get(field);
            if (!fields.getOrDefault(field, value).equals(value)) {
                return false;
            }
            found = found || value.toLowerCase(Locale.ROOT).contains(search);
        }
        return found;
    }
}
