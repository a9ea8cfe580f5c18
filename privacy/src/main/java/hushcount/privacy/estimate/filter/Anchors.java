package hushcount.privacy.estimate.filter;

import static hushcount.privacy.Tree.ANCHOR_SPAN;

import java.util.Arrays;

/** The minutes that end a span of 32. The tree's finest levels add no noise there, so it is about half as large. */
final class Anchors {
    /** The minute before the day's first, where every count is exactly 0. */
    static final int MIDNIGHT = -1;

    private Anchors() {}

    static int endOf(int span) {
        return (span + 1) * ANCHOR_SPAN - 1;
    }

    /** The latest anchor up to this minute, or {@link #MIDNIGHT}. */
    static int through(int minute) {
        return (minute + 1) / ANCHOR_SPAN * ANCHOR_SPAN - 1;
    }

    /** Where the day so far is best read: at its last anchor, or at this minute while it has none. */
    static int quietest(int minute) {
        return through(minute) == MIDNIGHT ? minute : through(minute);
    }

    static int[] before(int minute) {
        int[] anchors = new int[minute / ANCHOR_SPAN];
        Arrays.setAll(anchors, Anchors::endOf);
        return anchors;
    }

    /** A period's two ends with the anchors between them. They cut it into whole spans, and perhaps a part of one at each end. */
    static int[] cuts(int since, int minute) {
        int first = (since + 1) / ANCHOR_SPAN;
        int[] cuts = new int[minute / ANCHOR_SPAN - first + 2];
        Arrays.setAll(cuts, cut -> cut == 0 ? since : Math.min(minute, endOf(first + cut - 1)));
        return cuts;
    }
}
