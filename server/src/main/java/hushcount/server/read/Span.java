package hushcount.server.read;

import org.jspecify.annotations.Nullable;

/**
 * One day's part of a {@link Period}.
 *
 * @param since the minute after which it starts; null for the start of the day
 */
record Span(@Nullable Integer since, Release end) {
    int firstMinute() {
        return since == null ? end.firstOfDay() : since + 1;
    }

    int length() {
        return end.minute() - firstMinute() + 1;
    }

    int[] minutes() {
        return since == null ? new int[] {end.minute()} : new int[] {since, end.minute()};
    }
}
