package hushcount.cli.read.postgres;

import hushcount.server.read.release.PublishedDays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** What the cluster has published of one key or rollup. Rows are as the HTTP interface gives them, with their error parts. */
interface Source {
    /** Lines that are fetched as they are read. */
    interface Lines {
        void forEach(Consumer<JsonNode> reader);
    }

    /** The same for figures. */
    interface Rows {
        void forEach(Consumer<Row> reader);
    }

    /** Its counts are of listeners, or else of events. */
    record Row(JsonNode cells, boolean listeners) {}

    PublishedDays days(int firstDay);

    /** The key must have a value in the period's last minute. */
    Rows listed(Period period);

    /** These keys' rows for a day, listed or not. Empty if the rollup's filter leaves one of them out on that day. */
    Optional<Rows> lookUp(List<List<String>> keys, Period day);

    /** A line that describes the catalogue, and then its records or those that were added after this version. */
    Lines catalogue(@Nullable String version);

    List<JsonNode> incidents();
}
