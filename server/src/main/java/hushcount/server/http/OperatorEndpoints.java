package hushcount.server.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.ControllerClient;
import hushcount.server.admin.Impairment;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Status;
import hushcount.server.admin.Ticket;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.identity.Ceiling;
import hushcount.server.identity.Token;
import hushcount.server.ingest.IngestService;
import hushcount.server.read.CapFit;
import hushcount.server.read.release.Releases;
import hushcount.server.read.release.Waiting;
import hushcount.server.settings.Settings;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.exc.InvalidTypeIdException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.exc.ValueInstantiationException;
import tools.jackson.databind.node.ObjectNode;

/** The operators' requests, and the health checks. */
final class OperatorEndpoints {
    private static final Duration FOR_CONTROLLER = Duration.ofSeconds(30);
    /** A jump of days makes every ledger seal them, perhaps just after a restart. */
    private static final Duration FOR_CLOCK = Duration.ofMinutes(2);

    private static final int HEAP_PER_BYTE = 32;
    private static final ObjectReader ADMIN_READER = Json.MAPPER
            .rebuild()
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .build()
            .readerFor(AdminRequest.class);

    private record Ready(
            String status,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings) {}

    private final Releases releases;
    private final ControllerClient controller;
    private final TicketDesk tickets;
    private final CapFit capFit;
    private final @Nullable Ceiling ceiling;
    private final IngestService ingest;
    private final LongFunction<CompletableFuture<Void>> awaitTime;
    private final ClusterView views;
    private final NodeHealth health;
    private final PrometheusRegistry registry;

    OperatorEndpoints(
            Releases releases,
            ControllerClient controller,
            TicketDesk tickets,
            CapFit capFit,
            @Nullable Ceiling ceiling,
            IngestService ingest,
            LongFunction<CompletableFuture<Void>> awaitTime,
            ClusterView views,
            NodeHealth health,
            PrometheusRegistry registry) {
        this.releases = releases;
        this.controller = controller;
        this.tickets = tickets;
        this.capFit = capFit;
        this.ceiling = ceiling;
        this.ingest = ingest;
        this.awaitTime = awaitTime;
        this.views = views;
        this.health = health;
        this.registry = registry;
    }

    List<Route> routes() {
        return List.of(
                Route.get("/v1/status", RequestClass.OPERATE, this::status),
                Route.get("/v1/verdicts", RequestClass.OPERATE, this::verdicts),
                Route.post("/v1/admin/{action}", RequestClass.OPERATE, this::admin),
                Route.get("/metrics", RequestClass.MONITOR, this::metrics),
                Route.get("/healthz", null, exchange -> exchange.reply().json(Map.of("status", "ok"))),
                Route.get("/readyz", null, this::ready));
    }

    /** A node that is short of memory or disk still serves reads and passes events on, so it stays ready unless the caller asks for a sound one. With a stopped ledger it must not pass for restarted, whoever asks. */
    private void ready(Exchange exchange) {
        releases.view();
        if (!health.isReady()) {
            throw new Refusal(
                    503,
                    "This node is still catching up after its start, or has not reached the controller for a minute.");
        }
        if (new Query(exchange, Set.of()).flag("sound") || health.hasStoppedLedger()) {
            requireSound();
        }
        exchange.reply().json(new Ready("ready", health.warnings()));
    }

    private void requireSound() {
        Set<Impairment> found = health.impairmentsToDeclare().join();
        if (!found.isEmpty()) {
            throw new Refusal(
                    503,
                    found.stream()
                            .map(impairment -> impairment.words)
                            .collect(Collectors.joining(", and ", "This node ", ". Stop no other node.")));
        }
    }

    private void status(Exchange exchange) {
        View view = views.current();
        if (view == null) {
            throw new Refusal(503, ownAccount("has not reached a leader of the controller since its start"));
        }
        CompletableFuture<Status> asked = controller.status().exceptionally(_ -> {
            throw new Refusal(503, ownAccount("cannot reach a leader of the controller") + lastRelease(view));
        });
        Status status = Waiting.await(Environment.SYSTEM, asked, FOR_CONTROLLER, "The controller did not answer.");
        exchange.reply()
                .json(capFit.problem(releases.view()).map(status::withProblem).orElse(status));
    }

    /** The time is given because a clock that is wrong enough fails every handshake, and so cannot be compared. */
    private String ownAccount(String silence) {
        List<String> problems = health.problems();
        return "This node " + silence + ". "
                + (problems.isEmpty() ? "" : problems.stream().collect(Collectors.joining(". ", "It finds: ", ". ")))
                + "Its clock reads " + Instant.now().truncatedTo(ChronoUnit.SECONDS)
                + ". Nothing is published without a majority of the controller's nodes, with their disks: "
                + String.join(", ", health.controllerMembers()) + ".";
    }

    private static String lastRelease(View view) {
        Publication seen = view.progress().published();
        return seen == null ? "" : " The last release seen here is " + Minutes.format(seen.minute()) + ".";
    }

    private void metrics(Exchange exchange) throws IOException {
        PrometheusTextFormatWriter.create()
                .write(exchange.reply().start(200, PrometheusTextFormatWriter.CONTENT_TYPE), registry.scrape());
    }

