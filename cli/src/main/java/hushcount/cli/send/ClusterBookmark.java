package hushcount.cli.send;

import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.server.ingest.Bookmarks;
import hushcount.server.ingest.Bookmarks.Place;
import hushcount.server.ingest.Bookmarks.Places;
import hushcount.wire.Greeting;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A bookmark among the cluster's {@link Bookmarks}. It is saved in the background, so it may be some seconds behind after a kill. */
final class ClusterBookmark implements Bookmark, AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(10);
    private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(5);
    private static final int NO_ROOM = 409;

    private final Api api;
    private final String reader;
    private final TopicIdentity topic;
    private final Map<Integer, Place> unsaved = new ConcurrentHashMap<>();
    private CompletableFuture<?> saving = CompletableFuture.completedFuture(null);
    private Deadline nextSave = Deadline.after(Duration.ZERO);
    private volatile String run;
    private volatile String presentRun;
    private volatile Api.@Nullable Response lastAnswer;

    ClusterBookmark(Api api, String group, TopicIdentity topic, String run) {
        this.run = run;
        presentRun = run;
        this.api = api;
        this.topic = topic;
        reader = new ConsumerGroup(group).readerOf(topic);
    }

    /** Empty if the node is of 6.0.0. */
    static String runAt(Api api) {
        return api.read("/v1/ingest/cluster").require().path("run").asString("");
    }

    @Override
    public String run() {
        return run;
    }

    @Override
    public boolean followRun() {
        if (presentRun.equals(run)) {
            return false;
        }
        // Nodes that are upgraded from 6.0.0 only begin to tell their run.
        boolean isAnother = !run.isEmpty();
        if (isAnother) {
            unsaved.clear();
        }
        run = presentRun;
        return isAnother;
    }

    @Override
    public Map<Integer, Spot> read() {
        Api.Response answer = api.read(Api.withQuery(Bookmarks.HTTP_PATH, Map.of("reader", reader)));
        Map<Integer, Spot> spots = new HashMap<>();
        Json.MAPPER
                .treeToValue(answer.require(), Places.class)
                .places()
                .forEach(place -> spots.put(place.partition(), new Spot(place.log(), place.offset())));
        return spots;
    }

    @Override
    public void note(Map<TopicPartition, OffsetAndMetadata> committed) {
        committed.forEach((partition, offset) -> {
            if (offset != null) {
                unsaved.put(
                        partition.partition(), new Place(reader, partition.partition(), topic.id(), offset.offset()));
            }
        });
        startSaveIfDue();
    }

    @Override
    public void saveIfDue() {
        requireRoom();
        startSaveIfDue();
    }

    /** A group without a bookmark would pass for new once Kafka has dropped its offsets. */
    private void requireRoom() {
        Api.Response answer = lastAnswer;
        if (answer != null && answer.status() == NO_ROOM) {
            throw new Failure(
                    "a gap could go unseen in this group, so use one that the cluster knows", answer.refusal());
        }
    }

    private void startSaveIfDue() {
        if (saving.isDone() && nextSave.passed()) {
            nextSave = Deadline.after(PERIOD);
            saving = CompletableFuture.runAsync(this::save, Thread::startVirtualThread);
        }
    }

    private void save() {
        String runOfPlaces = run;
        List<Place> places = List.copyOf(unsaved.values());
        try {
            if (isStill(runOfPlaces) && !places.isEmpty()) {
                Api.Response answer = api.query(Bookmarks.HTTP_PATH, new Places(places));
                lastAnswer = answer;
                answer.require();
                places.forEach(place -> unsaved.remove(place.partition(), place));
            }
        } catch (Failure e) {
            Progress.note("The cluster has no copy of the newest offsets yet: " + e.getMessage());
        }
    }

    /** A restored cluster lacks what its predecessor was sent, so its bookmark must not be moved past that. A halt may yet end either way. */
    private boolean isStill(String expected) {
        String told = runAt(api);
        if (!told.isEmpty() && !told.equals(Greeting.HALTED)) {
            presentRun = told;
        }
        return told.isEmpty() || expected.isEmpty() || told.equals(expected);
    }

    @Override
    public void close() {
        saving.thenRunAsync(this::save, Thread::startVirtualThread)
                .completeOnTimeout(null, CLOSE_PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
                .join();
        requireRoom();
    }
}
