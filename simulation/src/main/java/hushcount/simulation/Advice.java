package hushcount.simulation;

import java.util.regex.Pattern;

/** Judges what {@code status} tells the operator to do. */
public final class Advice {
    private static final Pattern GIVING_UP = Pattern.compile("admin (abandon-day|declare-lost|give-up|restore)");

    private Advice() {}

    /** Whether it names a way out that loses data, and does not keep that for nodes that will never return. */
    public static boolean givesUpData(String advice) {
        return GIVING_UP.matcher(advice).find() && !advice.contains("gone for good");
    }
}
