package hushcount.server.read;

import hushcount.privacy.KeySpec;
import hushcount.server.cluster.Refusal;
import hushcount.server.cluster.View;
import hushcount.server.config.Minutes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One day's part of the time between two releases. Counts start again at midnight with independent noise, so a change
 * over several days is the sum of its parts, and so is its variance.
 *
 * @param since the minute after which it starts; null for midnight
 */
record Span(@Nullable Integer since, Release end) {
    static List<Span> between(int since, Release end) {
        requireBefore(since, end);
        View view = end.view();
        Release start = Releases.in(view, since);
        List<Span> spans = new ArrayList<>();
        for (int day = Minutes.day(since); day <= Minutes.day(end.minute()); day++) {
            Release last = Releases.in(view, Math.min(Minutes.lastOf(day), end.minute()));
            if (!keyFields(last).equals(keyFields(start))) {
                throw new Refusal(
                        400,
                        "The cluster's keys changed on " + Minutes.formatDay(day)
                                + ", so a change cannot reach across it.");
            }
            if (last.minute() > since) {
                spans.add(new Span(day == Minutes.day(since) ? since : null, last));
            }
        }
        return spans;
    }

    static void requireBefore(int since, Release end) {
        if (since >= end.minute()) {
            throw new Refusal(400, "since must be before the minute, " + Minutes.format(end.minute()) + ".");
        }
    }

    private static List<List<String>> keyFields(Release release) {
        return release.parameters().keys().stream().map(KeySpec::fields).toList();
    }

    int[] minutes() {
        return since == null ? new int[] {end.minute()} : new int[] {since, end.minute()};
    }

    double variance(int keyIndex) {
        double stddev = since == null ? end.stddev(keyIndex) : end.stddevSince(keyIndex, since);
        return stddev * stddev;
    }
}
