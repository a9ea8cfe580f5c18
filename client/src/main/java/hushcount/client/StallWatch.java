package hushcount.client;

/** How long a shard has been given events without giving a verdict. */
final class StallWatch {
    private static final long NEVER = Long.MIN_VALUE;

    private long sinceMillis = NEVER;
    private long lastSeenMillis;

    void noteVerdict() {
        sinceMillis = NEVER;
    }

    /** To be asked often while the shard has events. A shard that has had none for the limit starts afresh. */
    boolean exceeds(long limitMillis, long now) {
        if (sinceMillis == NEVER || now - lastSeenMillis >= limitMillis) {
            sinceMillis = now;
        }
        lastSeenMillis = now;
        return now - sinceMillis >= limitMillis;
    }
}
