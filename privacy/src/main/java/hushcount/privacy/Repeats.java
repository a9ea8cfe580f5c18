package hushcount.privacy;

/** What a listener pays for playing one key again. */
public enum Repeats {
    /** n events on a key cost n² points, whenever they happen. */
    SQUARED,
    /** The same within one minute, and less as the events lie further apart, as they then share less of the tree. */
    SPACED
}
