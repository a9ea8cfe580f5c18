package hushcount.server.http;

import hushcount.client.EventBuffer;
import hushcount.formats.Json;
import hushcount.formats.input.EventLayout;
import hushcount.formats.input.EventReader;
import hushcount.formats.input.ParsedEvent;
import hushcount.server.admin.Refusal;
import hushcount.server.ingest.AcceptedTimes;
import hushcount.server.ingest.Bookmarks;
import hushcount.server.ingest.IngestService;
import hushcount.server.ingest.PlannedFields;
import hushcount.wire.Greeting;
import hushcount.wire.RouteTable;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.MimeTypes;
import tools.jackson.core.JacksonException;

/** The producers' requests. A body is read to its end before any event is sent on, so a refused one counts nothing. */
final class IngestEndpoints {
    private static final String WRITE_OFFS_HEADER = "Hushcount-Write-Offs";
    private static final String RECEIPT_HEADER = "Hushcount-Receipt";
    private static final int MOST_MEBIBYTES = 16;
    private static final int MOST_EVENTS = 100_000;
    /** The worst case is one huge string, which is held as bytes and as characters. */
    private static final int HEAP_PER_BYTE = 3;

    private static final int EVENTS_BETWEEN_CLOCK_READS = 1024;
    private static final int HEAP_PER_REASON = 320;
    private static final int USUAL_EVENT_BYTES = 150;
    private static final int FIRST_FIELD = EventBuffer.USER + 1;

    private final IngestService ingest;

    IngestEndpoints(IngestService ingest) {
        this.ingest = ingest;
    }

    List<Route> routes() {
        return List.of(
                Route.post("/v1/events", RequestClass.INGEST, this::events),
                Route.get("/v1/ingest/cluster", RequestClass.INGEST, this::identify),
                Route.get(
                        AcceptedTimes.HTTP_PATH,
                        RequestClass.INGEST,
                        exchange -> exchange.reply().json(ingest.acceptedTimes())),
                Route.get(Bookmarks.HTTP_PATH, RequestClass.INGEST, this::readBookmarks),
                Route.post(Bookmarks.HTTP_PATH, RequestClass.INGEST, this::saveBookmarks),
                Route.get(
                        PlannedFields.HTTP_PATH,
                        RequestClass.INGEST,
                        exchange -> exchange.reply().json(ingest.plannedFields())),
                Route.get(RouteTable.HTTP_PATH, RequestClass.INGEST, this::route));
    }

    private void identify(Exchange exchange) {
        exchange.reply().json(Map.of("cluster", ingest.clusterId(), "run", OtherNodes.runOf(ingest.view())));
    }

    private void route(Exchange exchange) {
        OtherNodes.runOfRoute(ingest.view(), exchange.request().getHeaders().get(OtherNodes.DIALLED))
                .ifPresent(run -> exchange.reply().header(Greeting.RUN_HEADER, run));
        int newestFormat = exchange.accepts(RouteTable.WITH_RESCUE)
                ? RouteTable.FORMAT_WITH_RESCUE
                : exchange.accepts(RouteTable.WITH_CELLS) ? RouteTable.FORMAT_WITH_CELLS : RouteTable.FORMAT;
        exchange.reply().whole(200, "application/octet-stream", ingest.encodedRoute(newestFormat));
    }

    private void readBookmarks(Exchange exchange) {
        Query query = new Query(exchange, Set.of());
        String reader = query.option("reader");
        query.requireNoMore();
        if (reader == null) {
            throw new Refusal(400, "Give the reader whose bookmarks you want.");
        }
        exchange.reply().json(ingest.bookmarks().of(reader));
    }

    private void saveBookmarks(Exchange exchange) throws IOException, InterruptedException {
        byte[] body = exchange.body(1, HEAP_PER_BYTE).readAllBytes();
        Bookmarks.Places places;
        try {
            places = Json.read(body, Bookmarks.Places.class);
        } catch (JacksonException e) {
            throw new Refusal(400, "The body is no list of bookmarks: " + Json.explain(e));
        }
        if (places == null) {
            throw new Refusal(400, "The body is no list of bookmarks.");
        }
        ingest.bookmarks().save(places);
        exchange.reply().json(places);
    }

