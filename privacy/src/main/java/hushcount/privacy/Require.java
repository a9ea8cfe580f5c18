package hushcount.privacy;

/** Argument checks whose messages name the setting. */
final class Require {
    private Require() {}

    static void range(String name, long value, long min, long max) {
        that(value >= min && value <= max, name + " must be from " + min + " to " + max + ", not " + value);
    }

    /** Also refuses NaN. */
    static void range(String name, double value, double min, double max) {
        that(value >= min && value <= max, name + " must be from " + min + " to " + max + ", not " + value);
    }

    static void that(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
