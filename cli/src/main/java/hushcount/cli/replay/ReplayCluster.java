package hushcount.cli.replay;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.cli.read.Download;
import hushcount.cli.read.ReleaseWalk;
import hushcount.cli.send.Destination;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.formats.output.RowFormat;
import hushcount.privacy.Publishing;
import hushcount.server.admin.Status;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Role;
import hushcount.server.settings.Lateness;
import hushcount.server.settings.Settings;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A throw-away node on a test clock, which takes sorted events. */
final class ReplayCluster implements AutoCloseable {
    private static final int DAYS_TO_HAND_OVER = 2;
    private static final int MINUTES_BEFORE_FREEZE = 62;
    private static final long EVENTS_WORTH_OPTIMIZING = 100_000;

    /** Noise alone can list a known key. It takes one of them to so many standard deviations on one day in 10¹⁶. */
    private static final double BEYOND_NOISE = 10;

    private final LocalCluster cluster;
    private final CompletableFuture<Void> failure;
    private final Map<Integer, List<Key>> keysByDay = new ConcurrentHashMap<>();
    private final ReplayClock clock;

    interface Task {
        void run() throws IOException;
    }

    /** @param awaitsCatalogue whether to start just before the first day's plan is frozen, so that a catalogue can be stored for it */
    ReplayCluster(Settings settings, int firstDay, long events, boolean awaitsCatalogue) throws IOException {
        this(
                LocalCluster.temporary().neverGrowing(),
                settings,
                0,
                Minutes.firstOf(firstDay) - (awaitsCatalogue ? MINUTES_BEFORE_FREEZE : 0),
                events);
    }

    /** One whose closed days another cluster can take. It keeps only the last of them, so that its disk does not grow with the days. */
    static ReplayCluster standingInFor(Genesis other, Settings settings, int firstDay, long events) throws IOException {
        return new ReplayCluster(
                LocalCluster.temporary().standingInFor(other),
                settings,
                DAYS_TO_HAND_OVER,
                Minutes.firstOf(firstDay),
                events);
    }

    private ReplayCluster(
            LocalCluster.Builder builder, Settings settings, int retentionDays, int firstMinute, long events)
            throws IOException {
        builder.nodes(1)
                .settings(new Settings(
                        settings.privacy(),
                        Lateness.of(settings.lateness().limit()),
                        ReplayClock.EARLINESS,
                        retentionDays,
                        null,
                        settings.watch()))
                .testClock(start(firstMinute));
        cluster = (events < EVENTS_WORTH_OPTIMIZING ? builder.javaOptions(LocalCluster.QUICK_START) : builder).start();
        clock = new ReplayClock(cluster, settings, firstMinute);
        LocalNode node = cluster.nodes().getFirst();
        failure = node.onExit().thenApply(_ -> {
            throw new Failure("the throw-away node exited. The end of its log:\n" + node.logTail());
        });
    }

    void awaitFirstPlan() {
        clock.confirm();
    }

    LocalCluster local() {
        return cluster;
    }

    /** Runs the tasks side by side. They would wait out an outage, but this node never comes back. */
    void complete(List<Task> tasks) {
        CompletableFuture<?>[] running = tasks.stream().map(this::inBackground).toArray(CompletableFuture<?>[]::new);
        CompletableFuture<?> ended = CompletableFuture.anyOf(failure, CompletableFuture.allOf(running));
        var _ = inBackground(() -> watchForRoomUntil(ended));
        ended.join();
    }

    private void watchForRoomUntil(CompletableFuture<?> ended) {
        Standstill standstill = new Standstill(cluster.directory());
        while (!ended.handle((_, _) -> true)
                .completeOnTimeout(false, Standstill.BETWEEN_LOOKS.toMillis(), TimeUnit.MILLISECONDS)
                .join()) {
            Api.Response answer = cluster.api(Role.OPERATOR).read("/v1/status");
            if (answer.status() == 200 && !ended.isDone()) {
                standstill.check(Json.MAPPER.treeToValue(answer.json(), Status.class));
            }
        }
    }

    private CompletableFuture<?> inBackground(Task task) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        Thread.ofPlatform().daemon().start(() -> {
            try {
                task.run();
                done.complete(null);
            } catch (Throwable e) {
                failure.completeExceptionally(e);
            }
        });
        return done;
    }

    /** Sends the events of these days, each into its own minute, and ends the last day. */
    void feed(Spool spool, Days days, Destination uploader) throws IOException {
        for (Spool.Minute minute : spool.minutesOf(days)) {
            clock.makeWayFor(minute.number, minute.events);
            spool.sendTo(
                    row -> {
                        clock.noteListenerOf(row);
                        uploader.add(row);
                    },
                    minute);
            clock.awaitVerdicts(minute.number, uploader.flush());
        }
        clock.moveTo(days.lastMinute() + 1);
    }

    void moveClock(int minute) {
        clock.moveTo(minute);
    }

    /** Hands over each release of the minutes, as soon as it is published. */
    void follow(int firstMinute, int lastMinute, ReleaseWalk.Sink sink) throws IOException {
        new ReleaseWalk(api(), start(firstMinute), sink).follow(start(lastMinute));
    }

    /**
     * Whether a day lists a key that a day without events would not. A key stays listed until midnight, so the last
     * release tells. It must be published.
     */
    boolean listsAKey(int day) {
        Instant release = start(Minutes.lastOf(day));
        boolean knownKeys = privacyOf(day).required("known_keys").asBoolean();
        return keysOf(day).stream()
                .flatMap(key -> Download.ofKey(api(), key.fields(), RowFormat.JSON).largestRow(release).stream())
                .anyMatch(row -> !knownKeys
                        || row.required("count").asLong()
                                >= BEYOND_NOISE * row.required("stddev").asDouble());
    }

    /** A day's main key or one of its rollups. */
    record Key(List<String> fields, int minutesPerRelease) {}

    /** The main key first. With a catalogue, they may differ from the settings' and from day to day. */
    List<Key> keysOf(int day) {
        return keysByDay.computeIfAbsent(day, _ -> {
            JsonNode privacy = privacyOf(day);
            return Stream.concat(Stream.of(privacy), privacy.required("rollups").valueStream())
                    .map(key -> new Key(
                            key.required("key")
                                    .valueStream()
                                    .map(JsonNode::asString)
                                    .toList(),
                            Publishing.valueOf(key.path("publish")
                                            .asString("minutely")
                                            .toUpperCase(Locale.ROOT))
                                    .minutesPerRelease()))
                    .toList();
        });
    }

    /** The day's budget, caps and noise. */
    JsonNode privacyOf(int day) {
        return api().read("/v1/privacy?day=" + Minutes.formatDay(day)).require();
    }

    Api api() {
        return cluster.api(Role.ANALYST);
    }

    private static Instant start(int minute) {
        return Instant.ofEpochMilli(Minutes.startMillis(minute));
    }

    @Override
    public void close() {
        cluster.close();
    }
}
