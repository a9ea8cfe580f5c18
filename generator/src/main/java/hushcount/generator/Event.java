package hushcount.generator;

/** One event as numbers: a holder that {@link Traffic#read} fills again and again. {@link EventText} spells it out. */
public final class Event {
    long id;
    int listener;
    int track;
    int region;
    EventType type = EventType.PLAY;
    long timeMillis;
    boolean resent;

    /** Equal for two events exactly when one is the other sent again. */
    public long id() {
        return id;
    }

    /** Whether it is a copy of an event with a lower index. */
    public boolean resent() {
        return resent;
    }

    public int listener() {
        return listener;
    }

    /** The track's number, below 2^27. */
    public int track() {
        return track;
    }

    /** A number for {@link Regions#code}. */
    public int region() {
        return region;
    }

    public EventType type() {
        return type;
    }

    public long timeMillis() {
        return timeMillis;
    }

    /** For a sender that has fallen behind a fast clock. */
    public void makeNoOlderThan(long earliestMillis) {
        timeMillis = Math.max(timeMillis, earliestMillis);
    }
}
