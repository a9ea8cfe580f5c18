package hushcount.server.read;

import hushcount.privacy.KeySpec;
import hushcount.server.cluster.Refusal;
import hushcount.server.cluster.View;
import hushcount.server.cluster.View.Unreadable;
import hushcount.server.config.Minutes;
import java.util.ArrayList;
import java.util.List;

/**
 * The published part of the time up to a release. Counts start again at midnight with independent noise, so a change
 * over several days is the sum of its spans, and so is its variance.
 */
public final class Period {
    private final List<Span> spans = new ArrayList<>();
    private final Coverage coverage;

    /** A minute that is named must be within the cluster's history. */
    public static Period since(int minute, Release end) {
        if (minute >= end.minute()) {
            throw new Refusal(400, "since must be before the minute, " + Minutes.format(end.minute()) + ".");
        }
        if (end.view().standing(minute) instanceof Unreadable why && why != Unreadable.ABANDONED) {
            throw Releases.refusal(why, "The minute " + Minutes.format(minute));
        }
        return new Period(end.minute() - minute, end);
    }

    /** A length may reach back further, so that a panel of the last week also works in a cluster's first. */
    public static Period ofLength(int minutes, Release end) {
        return new Period(minutes, end);
    }

    private Period(int length, Release end) {
        View view = end.view();
        int first = Math.max(end.minute() - length + 1, view.schedule().firstMinute());
        for (int day = Math.max(Minutes.day(first), view.schedule().firstRetainedDay());
                day <= Minutes.day(end.minute());
                day++) {
            Release.newestOf(view, day, end.minute())
                    .filter(last -> last.minute() >= first)
                    .ifPresent(last -> add(new Span(first > last.firstOfDay() ? first - 1 : null, last)));
        }
        coverage = Coverage.of(spans, length);
    }

    private void add(Span span) {
        if (!spans.isEmpty() && !keyFields(span).equals(keyFields(spans.getLast()))) {
            throw new Refusal(
                    400,
                    "The cluster's keys changed on " + Minutes.formatDay(Minutes.day(span.firstMinute()))
                            + ", so a change cannot reach across it.");
        }
        spans.add(span);
    }

    private static List<List<String>> keyFields(Span span) {
        return span.end().parameters().keys().stream().map(KeySpec::fields).toList();
    }

    /** In order, and at least the last release's. */
    List<Span> spans() {
        return spans;
    }

    Coverage coverage() {
        return coverage;
    }
}
