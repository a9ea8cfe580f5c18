package hushcount.cli.replay;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.cli.read.Download;
import hushcount.cli.read.ReleaseWalk;
import hushcount.cli.send.Destination;
import hushcount.formats.Minutes;
import hushcount.formats.output.RowFormat;
import hushcount.privacy.Calibration;
import hushcount.privacy.Publishing;
import hushcount.privacy.adaptive.RiseChooser;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Role;
import hushcount.server.settings.Lateness;
import hushcount.server.settings.Settings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A throw-away node on a test clock, which takes sorted events. */
final class ReplayCluster implements AutoCloseable {
    private static final int LONGEST_STEP_MINUTES = 4 * Minutes.PER_DAY;

    /** The clock stands at the start of the events' minute. */
    private static final Duration EARLINESS = Duration.ofMinutes(1);

    private static final int DAYS_TO_HAND_OVER = 2;
    private static final int MINUTES_BEFORE_FREEZE = 62;
    private static final long EVENTS_WORTH_OPTIMIZING = 2_000_000;

    /** Noise alone can list a known key. It takes one of them to so many standard deviations on one day in 10¹⁶. */
    private static final double BEYOND_NOISE = 10;

    private final LocalCluster cluster;
    private final CompletableFuture<Void> failure;
    private final double fewestEventsForRise;
    private final Map<Integer, List<Key>> keysByDay = new ConcurrentHashMap<>();
    private int clock;

    /** Of the clock's day. */
    private long eventsSent;

    /** Whether the caps of the clock's day could rise at any release from now on. */
    private boolean awaitsRises;

    interface Task {
        void run() throws IOException;
    }

    /** @param awaitsCatalogue whether to start just before the first day's plan is frozen, so that a catalogue can be stored for it */
    ReplayCluster(Settings settings, int firstDay, long events, boolean awaitsCatalogue) throws IOException {
        this(LocalCluster.temporary(), settings, 0, Minutes.firstOf(firstDay) - (awaitsCatalogue ? MINUTES_BEFORE_FREEZE : 0), events);
    }

    /** One whose closed days another cluster can take. It keeps only the last of them, so that its disk does not grow with the days. */
    static ReplayCluster standingInFor(Genesis other, Settings settings, int firstDay, long events) throws IOException {
        return new ReplayCluster(LocalCluster.temporary().standingInFor(other), settings, DAYS_TO_HAND_OVER, Minutes.firstOf(firstDay), events);
    }

    private ReplayCluster(LocalCluster.Builder builder, Settings settings, int retentionDays, int firstMinute, long events) throws IOException {
        clock = firstMinute;
        fewestEventsForRise = settings.privacy().caps().selfSet()
                ? RiseChooser.fewestListeners(Calibration.of(settings.privacy()))
                : Double.POSITIVE_INFINITY;
        builder.nodes(1)
                .settings(new Settings(settings.privacy(), Lateness.of(settings.lateness().limit()), EARLINESS, retentionDays, null, settings.watch()))
                .testClock(start(clock));
        cluster = (events < EVENTS_WORTH_OPTIMIZING ? builder.javaOptions(LocalCluster.QUICK_START) : builder).start();
        LocalNode node = cluster.nodes().getFirst();
        failure = node.onExit().thenApply(_ -> {
            throw new Failure("the throw-away node exited. The end of its log:\n" + node.logTail());
        });
    }

    /** Setting the clock returns once the ledgers can judge at that time. */
    void awaitFirstPlan() {
        cluster.setClock(start(clock));
    }

    LocalCluster local() {
        return cluster;
    }

    /** Runs the tasks side by side. They would wait out an outage, but this node never comes back. */
    void complete(List<Task> tasks) {
        CompletableFuture<?>[] running = tasks.stream().map(this::inBackground).toArray(CompletableFuture<?>[]::new);
        CompletableFuture.anyOf(failure, CompletableFuture.allOf(running)).join();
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

    /**
     * Sends the events of these days, and ends the last. Each is judged with the clock at its own minute: a verdict
     * depends on the clock, which forgets ids, so the clock must not depend on other listeners' events.
     */
    void feed(Spool spool, Days days, Destination uploader) throws IOException {
        for (Spool.Minute minute : spool.minutesOf(days)) {
            moveClock(minute.number);
            spool.sendTo(uploader, minute);
            uploader.flush().join();
            noteSent(minute.events);
        }
        moveClock(days.lastMinute() + 1);
    }

    private void noteSent(long events) {
        if ((double) eventsSent < fewestEventsForRise && (double) (eventsSent + events) >= fewestEventsForRise) {
            awaitsRises =
                    privacyOf(Minutes.day(clock)).required("caps_may_rise").asBoolean();
        }
        eventsSent += events;
    }

    /**
     * A minute must not open before the release that could raise its caps, or the speed of the replay would decide when they
     * rise. The controller reads that release before it moves the clock.
     */
    private void stepWhileCapsMayRise(int minute) {
        int day = Minutes.day(clock);
        while (awaitsRises && clock < Math.min(minute, Minutes.lastOf(day))) {
            clock++;
            if (Minutes.ofDay(clock) >= RiseChooser.MINUTES_AFTER_RELEASE) {
                cluster.awaitPublished(start(clock - RiseChooser.MINUTES_AFTER_RELEASE));
            }
            cluster.setClock(start(clock));
        }
        if (Minutes.day(minute) > day) {
            awaitsRises = false;
            eventsSent = 0;
        }
    }

    /** A long gap goes in steps, since a day's plan waits for all releases before it and one call cannot wait so long. */
    void moveClock(int minute) {
        stepWhileCapsMayRise(minute);
        while (minute - clock > LONGEST_STEP_MINUTES) {
            clock += LONGEST_STEP_MINUTES;
            cluster.setClock(start(clock));
            cluster.awaitPublished(start(clock - 1));
        }
        if (minute > clock) {
            clock = minute;
            cluster.setClock(start(minute));
        }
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
