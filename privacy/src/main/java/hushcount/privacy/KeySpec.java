package hushcount.privacy;

import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * One way to key events: the main key or a rollup. Its share of the budget is rounded to thousandths.
 *
 * @param caps none for the main key, or in stored format 1
 */
public record KeySpec(List<String> fields, double share, RollupCaps caps) {
    public static final int MAX_FIELDS = 8;

    /** Shares and points are counted in whole thousandths, so that every replica sums them exactly. */
    static final int UNITS = 1000;

    public KeySpec {
        fields = List.copyOf(fields);
        caps = Objects.requireNonNullElse(caps, RollupCaps.NONE);
        Require.range("the number of fields in key", fields.size(), 1, MAX_FIELDS);
        Require.that(fields.stream().noneMatch(String::isEmpty), "key " + fields + " has an empty field name");
        Require.that(Set.copyOf(fields).size() == fields.size(), "key " + fields + " names a field twice");
        Require.range("the share of key " + fields, share, 1.0 / UNITS, 1);
        share = (double) Math.round(share * UNITS) / UNITS;
    }

    public KeySpec(List<String> fields, double share) {
        this(fields, share, RollupCaps.NONE);
    }

    int shareUnits() {
        return (int) Math.round(share * UNITS);
    }
}
