package hushcount.privacy;

import java.util.Locale;

/** Argument checks whose messages name the setting. */
public final class Require {
    private Require() {}

    public static void range(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "%s must be from %,d to %,d, not %,d", name, min, max, value));
        }
    }

    /** Also refuses NaN. */
    public static void range(String name, double value, double min, double max) {
        if (!(value >= min && value <= max)) {
            throw new IllegalArgumentException(
                    name + " must be from " + text(min) + " to " + text(max) + ", not " + text(value));
        }
    }

    /** As a settings file has it: 20 and 1e-13. */
    private static String text(double number) {
        return Double.toString(number).replace('E', 'e').replaceFirst("\\.0(?=e|$)", "");
    }

    public static void that(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
