package hushcount.client;

/**
 * How many events a lane may send at once. Without it, hundreds of producers that resend their backlogs leave a shard's
 * nodes no time to elect a leader or to apply anything, and the trouble never ends.
 */
final class Window {
    private static final int QUESTION_EVENTS = 64;

    /** More than a batch holds. */
    private static final int MOST_EVENTS = 1 << 20;

    private static final int FIRST_EVENTS = 16_384;
    /** A leader lets in about a second's work, and turns the rest away. */
    private static final long PROMPT_MILLIS = 750;
    /** Slow answers shrink it no further, since they may be slow whatever their size. */
    private static final int FEWEST_EVENTS_IF_SLOW = 4_096;

    private int events = FIRST_EVENTS;
    /** It grows quickly up to this, and slowly beyond. */
    private int safeEvents = FIRST_EVENTS;
    /** Whether a try has failed since the last verdict. */
    private boolean isInTrouble;

    int events() {
        return events;
    }

    /** Beyond what is known to be safe, it grows only while it is used and the answers are prompt. */
    void judged(int sentEvents, long tookMillis) {
        isInTrouble = false;
        if (tookMillis > PROMPT_MILLIS && sentEvents > FEWEST_EVENTS_IF_SLOW) {
            safeEvents = (int) Math.max(FEWEST_EVENTS_IF_SLOW, sentEvents * PROMPT_MILLIS / tookMillis);
            events = safeEvents;
        } else if (events < safeEvents) {
            events = Math.min(8 * events, safeEvents);
        } else if (2 * sentEvents > events) {
            events = Math.min(events + events / 4, MOST_EVENTS);
        }
    }

    /**
     * The leader had no room for so many. If even the least that is worth sending was too much, it takes nothing now. Only the first
     * failure after a verdict lowers what is safe: a new leader refuses tries of any size until it is ready, and then has a backlog to take.
     */
    void overflowed(int sentEvents) {
        int fewer = Math.max(Pacer.WORTHWHILE_EVENTS, sentEvents / 4);
        safeEvents = isInTrouble ? safeEvents : fewer;
        events = sentEvents <= Pacer.WORTHWHILE_EVENTS ? QUESTION_EVENTS : fewer;
        isInTrouble = true;
    }

    /** Until a leader is found, a try is only a question. */
    void lostLeader() {
        events = QUESTION_EVENTS;
        isInTrouble = true;
    }
}
