package hushcount.formats.input;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the bytes of a CSV file cannot show, so that its user must say it. A row that depends on one is refused without it. */
public enum CsvHabit {
    /** Each row ends in one more separator than the header. So does a row with a split title and an empty last cell. */
    SPARE_SEPARATOR,
    /** Nothing is quoted, and a backslash escapes, as in the dumps of ClickHouse, PostgreSQL and MySQL. */
    BACKSLASHES,
    /** Inside quotes a backslash escapes a quote or itself, as Spark writes. */
    BACKSLASH_QUOTES,
    /** Values in an {@link Alteration}'s form were changed by the export, and are changed back. */
    RESTORE,
    /** Such values are real. */
    AS_WRITTEN;

    /**
     * Reads names with commas between them.
     *
     * @throws IllegalArgumentException for an unknown name, or two that contradict each other
     */
    public static Set<CsvHabit> parse(@Nullable String names) {
        Set<CsvHabit> habits = EnumSet.noneOf(CsvHabit.class);
        for (String name : names == null ? new String[0] : names.split(",", -1)) {
            habits.add(Arrays.stream(values())
                    .filter(habit -> habit.toString().equals(name.strip()))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException("'%s' is none of %s"
                            .formatted(
                                    Excerpts.of(name),
                                    Arrays.stream(values())
                                            .map(CsvHabit::toString)
                                            .collect(Collectors.joining(", "))))));
        }
        requireAtMostOne(habits, BACKSLASHES, BACKSLASH_QUOTES);
        requireAtMostOne(habits, RESTORE, AS_WRITTEN);
        return habits;
    }

    private static void requireAtMostOne(Set<CsvHabit> habits, CsvHabit one, CsvHabit other) {
        if (habits.contains(one) && habits.contains(other)) {
            throw new IllegalArgumentException("choose " + one + " or " + other);
        }
    }

    /** How a command is told of it. */
    String option() {
        return "--csv " + this;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
