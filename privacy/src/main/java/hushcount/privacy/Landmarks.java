package hushcount.privacy;

import java.util.stream.IntStream;

/**
 * The earlier minutes that an estimate looks back to. They divide the day so far, so every reader of a day must count them
 * from the same first minute. Minutes are minutes of the day.
 */
public record Landmarks(int first) {
    public static final Landmarks FROM_MIDNIGHT = new Landmarks(0);

    private static final int SPAN = Tree.ANCHOR_SPAN;

    /** For a day whose releases begin at this minute. */
    public static Landmarks of(RuleVersions versions, int firstMinute) {
        return versions.estimatesFollowLateStart() ? new Landmarks(firstMinute) : FROM_MIDNIGHT;
    }

    /** The minutes of the day so far, this one included. */
    double elapsed(int minute) {
        return minute + 1 - first;
    }

    /** The last minute so far that ends a span of 32; early in the day, when that would be too far back, the minute. */
    public int anchor(int minute) {
        return minute <= firstAnchor() ? minute : (minute + 1) / SPAN * SPAN - 1;
    }

    private int firstAnchor() {
        return (Math.ceilDiv(first, SPAN) + 2) * SPAN - 1;
    }

    /** The end of about the day's first hour, or the minute while that lasts. */
    int opening(int minute) {
        return Math.min(minute, firstAnchor());
    }

    /** The anchor before the minute's own; early in the day, when there is none, its own. */
    int earlierAnchor(int minute) {
        int anchor = anchor(minute);
        return anchor <= firstAnchor() ? anchor : anchor - SPAN;
    }

    int halfway(int minute) {
        return afterEighths(4, minute);
    }

    /** What {@link #halfway} was an anchor earlier. */
    int earlierHalfway(int minute) {
        return halfway(earlierAnchor(minute));
    }

    /** About a span before halfway. It is the earlier halfway, unless that is the same as the present one. */
    int beforeHalfway(int minute) {
        int halfway = halfway(minute);
        return earlierHalfway(minute) < halfway ? earlierHalfway(minute) : Math.max(first, halfway - SPAN);
    }

    int fiveEighths(int minute) {
        return Math.min(minute, Math.max(halfway(minute) + SPAN, afterEighths(5, minute)));
    }

    /** The start of about the last eighth of the day so far. */
    int lastEighth(int minute) {
        return afterEighths(7, minute);
    }

    /** The ends of the earlier half's parts, in order. */
    IntStream earlierParts(int minute) {
        return IntStream.concat(
                        IntStream.of(opening(minute)),
                        IntStream.rangeClosed(1, 4).map(eighths -> afterEighths(eighths, minute)))
                .sorted();
    }

    /** The same for the later half. */
    IntStream laterParts(int minute) {
        return IntStream.of(
                        fiveEighths(minute), afterEighths(6, minute), lastEighth(minute), earlierAnchor(minute), minute)
                .sorted();
    }

    IntStream parts(int minute) {
        return IntStream.concat(earlierParts(minute), laterParts(minute)).sorted();
    }

    private int afterEighths(int eighths, int minute) {
        return anchor(first + (anchor(minute) - first) * eighths / 8);
    }

    /** Between a figure of the earlier anchor and that of the last, which it reaches at the next. */
    double glide(double earlier, double latest, int minute) {
        return earlierAnchor(minute) == anchor(minute)
                ? latest
                : earlier + (latest - earlier) * (minute - anchor(minute)) / SPAN;
    }

    /** The minutes of a key's {@link Waypoints}, for a total at this one. */
    public IntStream waypointMinutes(int minute) {
        return IntStream.of(beforeHalfway(minute), halfway(minute), anchor(minute));
    }

    /** The minutes at which an estimate that ends at this one reads the tallies. A change also reads its start. */
    public IntStream tallyMinutes(int minute) {
        int earlier = earlierAnchor(minute);
        IntStream others = IntStream.of(
                beforeHalfway(minute), earlierAnchor(earlierAnchor(earlier)), earlierAnchor(earlier), anchor(minute));
        return IntStream.concat(parts(minute), others);
    }
}
