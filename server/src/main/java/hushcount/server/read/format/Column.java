package hushcount.server.read.format;

/** A column of flat rows. Any cell may be null. */
public record Column(String name, Type type) {
    /** What the cells are. */
    public enum Type {
        /** A {@link String}. JSON leaves a null one out, since it is a field that the row's key does not have. */
        TEXT,
        /** A {@link Long}. */
        INTEGER,
        /** A {@link Double}. */
        REAL,
        /** A {@link Boolean}. */
        FLAG,
        /** An {@link Integer} that counts minutes since the epoch. */
        MINUTE
    }
}
