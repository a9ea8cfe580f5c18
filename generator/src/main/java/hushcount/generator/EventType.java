package hushcount.generator;

import java.util.Locale;

/** What a listener did with a track. */
public enum EventType {
    PLAY,
    SKIP,
    SAVE;

    private static final EventType[] ALL = values();

    static EventType of(int ordinal) {
        return ALL[ordinal];
    }

    /** The value of an event's {@code type} field. */
    public String text() {
        return name().toLowerCase(Locale.ROOT);
    }
}
