package hushcount.cli.send;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.server.ingest.AcceptedTimes;
import hushcount.server.settings.Durations;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** Tells the sender of late or early events what the cluster's clock shows, which times it takes, and what to do. */
record TimeAdvice(AcceptedTimes times) {
    /** Empty if the cluster cannot say just now. The events have their verdicts, so that must not fail the command. */
    static Optional<TimeAdvice> ask(Api api) {
        try {
            return Optional.of(new TimeAdvice(
                    Json.MAPPER.treeToValue(api.get(AcceptedTimes.HTTP_PATH).require(), AcceptedTimes.class)));
        } catch (Failure e) {
            return Optional.empty();
        }
    }

    boolean isLate(long timeMillis) {
        return timeMillis
                < Instant.parse(times.clock())
                        .minusSeconds(times.latenessSeconds())
                        .toEpochMilli();
    }

    boolean isEarly(long timeMillis) {
        return timeMillis
                > Instant.parse(times.clock())
                        .plusSeconds(times.earlinessSeconds())
                        .toEpochMilli();
    }

    String onLate() {
        return limit(times.latenessSeconds(), "behind")
                + " Check the events' times and their zone, or count past days with 'hushcount replay'."
                + " If they are real events, mark the figures that lack them with 'hushcount admin incident add'.";
    }

    String onEarly() {
        return limit(times.earlinessSeconds(), "ahead of")
                + (times.testClock()
                        ? " This is a test clock: move it with 'hushcount admin clock TIME', and then send them."
                        : " Check the events' times and their zone, or send them once their time has come.");
    }

    private String limit(long seconds, String side) {
        return "The cluster's clock shows %s, and an event may be at most %s %s it."
                .formatted(times.clock(), Durations.format(Duration.ofSeconds(seconds)), side);
    }
}
