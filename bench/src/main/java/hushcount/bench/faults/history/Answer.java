package hushcount.bench.faults.history;

import java.net.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a node said to one HTTP request. */
@SuppressWarnings("ArrayRecordComponent")
public record Answer(int status, byte[] body, HttpHeaders headers) {
    /** The connection failed, broke or timed out. */
    public static final Answer NONE = new Answer(0, new byte[0], HttpHeaders.of(Map.of(), (_, _) -> true));

    private static final Set<String> REFUSALS = Set.of("invalid", "late", "early", "capped");

    String text() {
        return new String(body, StandardCharsets.UTF_8);
    }

    public JsonNode json() {
        return JsonMapper.shared().readTree(body);
    }

    public boolean meansTryAgain() {
        return status == 0 || status == 429 || status == 503;
    }

    public boolean isFromTestCluster() {
        return headers.firstValue("Hushcount-Test").isPresent();
    }

    /** What it lacks of all that the docs promise for any answer. */
    public Optional<String> flaw(boolean testCluster) {
        if (status == 0) {
            return Optional.empty();
        } else if (isFromTestCluster() != testCluster) {
            return Optional.of("the other kind of cluster's Hushcount-Test header");
        } else if (meansTryAgain() && headers.firstValue("Retry-After").isEmpty()) {
            return Optional.of("no Retry-After");
        } else if (status != 200 && !explainsItself()) {
            return Optional.of("no reason or detail");
        }
        return Optional.empty();
    }

    private boolean explainsItself() {
        try {
            JsonNode json = json();
            return json.has("results")
                    ? json.required("results")
                            .valueStream()
                            .filter(result ->
                                    REFUSALS.contains(result.path("status").asString()))
                            .allMatch(result -> result.hasNonNull("reason"))
                    : json.hasNonNull("detail");
        } catch (JacksonException e) {
            return false;
        }
    }

    @Override
    public String toString() {
        return status + " " + text().substring(0, Math.min(text().length(), 400));
    }
}
