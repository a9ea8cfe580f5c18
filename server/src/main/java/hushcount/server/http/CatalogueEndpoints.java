package hushcount.server.http;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.formats.input.CsvHabit;
import hushcount.privacy.Parameters;
import hushcount.privacy.WatchList;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.ControllerClient;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Ticket;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.CatalogueInput;
import hushcount.server.catalogue.CatalogueStore;
import hushcount.server.catalogue.CatalogueUpdate;
import hushcount.server.catalogue.CatalogueWriter;
import hushcount.server.catalogue.Scope;
import hushcount.server.catalogue.UndatedRecords;
import hushcount.server.read.Access;
import hushcount.server.read.Names;
import hushcount.server.read.release.Releases;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Waiting;
import hushcount.server.settings.Settings;
import hushcount.server.view.Day;
import hushcount.server.view.StoredCatalogue;
import hushcount.server.view.View;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Stores, updates, describes, searches and removes the catalogue. */
record CatalogueEndpoints(
        Releases releases, Access access, CatalogueStore store, TicketDesk tickets, ControllerClient controller) {
    private static final int MOST_BODY_MEBIBYTES = 16 << 10;
    private static final int USUAL_NAMES = 20;
    private static final Duration FOR_CONTROLLER = Duration.ofSeconds(10);

    List<Route> routes() {
        return List.of(
                Route.get("/v1/catalogue", RequestClass.READ, this::describe),
                Route.get("/v1/catalogue/names", RequestClass.READ, this::findNames),
                Route.post(
                        "/v1/catalogue",
                        RequestClass.OPERATE,
                        exchange -> tickets.withTicket(exchange, ticket -> upload(exchange, ticket, false))),
                Route.post(
                        "/v1/catalogue/update",
                        RequestClass.OPERATE,
                        exchange -> tickets.withTicket(exchange, ticket -> upload(exchange, ticket, true))),
                Route.post(
                        "/v1/catalogue/remove",
                        RequestClass.OPERATE,
                        exchange -> tickets.withTicket(exchange, ticket -> remove(exchange, ticket))));
    }

    private void describe(Exchange exchange) {
        exchange.reply().json(description(exchange));
    }

    private void findNames(Exchange exchange) {
        Query query = new Query(exchange, Set.of());
        Names names = access.names(
                exchange.token(), query.names("columns"), query.integer("n", USUAL_NAMES), new ReadRoom(exchange));
        String search = Objects.requireNonNullElse(query.option("search"), "");
        String name = Objects.requireNonNullElse(query.option("name"), "");
        String id = name.isEmpty() ? null : query.option("id");
        query.requireNoMore();
        if (search.isBlank() == name.isEmpty()) {
            throw new Refusal(400, "Give either search or name.");
        }
        exchange.reply().json(Map.of("names", name.isEmpty() ? names.matching(search) : names.called(name, id)));
    }

    private Map<String, @Nullable Object> description(Exchange exchange) {
        Catalogue catalogue = access.catalogue(exchange.token());
        StoredCatalogue stored = releases.view().schedule().catalogue();
        Map<String, @Nullable Object> answer = new LinkedHashMap<>();
        answer.put("field", catalogue.rows() == 0 ? null : catalogue.field());
        answer.put("columns", catalogue.columns());
        Map<String, List<String>> where = exchange.token().grant().where();
        answer.put("rows", where.isEmpty() ? catalogue.rows() : null);
        if (!where.isEmpty()) {
            answer.put("where", where);
        }
        answer.put("stored", stored != null && stored.file().equals(catalogue.id()) ? stored.stored() : null);
        return answer;
    }

    /** The ticket is older than the view that an update starts from, so the controller refuses it if another change comes between. */
    private void upload(Exchange exchange, Ticket ticket, boolean isUpdate) throws IOException, InterruptedException {
        View first = releases.freshView();
        List<Day> days = first.schedule().days();
        if (days.isEmpty()) {
            throw new Refusal(503, "The cluster is still starting. Try again.");
        }
        Parameters parameters = days.getLast().plan().calibration().parameters();
        Query query = new Query(exchange, Set.of());
        Catalogue updated = isUpdate ? storedIn(first) : Catalogue.EMPTY;
        if (isUpdate && updated.rows() == 0) {
            throw new Refusal(409, "There is no catalogue to update. Store one first.");
        }
        String field = isUpdate
                ? updated.field()
                : Objects.requireNonNullElse(
                        query.option("field"), parameters.fields().getFirst());
        if (!parameters.fields().contains(field)) {
            // The first day of a new key needs its catalogue before it has a plan.
            parameters = orderedParameters(exchange);
        }
        if (!parameters.fields().contains(field)) {
            throw new Refusal(400, "A catalogue describes one of the key's fields: " + parameters.fields() + ".");
        }
        List<String> mainKey = parameters.keys().getFirst().fields();
        List<String> details = Stream.concat(Catalogue.DETAILS.stream(), Stream.of(CatalogueInput.WITHDRAWN))
                .filter(detail -> !mainKey.contains(detail))
                .toList();
        Map<String, String> separators = new LinkedHashMap<>();
        for (String detail : Catalogue.DETAILS) {
            separators.compute(detail, (_, _) -> query.option("split_" + detail));
        }
        String dateFormat = query.option("date_format");
        boolean keepsSpaces = query.flag("keep_spaces");
        Set<CsvHabit> habits = CsvHabits.of(query);
        int now = releases.embargoMinute();
        CatalogueInput input = new CatalogueInput(
                field,
                details,
                query.fields(),
                separators,
                dateFormat,
                keepsSpaces,
                habits,
                LocalDate.ofEpochDay(Minutes.day(now)));
        Scope analysts = new Scope(Map.of(), WatchList.timeOf(now));
        Catalogue before = isUpdate ? updated : replacedIn(first, field);
        List<String> warnings = new ArrayList<>();
        Checksum content = checksumOfTarget(exchange);
        InputStream body = new CheckedInputStream(exchange.body(MOST_BODY_MEBIBYTES, 0), content);
        store.store(exchange.bearer().name(), null, () -> ticket.forContent(content.getValue()), file -> {
            try (CatalogueWriter writer = new CatalogueWriter(file, field, store::requireRoom)) {
                Room room = new ReadRoom(exchange);
                CatalogueUpdate update = new CatalogueUpdate(updated, writer, room::reserve);
                warnings.addAll(input.copy(
                        body,
                        isUpdate
                                ? UndatedRecords.inUpdate(before, analysts, update)
                                : UndatedRecords.inReplacement(before, analysts, writer)));
                update.notes().forEach(warnings::add);
                View view = releases.freshView();
                finish(
                        writer,
                        view.schedule().frozenCatalogues().isEmpty() ? Catalogue.EMPTY : storedIn(view),
                        view,
                        room);
            }
        });
        Map<String, @Nullable Object> answer = description(exchange);
        answer.put("warnings", warnings);
        exchange.reply().json(answer);
    }

    private static Checksum checksumOfTarget(Exchange exchange) {
        Checksum checksum = new CRC32C();
        checksum.update(exchange.request().getHttpURI().getPathQuery().getBytes(StandardCharsets.UTF_8));
        return checksum;
    }

    private Parameters orderedParameters(Exchange exchange) {
        JsonNode configuration = Waiting.await(
                Environment.SYSTEM,
                controller.admin(exchange.token().name(), new AdminRequest.ShowConfig(), null),
                FOR_CONTROLLER,
                "The controller did not answer. Try again.");
        return Json.MAPPER
                .treeToValue(configuration.required("settings"), Settings.class)
                .privacy();
    }

    /** Empty if no node has its file any more, or if it describes another field. */
    private Catalogue replacedIn(View view, String field) {
        StoredCatalogue named = view.schedule().catalogue();
        Catalogue stored = named == null || store.isLost(named.file()) ? Catalogue.EMPTY : storedIn(view);
        return stored.field().equals(field) ? stored : Catalogue.EMPTY;
    }

    private Catalogue storedIn(View view) {
        return Catalogue.of(view, store)
                .orElseThrow(
                        () -> new Refusal(
                                503,
                                "This node has no copy yet of the catalogue that is to be replaced. Try again. If no node has one, remove it with --forget first."));
    }

    private static void finish(CatalogueWriter writer, Catalogue replaced, View view, Room room) throws IOException {
        room.reserve(writer.heapBytesToFinish(replaced));
        writer.finish(replaced, view.schedule().frozenCatalogues());
    }

    /** It withdraws every item. Earlier days still need their editions, to tell a key that they lacked from one that nobody played. */
    private void remove(Exchange exchange, Ticket ticket) throws IOException {
        Query query = new Query(exchange, Set.of());
        boolean forgets = query.flag("forget");
        query.requireNoMore();
        store.store(
                exchange.bearer().name(),
                null,
                () -> ticket.forContent(checksumOfTarget(exchange).getValue()),
                file -> {
                    View view = releases.freshView();
                    StoredCatalogue named = view.schedule().catalogue();
                    boolean keepsNothing = forgets
                            || view.schedule().frozenCatalogues().isEmpty()
                            || named == null
                            || store.isLost(named.file());
                    Catalogue replaced = keepsNothing ? Catalogue.EMPTY : storedIn(view);
                    try (CatalogueWriter writer = new CatalogueWriter(file, replaced.field(), store::requireRoom)) {
                        finish(writer, replaced, view, new ReadRoom(exchange));
                    }
                });
        describe(exchange);
    }
}
