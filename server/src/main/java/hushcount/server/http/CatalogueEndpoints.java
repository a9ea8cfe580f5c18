package hushcount.server.http;

import hushcount.formats.input.CsvHabit;
import hushcount.privacy.Parameters;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Ticket;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.CatalogueInput;
import hushcount.server.catalogue.CatalogueStore;
import hushcount.server.catalogue.CatalogueWriter;
import hushcount.server.read.Access;
import hushcount.server.read.Names;
import hushcount.server.read.release.Releases;
import hushcount.server.view.Day;
import hushcount.server.view.StoredCatalogue;
import hushcount.server.view.View;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Stores, describes, searches and removes the catalogue. */
record CatalogueEndpoints(Releases releases, Access access, CatalogueStore store, TicketDesk tickets) {
    private static final int MOST_BODY_MEBIBYTES = 16 << 10;
    private static final int USUAL_NAMES = 20;

    List<Route> routes() {
        return List.of(
                Route.get("/v1/catalogue", RequestClass.READ, this::describe),
                Route.get("/v1/catalogue/names", RequestClass.READ, this::findNames),
                Route.post(
                        "/v1/catalogue",
                        RequestClass.OPERATE,
                        exchange -> tickets.withTicket(exchange, ticket -> replace(exchange, ticket))),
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

    private void replace(Exchange exchange, @Nullable Ticket ticket) throws IOException, InterruptedException {
        List<Day> days = releases.freshView().schedule().days();
        if (days.isEmpty()) {
            throw new Refusal(503, "The cluster is still starting. Try again.");
        }
        Parameters parameters = days.getLast().plan().calibration().parameters();
        Query query = new Query(exchange, Set.of());
        String field = Objects.requireNonNullElse(
                query.option("field"), parameters.fields().getFirst());
        if (!parameters.fields().contains(field)) {
            throw new Refusal(400, "A catalogue describes one of the key's fields: " + parameters.fields() + ".");
        }
        List<String> details = Catalogue.DETAILS.stream()
                .filter(detail -> !parameters.keys().getFirst().fields().contains(detail))
                .toList();
        Map<String, String> separators = new LinkedHashMap<>();
        for (String detail : Catalogue.DETAILS) {
            separators.compute(detail, (_, _) -> query.option("split_" + detail));
        }
        String dateFormat = query.option("date_format");
        boolean keepsSpaces = query.flag("keep_spaces");
        Set<CsvHabit> habits = CsvHabits.of(query);
        CatalogueInput input =
                new CatalogueInput(field, details, query.fields(), separators, dateFormat, keepsSpaces, habits);
        List<String> warnings = new ArrayList<>();
        InputStream body = exchange.body(MOST_BODY_MEBIBYTES, 0);
        store.store(exchange.bearer().name(), null, ticket, file -> {
            try (CatalogueWriter writer = new CatalogueWriter(file, field, store::requireRoom)) {
                warnings.addAll(input.copy(body, writer));
                View view = releases.freshView();
                Set<String> countedWith = view.schedule().frozenCatalogues();
                Catalogue replaced = countedWith.isEmpty() ? Catalogue.EMPTY : storedIn(view);
                exchange.reserve(writer.heapBytesToFinish(replaced));
                writer.finish(replaced, countedWith);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        });
        Map<String, @Nullable Object> answer = description(exchange);
        answer.put("warnings", warnings);
        exchange.reply().json(answer);
    }

    private Catalogue storedIn(View view) {
        return Catalogue.of(view, store)
                .orElseThrow(
                        () -> new Refusal(
                                503,
                                "This node has no copy yet of the catalogue that is to be replaced. Try again. If no node has one, remove it first."));
    }

    private void remove(Exchange exchange, @Nullable Ticket ticket) throws IOException {
        store.store(exchange.bearer().name(), null, ticket, file -> {
            try (CatalogueWriter writer = new CatalogueWriter(file, "")) {
                writer.finish();
            }
        });
        describe(exchange);
    }
}
