package hushcount.server.http;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Parameters;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.ControllerClient;
import hushcount.server.admin.NodeRelease;
import hushcount.server.admin.Status;
import hushcount.server.admin.Ticket;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.Token;
import hushcount.server.settings.Lateness;
import hushcount.server.settings.Settings;
import hushcount.server.tls.OwnersProof;
import hushcount.server.view.Day;
import hushcount.server.view.Incident;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Level;
import hushcount.server.view.LostDays;
import hushcount.server.view.Origin;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import hushcount.server.view.Roster;
import hushcount.server.view.Salting;
import hushcount.server.view.Schedule;
import hushcount.server.view.StagedViews;
import hushcount.server.view.StoredCatalogue;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import tools.jackson.databind.JsonNode;

/** A controller that says what a test sets. Its cluster began at 23:00 on 5 March and has published 05:00 on the 6th. */
final class StagedController extends StagedViews implements ControllerClient {
    static final int FIRST = minute("2026-03-05T23:00:00Z");
    static final int LATEST = minute("2026-03-06T05:00:00Z");

    final List<Token> tokens = new CopyOnWriteArrayList<>();
    final List<AdminRequest> requests = new CopyOnWriteArrayList<>();
    final List<DayPlan> plans = new ArrayList<>();
    volatile StoredCatalogue catalogue;
    volatile Ticket lastTicket;
    volatile int published = LATEST;
    volatile int firstOfSchedule = FIRST;
    volatile int firstOfOrigin = FIRST;
    volatile int firstRetainedDay;
    volatile Settings settings = Settings.DEFAULT;
    volatile List<Integer> unrecordedDays = List.of();
    volatile long lastRescue;

    /** The last release of the first day, which was abandoned if that is before its end. */
    volatile int endOfFirstDay = Minutes.lastOf(Minutes.day(FIRST));

    volatile List<Integer> givenUpOfSecondDay = List.of();
    volatile Lateness lateness = Lateness.of(Duration.ofHours(1));
    volatile List<Incident> incidents = List.of();
    volatile int lostThrough;
    volatile List<Progress.Hold> holds = List.of();
    volatile boolean onTestClock = true;
    volatile boolean reachable = true;
    /** Whether the node has had a view since its start. */
    volatile boolean joined = true;

    private final NodeAddress self;

    StagedController(NodeAddress self, Parameters parameters) throws GeneralSecurityException {
        this.self = self;
        SecureRandom seeded = SecureRandom.getInstance("SHA1PRNG");
        seeded.setSeed(1);
        for (int day = Minutes.day(FIRST); day <= Minutes.day(LATEST); day++) {
            plans.add(new DayPlan(day, Calibration.of(parameters), DaySecret.generate(seeded)));
        }
    }

    static int minute(String time) {
        return Minutes.of(Instant.parse(time).toEpochMilli());
    }

    @Override
    public View current() {
        return joined ? super.current() : null;
    }

    /** Lets the node hear of what was set. */
    synchronized View announce() {
        Placement here = Placement.on(List.of(self.id()));
        List<Day> days = new ArrayList<>();
        for (DayPlan plan : plans) {
            boolean closed = Minutes.lastOf(plan.day()) <= published;
            int last = plan.day() == Minutes.day(FIRST) ? endOfFirstDay : Minutes.lastOf(plan.day());
            days.add(new Day(
                            plan,
                            lateness,
                            Duration.ofMinutes(5),
                            closed,
                            closed ? new Publication(last, List.of()) : null)
                    .withGivenUp(plan.day() == Minutes.day(LATEST) ? givenUpOfSecondDay : List.of()));
        }
        long version = nextVersion();
        show(new View(
                version,
                new Topology(
                        version,
                        new Roster(1, List.of(self), here).with(Level.at(NodeRelease.NEWEST.newestLevel())),
                        new Origin(firstOfOrigin, 0, List.of()),
                        List.of(new LedgerShard(1, HashRange.ALL, here, 0, 0, null, lastRescue)),
                        List.of(here),
                        List.copyOf(tokens)),
                new Schedule(
                        version,
                        firstOfSchedule,
                        firstRetainedDay,
                        days.stream()
                                .filter(day -> day.number() >= firstRetainedDay)
                                .toList(),
                        new Schedule(version, FIRST, 0, days).expiredBefore(firstRetainedDay),
                        unrecordedDays,
                        LostDays.NONE,
                        catalogue,
                        null,
                        null,
                        null,
                        incidents,
                        null,
                        List.of(),
                        0),
                new Progress(
                        published < FIRST ? null : new Publication(published, List.of()),
                        published + 1,
                        0,
                        onTestClock ? Minutes.startMillis(published + 1) : 0,
                        lostThrough,
                        holds,
                        null,
                        Salting.NONE)));
        return current();
    }

    @Override
    public CompletableFuture<View> freshView() {
        return reachable
                ? CompletableFuture.completedFuture(announce())
                : CompletableFuture.failedFuture(new IOException("no leader"));
    }

    @Override
    public CompletableFuture<Status> status() {
        return freshView()
                .thenApply(_ -> new Status(
                        "c",
                        self.id(),
                        null,
                        Instant.ofEpochMilli(Minutes.startMillis(published)),
                        0,
                        null,
                        null,
                        List.of(),
                        0,
                        0,
                        null,
                        List.of(),
                        null,
                        null));
    }

    @Override
    public CompletableFuture<JsonNode> admin(String operator, AdminRequest request, Ticket ticket) {
        requests.add(request);
        lastTicket = ticket;
        var answer = Json.MAPPER.createObjectNode().put("by", operator);
        return CompletableFuture.completedFuture(
                request instanceof AdminRequest.ShowConfig
                        ? answer.set("settings", Json.MAPPER.valueToTree(settings))
                        : answer);
    }

    @Override
    public CompletableFuture<JsonNode> challenge() {
        return CompletableFuture.completedFuture(Json.MAPPER.valueToTree(new OwnersProof.Challenge("staged", "nonce")));
    }

    @Override
    public CompletableFuture<Duration> standIn(String proof) {
        return CompletableFuture.completedFuture(Duration.ZERO);
    }
}
