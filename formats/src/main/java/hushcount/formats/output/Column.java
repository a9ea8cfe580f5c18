package hushcount.formats.output;

import hushcount.formats.Minutes;
import org.jspecify.annotations.Nullable;

/** A column of flat rows. Any cell may be null. */
public record Column(String name, Type type) {
    /** A cell as a member of a JSON document. */
    public @Nullable Object inJson(@Nullable Object cell) {
        return cell instanceof Integer minute ? Minutes.format(minute) : cell;
    }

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
