package hushcount.cli.read.postgres;

import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.api.StandardOutput;
import hushcount.cli.read.ReleaseWalk;
import hushcount.formats.Minutes;
import hushcount.privacy.WatchList;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Runs {@code export --to jdbc:postgresql://…}. The database holds all of its state, so after any fault it starts as a new run would.
 *
 * @param key the fields of a rollup, apart by commas; null for the main key
 * @param labels those whose unlisted tracks are wanted too
 */
public record PostgresExport(Api api, String url, @Nullable String key, List<String> labels, boolean follow) {
    private static final Duration OUTAGE_PAUSE = Duration.ofSeconds(2);

    /** Hands the sink the minutes from the first on, as the command's options ask. */
    public interface Walk {
        void run(Instant first, ReleaseWalk.Sink sink) throws IOException;
    }

    public static boolean isUrl(String text) {
        return text.startsWith("jdbc:") || text.contains("://");
    }

    /** It starts at the cursor, unless the day of {@code from} is later. */
    public void run(@Nullable Instant from, Supplier<Instant> firstOfNewTables, Walk walk) throws IOException {
        // A wrong address fails at once, and only a database that has answered is waited for.
        for (boolean hasAnswered = false; ; Deadline.sleep(OUTAGE_PAUSE)) {
            try (Database database = new Database(url)) {
                hasAnswered = true;
                Tables tables = open(database);
                Optional<Instant> next = tables.cursor()
                        .map(last -> Instant.ofEpochMilli(Minutes.startMillis(last + 1)))
                        .filter(minute -> from == null || !minute.isBefore(from.truncatedTo(ChronoUnit.DAYS)));
                next.ifPresent(minute -> System.err.println("Going on from " + minute + ", after the tables' cursor."));
                walk.run(
                        next.orElseGet(() -> firstOfNewTables.get().truncatedTo(ChronoUnit.DAYS)),
                        new TableSink(tables, StandardOutput::println));
                tables.tidyAll();
                return;
            } catch (Database.Trouble e) {
                awaitEndOf(e, hasAnswered && e.mayPass());
            } catch (Failure e) {
                awaitEndOf(e, e.mayPass());
            }
        }
    }

    private void awaitEndOf(RuntimeException fault, boolean mayPass) {
        if (!follow || !mayPass) {
            throw fault;
        }
        System.err.println("Will try again: " + fault.getMessage());
    }

    private Tables open(Database database) {
        JsonNode day = api.read("/v1/privacy").require();
        List<List<String>> keys = Stream.concat(
                        Stream.of(day), day.required("rollups").valueStream())
                .map(one -> namesIn(one.required("key")))
                .filter(fields -> !fields.contains(WatchList.FIELD))
                .toList();
        List<String> fields = key == null ? keys.getFirst() : chosenAmong(keys, key);
        JsonNode catalogue = api.read("/v1/catalogue").require();
        Map<String, List<String>> scope = catalogue
                .path("where")
                .propertyStream()
                .collect(Collectors.toMap(Map.Entry::getKey, condition -> namesIn(condition.getValue())));
        String item = catalogue.hasNonNull("field")
                ? catalogue.required("field").asString()
                : keys.getFirst().getFirst();
        Layout layout = new Layout(fields, item, scope);
        if (!labels.isEmpty() && !layout.goesByCatalogue()) {
            throw new Failure("--label needs a key that has " + item + " and none of the catalogue's columns");
        }
        return new Tables(database, layout, new ClusterSource(api, fields), labels);
    }

    private static List<String> chosenAmong(List<List<String>> keys, String key) {
        Set<String> wanted = Set.copyOf(List.of(key.split(",", -1)));
        return keys.stream()
                .filter(fields -> Set.copyOf(fields).equals(wanted))
                .findFirst()
                .orElseThrow(() -> new Failure("--key must be one of today's keys, other than the watch list: "
                        + keys.stream().map(fields -> String.join(",", fields)).collect(Collectors.joining(" or "))));
    }

    private static List<String> namesIn(JsonNode array) {
        return array.valueStream().map(JsonNode::asString).toList();
    }
}
