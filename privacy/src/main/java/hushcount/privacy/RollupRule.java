package hushcount.privacy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Which events a rollup counts, where its fields come from, and when it is published.
 *
 * @param fromCatalogue those of its fields that the day's catalogue gives, so that events need not have them
 * @param where under some of its fields, the values of which a key must have one
 * @param kept what a daily rollup's estimates are made from
 */
public record RollupRule(
        List<String> fromCatalogue, Map<String, List<String>> where, Publishing publishing, KeptShare.Table kept) {
    /** That of the main key, and of a rollup that only regroups its events. */
    public static final RollupRule PLAIN = new RollupRule(List.of(), Map.of(), Publishing.MINUTELY);

    public RollupRule {
        fromCatalogue = List.copyOf(fromCatalogue);
        where = Collections.unmodifiableMap(new TreeMap<>(where));
        where.forEach((field, values) -> {
            Require.that(
                    !values.isEmpty() && values.stream().noneMatch(String::isEmpty),
                    "rollups.where needs a value for " + field + ", and none may be empty");
            var _ = KeyCodec.encode(0, values); // Refuses what no key can hold.
        });
        kept = Objects.requireNonNullElse(kept, KeptShare.Table.NONE);
        Require.that(kept.rows().isEmpty() || publishing == Publishing.DAILY, "kept needs publish = \"daily\"");
    }

    public RollupRule(List<String> fromCatalogue, Map<String, List<String>> where, Publishing publishing) {
        this(fromCatalogue, where, publishing, KeptShare.Table.NONE);
    }

    public RollupRule withKept(KeptShare.Table table) {
        return new RollupRule(fromCatalogue, where, publishing, table);
    }

    /** Whether the filter lets a key have this value. */
    public boolean allows(String field, String value) {
        List<String> values = where.get(field);
        return values == null || values.contains(value);
    }
}
