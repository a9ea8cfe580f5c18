package hushcount.privacy;

import hushcount.privacy.admission.PlayHistory;

/** What a listener pays for playing one key again. */
public enum Repeats {
    /** n events on a key cost n² points, whenever they happen. */
    SQUARED,
    /** The same within one minute, and less as the events lie further apart, as they then share less of the tree. */
    SPACED,
    /**
     * Each repeat costs what it adds to the tree's norm, given the minutes of all earlier plays of the key. That takes a
     * {@link PlayHistory}: a caller that keeps only a count is charged n².
     */
    EXACT
}
