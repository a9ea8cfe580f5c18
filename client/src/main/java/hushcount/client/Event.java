package hushcount.client;

import java.time.Instant;
import java.util.Map;
import java.util.Objects;

/**
 * Something that a listener did.
 *
 * @param eventId tells this user's events apart; sending an id again never counts twice
 * @param fields the values of the cluster's key fields, such as track and region; others are not sent
 */
public record Event(String eventId, String user, Instant time, Map<String, String> fields) {
    public Event {
        Objects.requireNonNull(eventId, "eventId");
        Objects.requireNonNull(user, "user");
        Objects.requireNonNull(time, "time");
        fields = Map.copyOf(fields);
    }
}
