package hushcount.client;

/**
 * How many events a lane may send at once. Without it, hundreds of producers that resend their backlogs leave a shard's
 * nodes no time to elect a leader or to apply anything, and the trouble never ends.
 */
final class Window {
    private static final int QUESTION_EVENTS = 64;

    /** More than a batch holds. */
    private static final int MOST_EVENTS = 1 << 20;

    private int events = MOST_EVENTS;
    /** It grows quickly up to this, and slowly beyond. */
    private int safeEvents = MOST_EVENTS;

    int events() {
        return events;
    }

    void judged() {
        events = events < safeEvents ? Math.min(8 * events, safeEvents) : Math.min(events + events / 4, MOST_EVENTS);
    }

    /** The leader had no room for so many. If even the least that is worth sending was too much, it takes nothing now. */
    void overflowed(int sentEvents) {
        safeEvents = Math.max(Pacer.WORTHWHILE_EVENTS, sentEvents / 4);
        events = sentEvents <= Pacer.WORTHWHILE_EVENTS ? QUESTION_EVENTS : safeEvents;
    }

    /** Until a leader is found, a try is only a question. */
    void lostLeader() {
        events = QUESTION_EVENTS;
    }
}
