package hushcount.bench;

import hushcount.cli.api.Api;
import java.time.Instant;

/** Asks a node for its latest release. */
public final class Latest {
    private Latest() {}

    public static Api.Response ask(Api node) {
        return node.get("/v1/releases/latest");
    }

    /** Whether an answer shows that the minute is published. */
    public static boolean hasReached(Api.Response latest, Instant minute) {
        return latest.status() == 200
                && !Instant.parse(latest.json().required("minute").asString()).isBefore(minute);
    }
}
