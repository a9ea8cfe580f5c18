package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.api.Times;
import hushcount.formats.Json;
import hushcount.server.admin.Refusal;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Hands the published minutes of a range to a sink, in order and each once. */
public final class ReleaseWalk {
    private static final Duration POLL_PAUSE = Duration.ofMillis(500);
    private static final Duration OUTAGE_PAUSE = Duration.ofSeconds(2);

    /** Where releases go. After a failure it may be given the same minute again. */
    public interface Sink {
        void write(Instant minute) throws IOException;

        /** The rest of an abandoned day has no releases. */
        default void passUnpublished(Instant minute) throws IOException {}
    }

    private final Api api;
    private final Sink sink;
    private Instant next;

    public ReleaseWalk(Api api, Instant from, Sink sink) {
        this.api = api;
        this.next = from;
        this.sink = sink;
    }

    /** Before the first release there is no latest one. */
    static boolean hasBegun(Api api) {
        return api.read("/v1/releases/latest").succeedsUnless(Refusal.Type.NOT_PUBLISHED_YET);
    }

    static Instant latest(Api api) {
        return Instant.parse(
                api.read("/v1/releases/latest").require().required("minute").asString());
    }

    /** The minute itself if it is published, which a node can tell without the controller; otherwise the earlier of it and the latest. */
    static Instant latestUpTo(Api api, Instant minute) {
        if (probe(api, minute).status() == 200) {
            return minute;
        }
        Instant latest = latest(api);
        return minute.isBefore(latest) ? minute : latest;
    }

    /** The same for an end as it was typed, if one was. */
    static Instant latestUpTo(Api api, @Nullable String end, @Nullable ZoneId zone) {
        return end == null || end.equals("latest")
                ? latest(api)
                : latestUpTo(api, Times.through(end, zone == null ? ZoneOffset.UTC : zone));
    }

    /** Of a minute that was published. */
    static boolean isLost(Api api, Instant minute) {
        return !probe(api, minute)
                .succeedsUnless(Refusal.Type.NO_RELEASE, Refusal.Type.GIVEN_UP, Refusal.Type.BEFORE_THE_CLUSTER);
    }

    private static Api.Response probe(Api api, Instant minute) {
        return api.read(
                Question.about(List.of()).with("n", 1).with("minute", minute).at("/v1/top"));
    }

    /** The last minute must be published already. */
    void through(Instant last) throws IOException {
        if (!next.isAfter(last)) {
            handOver(last);
        }
    }

    private void handOver(Instant last) throws IOException {
        String path =
                Question.about(List.of()).with("from", next).with("to", last).at("/v1/releases/stream");
        for (String line :
                api.read(path).text().lines().filter(text -> !text.isBlank()).toList()) {
            JsonNode marker = Json.MAPPER.readTree(line);
            Instant minute = Instant.parse(marker.required("release").asString());
            if (marker.required("published").asBoolean()) {
                sink.write(minute);
            } else {
                sink.passUnpublished(minute);
            }
            next = minute.plusSeconds(60);
        }
    }

    /** Waits for each release in turn, through any outage of the cluster. */
    public void follow(Instant last) throws IOException {
        while (!next.isAfter(last)) {
            try {
                if (hasBegun(api)) {
                    Instant latest = latest(api);
                    if (!latest.isBefore(last)) {
                        through(last);
                        return;
                    }
                    through(latest);
                }
                Deadline.sleep(POLL_PAUSE);
            } catch (Failure e) {
                if (e.isRefusalFor(Refusal.Type.GIVEN_UP)) {
                    throw new Failure("%s To go on after that day, give --from %s."
                            .formatted(
                                    e.getMessage(),
                                    LocalDate.ofInstant(next, ZoneOffset.UTC).plusDays(1)));
                }
                if (!e.mayPass()) {
                    throw e;
                }
                System.err.println("Will try again: " + e.getMessage());
                Deadline.sleep(OUTAGE_PAUSE);
            }
        }
    }
}
