package hushcount.cli.read.postgres;

import hushcount.formats.Minutes;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** What the cluster has published of one key or rollup. Rows are as the HTTP interface gives them, with their error parts. */
interface Source {
    /**
     * Some minutes of one UTC day, the last of which is published.
     *
     * @param running whether it is read as the day's running total, which is never marked as delayed
     */
    record Period(int first, int last, boolean running) {
        static Period dayUpTo(int last) {
            return new Period(Minutes.firstOf(Minutes.day(last)), last, true);
        }
    }

    /** Rows that are fetched as they are read. */
    interface Lines {
        void forEach(Consumer<JsonNode> reader);
    }

    /** Their counts are of listeners, or else of events. */
    record Rows(boolean listeners, Lines lines) {}

    int latest();

    /**
     * Empty if the key has no values for the period, as between a daily rollup's releases.
     *
     * @param mayBeGone whether the same goes for a day that the cluster has lost or deleted
     */
    Optional<Rows> listed(Period period, boolean mayBeGone);

    /** These keys' rows for a whole day, listed or not. Empty if the cluster cannot give them. */
    Optional<Rows> lookUp(List<List<String>> keys, int firstMinute, int lastMinute);

    /** A line that describes the catalogue, and then its records or those that were added after this version. */
    Lines catalogue(@Nullable String version);

    List<JsonNode> incidents();
}
