package hushcount.client;

import hushcount.wire.Watermark;

/**
 * What a producer knows of the input that it has yet to read. The cluster's marks rest on it, so it must go by clocks and offsets,
 * and never by an event's content or verdict. The client's threads ask it, and it must not block.
 */
public interface Backlog {
    Watermark.Reach reach();

    /** Whether the producer is ending because it failed, so that the time to come is lost unless it returns. */
    default boolean isStranded() {
        return false;
    }
}
