package hushcount.server.ingest;

import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/**
 * What a producer needs to know to tell why an event was late or early.
 *
 * @param clock the cluster's, in RFC 3339
 * @param testClock whether that moves only when an operator moves it
 * @param latenessSeconds how far behind the clock an event may be just now
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record AcceptedTimes(String clock, boolean testClock, long latenessSeconds, long earlinessSeconds) {
    public static final String HTTP_PATH = "/v1/ingest/clock";
}