    private void events(Exchange exchange) throws IOException, InterruptedException {
        EventReader.Format format = format(exchange);
        // Log shippers take 207 for a failure, and would send refused events again and again.
        Query query = new Query(exchange, Set.of());
        int statusIfRefused = query.flag("refusals_ok") ? 200 : 207;
        LimitedBody body = exchange.body(MOST_MEBIBYTES, HEAP_PER_BYTE);
        EventBuffer events =
                ingest.newBuffer(Math.clamp(exchange.request().getLength() / USUAL_EVENT_BYTES, 16, MOST_EVENTS));
        List<String> fields =
                events.columns().subList(FIRST_FIELD, events.columns().size());
        EventReader reader =
                EventReader.open(body, format, EventLayout.standard(fields).withHabits(CsvHabits.of(query)));
        for (ParsedEvent event = reader.next(); event != null; event = reader.next()) {
            if (events.size() == MOST_EVENTS) {
                throw new Refusal(413, "The body has more than 100,000 events, and none was taken. Send it in parts.");
            }
            if (events.size() % EVENTS_BETWEEN_CLOCK_READS == 0
                    && !patienceLeft(body).isPositive()) {
                throw new Refusal(
                        503, "This node is too busy to read the events, and none was taken. Send them again.");
            }
            String problem = event.problem();
            if (problem != null) {
                exchange.reserve(HEAP_PER_REASON);
                events.addInvalid(problem);
                continue;
            }
            events.set(
                    EventBuffer.EVENT_ID,
                    event.eventId().bytes(),
                    0,
                    event.eventId().length());
            events.set(EventBuffer.USER, event.user().bytes(), 0, event.user().length());
            for (int field = 0; field < fields.size(); field++) {
                events.set(
                        FIRST_FIELD + field,
                        event.field(field).bytes(),
                        0,
                        event.field(field).length());
            }
            events.add(event.timeMillis());
        }
        // From here on events may count, so no refusal may take their verdicts' place.
        exchange.reply().guardWith(() -> {});
        CompletableFuture<Boolean> settled = checkReceipt(exchange);
        Verdicts verdicts = ingest.judge(exchange.token().name(), events, patienceLeft(body), exchange::keepUntil);
        // No verdict waits for the check. A producer that gets no new receipt shows its old one again.
        byte[] receipt = settled.getNow(false) ? ingest.receipts().issue() : new byte[0];
        if (receipt.length > 0) {
            exchange.reply().header(RECEIPT_HEADER, Base64.getEncoder().encodeToString(receipt));
        }
        exchange.reply().header(WRITE_OFFS_HEADER, ingest.writeOffs());
        Results.write(verdicts, statusIfRefused, exchange.reply());
    }

    /** Any text that is no receipt asks for a first one. */
    private CompletableFuture<Boolean> checkReceipt(Exchange exchange) {
        String shown = exchange.request().getHeaders().get(RECEIPT_HEADER);
        if (shown == null) {
            return CompletableFuture.completedFuture(false);
        }
        try {
            return ingest.receipts()
                    .isSettled(exchange.token().name(), Base64.getDecoder().decode(shown));
        } catch (IllegalArgumentException notBase64) {
            return CompletableFuture.completedFuture(true);
        }
    }

    private static Duration patienceLeft(LimitedBody body) {
        return IngestService.PATIENCE.minus(body.heldFor());
    }

    private static EventReader.Format format(Exchange exchange) {
        String type = Objects.requireNonNullElse(exchange.request().getHeaders().get(HttpHeader.CONTENT_TYPE), "")
                .toLowerCase(Locale.ROOT);
        String charset = MimeTypes.getCharsetFromContentType(type);
        if (charset != null && !List.of("utf-8", "utf8", "utf-16", "us-ascii").contains(charset)) {
            throw new Refusal(415, "The body must be UTF-8.");
        }
        return switch (type.split(";", 2)[0].strip()) {
            case "application/x-ndjson", "application/ndjson", "application/jsonl" -> EventReader.Format.NDJSON;
            case "application/json" -> EventReader.Format.JSON;
            case "text/csv" -> EventReader.Format.CSV;
            default ->
                throw new Refusal(415, "The Content-Type must be application/x-ndjson, application/json or text/csv.");
        };
    }
}
