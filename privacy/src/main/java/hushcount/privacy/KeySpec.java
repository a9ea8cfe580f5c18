package hushcount.privacy;

import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * One way to key events: the main key or a rollup. Its share of the budget is rounded to thousandths.
 *
 * @param caps none for the main key, or in stored format 1
 * @param rule plain for the main key, or in stored formats 1 to 3
 */
public record KeySpec(List<String> fields, double share, RollupCaps caps, RollupRule rule) {
    public static final int MAX_FIELDS = 8;

    /** Shares and points are counted in whole thousandths, so that every replica sums them exactly. */
    public static final int UNITS = 1000;

    public KeySpec {
        fields = List.copyOf(fields);
        caps = Objects.requireNonNullElse(caps, RollupCaps.NONE);
        rule = Objects.requireNonNullElse(rule, RollupRule.PLAIN);
        Require.that(
                fields.containsAll(rule.fromCatalogue())
                        && fields.containsAll(rule.where().keySet()),
                "key " + fields + " lacks a field of its filter or of the catalogue");
        Require.that(
                rule.publishing() == Publishing.MINUTELY
                        || (caps.points() != null && caps.perKey() != null && caps.repeats() != null),
                "key " + fields + " is not published every minute, so it needs points and per_key of its own");
        Require.range("the number of fields in key", fields.size(), 1, MAX_FIELDS);
        Require.that(fields.stream().noneMatch(String::isEmpty), "key " + fields + " has an empty field name");
        Require.that(Set.copyOf(fields).size() == fields.size(), "key " + fields + " names a field twice");
        Require.range("the share of key " + fields, share, 1.0 / UNITS, 1);
        share = (double) Math.round(share * UNITS) / UNITS;
    }

    public KeySpec(List<String> fields, double share) {
        this(fields, share, RollupCaps.NONE);
    }

    public KeySpec(List<String> fields, double share, RollupCaps caps) {
        this(fields, share, caps, RollupRule.PLAIN);
    }

    /**
     * Whether it has a {@link Timetable} of its own. Such a rollup has no tallies to add the main key's refusals back. So it is
     * offered every event, whatever the main key's verdict, and loses only what its own caps refuse.
     */
    public boolean standsAlone() {
        return rule.publishing() != Publishing.MINUTELY;
    }

    /** The minutes from one of its releases to the next. */
    public int minutesPerRelease() {
        return rule.publishing().minutesPerRelease();
    }

    /** Whether it has a value in this minute, which may count from the epoch or from midnight. */
    public boolean isPublishedAt(int minute) {
        return (minute + 1) % minutesPerRelease() == 0;
    }

    public int shareUnits() {
        return (int) Math.round(share * UNITS);
    }
}
