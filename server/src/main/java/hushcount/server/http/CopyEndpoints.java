package hushcount.server.http;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.formats.output.Column;
import hushcount.formats.output.RowFormat;
import hushcount.privacy.KeySpec;
import hushcount.privacy.WatchList;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.Scope;
import hushcount.server.read.Access;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.release.Counted;
import hushcount.server.read.release.DayKeys;
import hushcount.server.read.release.PublishedDays;
import hushcount.server.read.release.Releases;
import hushcount.server.read.row.RowLayout;
import hushcount.server.read.row.Table;
import hushcount.server.view.Incident;
import hushcount.server.view.Schedule;
import hushcount.server.view.StoredCatalogue;
import java.io.IOException;
import java.time.OffsetDateTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a reader who keeps a copy of the counts needs beside them, because it changes after they are published. */
record CopyEndpoints(Releases releases, Access access, String clusterId) {
    /** Each minute is a search of the index of dates. */
    private static final int MOST_MINUTES_ADDED = 7 * Minutes.PER_DAY;

    List<Route> routes() {
        return List.of(
                Route.get("/v1/catalogue/records", RequestClass.READ, this::records),
                Route.get("/v1/incidents", RequestClass.READ, this::incidents),
                Route.get("/v1/days", RequestClass.READ, this::days));
    }

    /**
     * A version names the stored catalogue, the reader's grant, and the minute up to which embargoes have ended. While only that
     * minute moves, records can only be added, so only those are sent.
     */
    private void records(Exchange exchange) throws IOException, InterruptedException {
        Query query = new Query(exchange, Set.of());
        String known = Objects.requireNonNullElse(query.option("after"), "");
        query.requireNoMore();
        StoredCatalogue stored = releases.freshView().schedule().catalogue();
        Catalogue catalogue = access.catalogue(exchange.token());
        if (!catalogue.id().equals(stored == null ? "" : stored.file())) {
            throw new Refusal(503, "The catalogue is being replaced. Try again.");
        }
        Scope scope = catalogue.scope();
        boolean seesAhead = scope.now().isEmpty();
        int now = seesAhead
                ? releases.embargoMinute()
                : Minutes.of(OffsetDateTime.parse(scope.now()).toInstant().toEpochMilli());
        String edition = (stored == null ? 0 : stored.stored().toEpochMilli())
                + "."
                + Integer.toHexString(scope.where().hashCode())
                // Not 6.0.0's letters: it read odd dates in another way, so a copy of its answers must be made again.
                + (seesAhead ? "A." : "E.");
        String rest = known.startsWith(edition) ? known.substring(edition.length()) : "";
        int before = rest.matches("[0-9]{1,9}") ? Integer.parseInt(rest) : -1;
        boolean whole = before < 0 || (!seesAhead && now - before > MOST_MINUTES_ADDED);
        int reached = whole ? now : Math.max(now, before);

        Map<String, @Nullable Object> head = new LinkedHashMap<>();
        head.put("field", catalogue.rows() == 0 ? null : catalogue.field());
        head.put("version", edition + reached);
        head.put("whole", whole);
        head.put("released_up_to", WatchList.timeOf(reached));
        boolean hasEmbargo = !seesAhead && catalogue.columns().contains(Catalogue.RELEASED);
        Stream<Catalogue.Row> rows =
                whole ? catalogue.allRows() : hasEmbargo ? releasedBetween(catalogue, before, now) : Stream.empty();
        exchange.reply().requireChunks();
        ReadEndpoints.makeRoomForPages(exchange);
        Reply reply = exchange.reply().start(200, RowFormat.NDJSON.mediaType());
        reply.write(Json.write(head));
        reply.write('\n');
        tableOf(rows).writeTo(reply, RowFormat.NDJSON);
    }

    /** A year, a month or a date is the start of its first minute's name. */
    private static Stream<Catalogue.Row> releasedBetween(Catalogue catalogue, int before, int now) {
        String last = WatchList.timeOf(before);
        return IntStream.rangeClosed(before + 1, now)
                .mapToObj(WatchList::timeOf)
                .flatMap(time -> Stream.of(time.substring(0, 4), time.substring(0, 7), time.substring(0, 10), time))
                .filter(date -> date.compareTo(last) > 0)
                .distinct()
                .flatMap(date -> catalogue.allRowsWith(Catalogue.RELEASED, date));
    }

    private static Table tableOf(Stream<Catalogue.Row> rows) {
        List<Column> columns = Stream.concat(Stream.of("id"), Catalogue.DETAILS.stream())
                .map(RowLayout::fieldColumn)
                .toList();
        return new Table(Map.of(), columns, rows.map(CopyEndpoints::cellsOf), Counted.EVENTS);
    }

    private static @Nullable Object[] cellsOf(Catalogue.Row row) {
        return Table.inFront(
                row.item(),
                row.details().stream().map(cell -> cell.isEmpty() ? null : cell).toArray());
    }

    /** Those that can mark a key which the reader may see. A condition that she may not be told is left out, which only marks more. */
    private void incidents(Exchange exchange) {
        Query query = new Query(exchange, Set.of());
        String key = query.option("key");
        query.requireNoMore();
        Schedule schedule = releases.freshView().schedule();
        Editions seen = access.editions(exchange.token());
        // Under a key that no day has, a rival's incident would pass for one that can mark the reader's rows.
        List<List<String>> keys = schedule.days().stream()
                .flatMap(day -> new DayKeys(day).specs().stream())
                .map(KeySpec::fields)
                .filter(fields -> key == null || Set.copyOf(fields).equals(Set.copyOf(List.of(key.split(",", -1)))))
                .distinct()
                .toList();
        boolean hasScope = !exchange.token().grant().where().isEmpty();
        exchange.reply()
                .json(Map.of(
                        "incidents",
                        schedule.incidents().stream()
                                .filter(incident -> !hasScope
                                        || keys.stream()
                                                .anyMatch(fields -> seen.maySeeKeyWith(fields, incident.where())))
                                .map(incident -> describe(incident, seen))
                                .toList()));
    }

    private static Map<String, Object> describe(Incident incident, Editions seen) {
        Map<String, Object> described = new LinkedHashMap<>();
        described.put("first_minute", Minutes.format(incident.firstMinute()));
        described.put("last_minute", Minutes.format(incident.lastMinute()));
        Map<String, String> shown = seen.shownAmong(incident.where());
        described.put("where", shown);
        String item = seen.present().field();
        if (seen.present().rows() > 0
                && incident.where().containsKey(item)
                && !shown.containsKey(item)
                && seen.present().rowsOf(incident.where().get(item)).isEmpty()) {
            described.put("unrecorded", item);
        }
        return described;
    }

    private void days(Exchange exchange) {
        Query query = new Query(exchange, Set.of());
        int from = Objects.requireNonNullElse(query.day("from"), 0);
        query.requireNoMore();
        exchange.reply()
                .json(PublishedDays.in(releases.freshView(), from, clusterId, Access.seesAhead(exchange.token())));
    }
}
