package hushcount.privacy;

/** What a listener pays for playing one key again. */
public enum Repeats {
    /** n events on a key cost n² points, whenever they happen. */
    SQUARED,
    /** The same within one minute, and less as the events lie further apart, as they then share less of the tree. */
    SPACED,
    /**
     * Each repeat costs what it adds to the tree's norm, given the minutes of all earlier plays of the key. Only a
     * ledger that keeps a {@link PlayHistory} can give that discount, and any other charges n². On heavy days it refuses a fifth fewer events than spaced
     * repeats, so choose it there. It is not the default until estimates' intervals and the fault checker have been run with it (journal/catalogue-rollups.md).
     */
    EXACT
}
