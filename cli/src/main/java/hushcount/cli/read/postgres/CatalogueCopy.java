package hushcount.cli.read.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.api.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Brings the catalogue and the embargo's minute up to date, within the caller's transaction. */
record CatalogueCopy(Database database, Layout layout, Source source) {
    private static final List<String> COLUMNS =
            List.of("id", "title", "artist", "album", "label", "released", "artist_id", "album_id");

    /** The date of a blank record, which sorts after all others. It has no label, and the views leave it out. */
    static final String NEVER = "never";

    private static final int LEAST_EMBARGOED = 1024;
    private static final int USUAL_BYTES = 80;
    private static final int MOST_BLANK_BYTES = 1000;

    /** Returns whether records may have changed. */
    boolean refresh() {
        String known =
                database.text("SELECT catalogue_version FROM hushcount_export").orElse(null);
        // Whether the old records stay is known only once the answer has begun, and no statement can run during a COPY.
        database.script("CREATE TEMPORARY TABLE IF NOT EXISTS arrived (LIKE catalogue) ON COMMIT DELETE ROWS");
        Records records = new Records();
        database.copy("pg_temp.arrived", copy -> {
            source.catalogue(known).forEach(line -> records.take(line, copy));
            records.pad(copy);
        });
        JsonNode head = records.head();
        boolean whole = head.required("whole").asBoolean();
        if (whole) {
            // Unlike TRUNCATE, this neither blocks readers nor empties the table under them.
            database.update("DELETE FROM catalogue_rows");
            if (!records.describeTheItem()) {
                System.err.println("The catalogue now describes another field than " + layout.item()
                        + ", so these tables go without it. Export to a new schema.");
            }
        }
        String releasedUpTo = head.required("released_up_to").asString();
        moveEmbargoTo(releasedUpTo);
        long added = database.update(
                "INSERT INTO catalogue_rows SELECT *, coalesce(released > ?, false) FROM pg_temp.arrived",
                releasedUpTo);
        database.update(
                "UPDATE hushcount_export SET catalogue_version = ?, released_up_to = ?",
                head.required("version").asString(),
                releasedUpTo);
        return whole || added > 0;
    }

    /** The records that are out are many, so they are searched only if the cluster's minute has gone back. */
    private void moveEmbargoTo(String releasedUpTo) {
        database.update("UPDATE catalogue_rows SET embargoed = false WHERE embargoed AND released <= ?", releasedUpTo);
        database.update("""
                UPDATE catalogue_rows SET embargoed = true
                WHERE NOT embargoed AND released > ? AND ? < (SELECT released_up_to FROM hushcount_export)""", releasedUpTo, releasedUpTo);
    }

    private final class Records {
        private @Nullable JsonNode head;
        private long embargoed;
        private long embargoedBytes;

        void take(JsonNode line, Consumer<List<@Nullable Object>> copy) {
            if (head == null) {
                head = line;
            } else if (describeTheItem()) {
                List<@Nullable Object> cells = new ArrayList<>();
                COLUMNS.forEach(column -> cells.add(FigureRows.cell(line.path(column))));
                copy.accept(cells);
                if (line.path("released")
                                .asString("")
                                .compareTo(head.required("released_up_to").asString())
                        > 0) {
                    embargoed++;
                    embargoedBytes += cells.stream()
                            .mapToLong(
                                    cell -> cell == null ? 0 : cell.toString().getBytes(UTF_8).length + 1)
                            .sum();
                }
            }
        }

        /**
         * Any role can read a table's size and its numbers of rows, also a temporary one's. So blanks that are as wide fill the
         * embargoed records up to a power of four.
         */
        void pad(Consumer<List<@Nullable Object>> copy) {
            long filled = LEAST_EMBARGOED;
            while (filled < embargoed) {
                filled *= 4;
            }
            long bytes = embargoed == 0 ? USUAL_BYTES : embargoedBytes / embargoed;
            for (long blank = embargoed;
                    blank < filled && head().required("whole").asBoolean();
                    blank++) {
                String id = "%s%07d".formatted(NEVER, blank);
                String title = " ".repeat(Math.clamp(bytes - id.length() - NEVER.length() - 3, 0, MOST_BLANK_BYTES));
                copy.accept(Arrays.asList(id, title, null, null, null, NEVER, null, null));
            }
        }

        JsonNode head() {
            if (head == null) {
                throw new Failure("the cluster's answer about its catalogue is empty");
            }
            return head;
        }

        boolean describeTheItem() {
            JsonNode field = head().required("field");
            return field.isNull() || field.asString().equals(layout.item());
        }
    }
}