    private void verdicts(Exchange exchange) {
        Query query = new Query(exchange, Set.of());
        int day = Objects.requireNonNullElseGet(query.day("day"), ingest::today);
        query.requireNoMore();
        IngestService.Totals totals = ingest.totals(day);
        List<Map<String, Object>> rows = new ArrayList<>();
        totals.tally().sources().forEach((source, statuses) -> {
            rows.add(new LinkedHashMap<>(Map.of("source", source)));
            rows.getLast().putAll(statuses);
        });
        Map<String, Object> answer = new LinkedHashMap<>();
        answer.put("day", Minutes.formatDay(day));
        answer.put("rows", rows);
        answer.put("missing_nodes", totals.missingNodes());
        answer.put("losses", totals.losses());
        exchange.reply().json(answer);
    }

    private void admin(Exchange exchange) throws IOException, InterruptedException {
        AdminRequest request =
                parse(exchange.segment(), exchange.body(1, HEAP_PER_BYTE).readAllBytes());
        switch (request) {
            case AdminRequest.ApplyConfig(Settings settings) -> requireUnderCeiling(settings);
            case AdminRequest.CreateToken(Token token) -> requireKnownNames(token);
            default -> {}
        }
        if (request.subject().isEmpty()) {
            carryOut(exchange, request, null);
        } else {
            tickets.withTicket(exchange, ticket -> carryOut(exchange, request, ticket));
        }
    }

    private void carryOut(Exchange exchange, AdminRequest request, @Nullable Ticket ticket) {
        JsonNode answer = Waiting.await(
                Environment.SYSTEM,
                controller.admin(exchange.bearer().name(), request, ticket),
                FOR_CONTROLLER,
                "The controller did not answer. The request may or may not have been carried out.");
        if (request instanceof AdminRequest.SetClock
                || request instanceof AdminRequest.CreateToken
                || request instanceof AdminRequest.RevokeToken) {
            releases.freshView();
        }
        if (request instanceof AdminRequest.SetClock(Instant now)
                && releases.view().progress().testClockMillis() != 0) {
            Waiting.await(
                    Environment.SYSTEM,
                    awaitTime.apply(now.toEpochMilli()),
                    FOR_CLOCK,
                    "The clock was moved, but not every ledger has followed yet. Ask again.");
        }
        exchange.reply().json(answer);
    }

    private void requireUnderCeiling(Settings settings) {
        try {
            if (ceiling != null) {
                ceiling.check(
                        settings,
                        releases.view().schedule().days().stream()
                                .map(day -> day.spending().parameters())
                                .toList());
            }
        } catch (IllegalArgumentException e) {
            throw new Refusal(400, e.getMessage() + ".");
        }
    }

    /** A token with a misspelt name would see nothing, and its holder could not tell why. */
    private void requireKnownNames(Token token) {
        Set<String> given = token.grant().where().keySet();
        Set<String> claimed =
                token.signOn() == null ? Set.of() : token.signOn().whereFrom().keySet();
        if (!Collections.disjoint(given, claimed)) {
            throw new Refusal(400, "A name in a token's where has either values or one claim.");
        }
        Set<String> known = new TreeSet<>(Catalogue.DETAILS);
        known.remove(Catalogue.RELEASED);
        known.addAll(releases.keyFields());
        if (!known.containsAll(given) || !known.containsAll(claimed)) {
            throw new Refusal(400, "A token's where takes only these names: " + String.join(", ", known) + ".");
        }
    }

    private static AdminRequest parse(String action, byte[] body) {
        try {
            if (!((body.length == 0 ? Json.MAPPER.createObjectNode() : Json.MAPPER.readTree(body))
                    instanceof ObjectNode members)) {
                throw new Refusal(400, "The body must be a JSON object.");
            }
            if (members.has("now")) {
                members.put(
                        "now",
                        Instant.ofEpochMilli(LocalTimes.millis(
                                        "now", members.path("now").asString("")))
                                .toString());
            }
            // Settings and tokens have optional members, and check the others themselves.
            ObjectReader reader = members.hasNonNull("settings") || members.hasNonNull("token")
                    ? ADMIN_READER.without(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
                    : ADMIN_READER;
            return reader.readValue(members.put("action", action));
        } catch (InvalidTypeIdException e) {
            throw new Refusal(404, "There is no such action. /v1/openapi.yaml lists the actions.");
        } catch (JacksonException e) {
            throw new Refusal(400, "The body is not valid: " + explain(e) + ".");
        }
    }

    /** Jackson's own messages name Java classes. */
    private static String explain(JacksonException failure) {
        String member = failure.getPath().stream()
                .map(step -> Objects.requireNonNullElse(step.getPropertyName(), String.valueOf(step.getIndex())))
                .collect(Collectors.joining("."));
        return switch (failure) {
            case StreamReadException _ when member.isEmpty() -> "it is not JSON";
            case ValueInstantiationException _
            when failure.getCause() instanceof IllegalArgumentException refusal -> String.valueOf(refusal.getMessage());
            case UnrecognizedPropertyException _ -> member + " is unknown";
            case InvalidFormatException wrong
            when wrong.getTargetType().isEnum() ->
                member + " must be one of "
                        + Arrays.stream(wrong.getTargetType().getEnumConstants())
                                .map(choice -> choice.toString().toLowerCase(Locale.ROOT))
                                .collect(Collectors.joining(", "));
            default -> (member.isEmpty() ? "a member" : member) + " is missing or malformed";
        };
    }
}
