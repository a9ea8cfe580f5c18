package hushcount.server.identity;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How an analyst's token differs from the usual one, which reads every key and the catalogue's released records.
 *
 * @param where the token reads only keys that have one of the values under each name, which is a key field or a column of the catalogue
 * @param seesAhead true if it reads the catalogue's records before their release; otherwise null
 * @param rate reads a second on each node; null for the default
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Grant(
        Map<String, List<String>> where,
        @JsonProperty("sees_ahead") @Nullable Boolean seesAhead,
        @Nullable Integer rate) {
    public static final Grant USUAL = new Grant(Map.of(), null, null);
    /** Tokens are part of the view that every node follows. */
    private static final int MOST_CHARACTERS = 2048;

    public Grant {
        Map<String, List<String>> sorted = new TreeMap<>(Objects.requireNonNullElse(where, Map.of()));
        for (List<String> values : sorted.values()) {
            if (values == null || values.isEmpty() || values.stream().anyMatch(one -> one == null || one.isBlank())) {
                throw new IllegalArgumentException("each name in a token's where needs a value that is not empty");
            }
        }
        if (sorted.toString().length() > MOST_CHARACTERS) {
            throw new IllegalArgumentException("a token's where has at most 2,048 characters");
        }
        if (rate != null && rate < 1) {
            throw new IllegalArgumentException("a token's rate is at least 1 read a second");
        }
        sorted.replaceAll((_, values) -> List.copyOf(values));
        where = Collections.unmodifiableMap(sorted);
        seesAhead = Boolean.TRUE.equals(seesAhead) ? true : null;
    }

    public Grant atRate(@Nullable Integer readsPerSecond) {
        return new Grant(where, seesAhead, readsPerSecond);
    }

    /**
     * With the other's values too, if both have the same names and are alike in seeing ahead, and if the other contains this one or
     * differs under one name only. Any other union would show too much.
     */
    public Grant widenedBy(Grant other) {
        if (!where.keySet().equals(other.where.keySet()) || !Objects.equals(seesAhead, other.seesAhead)) {
            return this;
        }
        long differing = Stream.concat(namesBeyond(other), other.namesBeyond(this))
                .distinct()
                .count();
        if (differing > 1 && namesBeyond(other).findAny().isPresent()) {
            return this;
        }
        Map<String, List<String>> both = new TreeMap<>(where);
        other.where.forEach((name, values) -> both.merge(
                name,
                values,
                (own, more) ->
                        Stream.concat(own.stream(), more.stream()).distinct().toList()));
        return both.toString().length() > MOST_CHARACTERS ? this : new Grant(both, seesAhead, rate);
    }

    private Stream<String> namesBeyond(Grant other) {
        return where.keySet().stream()
                .filter(name -> !other.where.getOrDefault(name, List.of()).containsAll(where.get(name)));
    }

    /** As the options that would create it. Empty for the usual one. */
    @Override
    public String toString() {
        List<String> options = new ArrayList<>();
        where.forEach((name, values) -> values.forEach(value -> options.add("--where " + name + "=" + value)));
        if (seesAhead != null) {
            options.add("--see-ahead");
        }
        if (rate != null) {
            options.add("--rate " + rate + "/s");
        }
        return String.join(" ", options);
    }
}
