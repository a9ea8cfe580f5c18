package hushcount.server.read;

import hushcount.formats.Minutes;
import hushcount.privacy.KeySpec;
import hushcount.server.admin.Refusal;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.view.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which listed keys an analyst wants.
 *
 * @param key the fields of the key or rollup; null for the first that has all of the filters' fields
 * @param filters the values that fields must have
 * @param search text that some field must contain; empty for none
 */
public record Selection(@Nullable Set<String> key, Map<String, String> filters, String search) {
    /** Refuses a selection that will not fit the keys of a minute, which need not be published yet. */
    public void checkIn(View view, int minute) {
        view.schedule().day(Minutes.day(minute)).ifPresent(day -> in(new DayKeys(day)));
    }

    KeyFilter in(DayKeys day) {
        List<KeySpec> keys = day.specs();
        int keyIndex = key != null
                ? day.keyIndex(key)
                : IntStream.range(0, keys.size())
                        .filter(index -> keys.get(index).fields().containsAll(filters.keySet()))
                        .findFirst()
                        .orElseThrow(() -> day.noKeyWith(filters.keySet()));
        List<String> fields = keys.get(keyIndex).fields();
        Map<Integer, String> byPosition = new HashMap<>();
        filters.forEach((field, value) -> {
            if (!fields.contains(field)) {
                throw new Refusal(400, "The key " + fields + " has no field \"" + field + "\" to filter by.");
            }
            if (value.isEmpty()) {
                throw new Refusal(
                        400, "The filter \"" + field + "\" must not be empty. Leave it out to get every value.");
            }
            byPosition.put(fields.indexOf(field), value);
        });
        return new KeyFilter(keyIndex, byPosition, search);
    }
}
