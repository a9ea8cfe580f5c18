package hushcount.generator;

import java.util.Arrays;

/**
 * One listener's whole UTC day as numbers, in order of time. Use one instance for each thread, and load listener after
 * listener into it.
 *
 * <p>Listeners are numbered by region and activity, so a range of numbers is no fair sample: take every n-th, or use a
 * shape with fewer listeners.
 */
public final class ListenerDay {
    private static final int DAY_MILLIS = 86_400_000;
    private static final int BOT_PLAY_MILLIS = 31_000;
    private static final int TYPE_BITS = 2;
    private static final int TIME_SHIFT = 32 + TYPE_BITS;

    private final Model model;
    private final long seed;
    /** Time, track and type packed from the top down, so that sorting orders them by time. */
    private long[] events = new long[4096];

    private int size;
    private int region;

    public ListenerDay(Model model) {
        this.model = model;
        seed = model.seedFor(Model.Purpose.DAYS) + model.day();
    }

    /** Makes the day of a listener from 0 to {@code shape.listeners() - 1}; returns its number of events, at least 1. */
    public int load(int listener) {
        long day = Dice.roll(seed, listener);
        region = model.audience.regionOf(listener);
        size = 0;
        int sessions = (int) (model.audience.sessionsOf(listener, region) + Dice.unit(day));
        for (int session = 0; session < sessions; session++) {
            addSession(listener, Dice.roll(day, session));
        }
        Arrays.sort(events, 0, size);
        return size;
    }

    @SuppressWarnings("EnumOrdinal") // Never stored.
    private void addSession(int listener, long session) {
        int length = model.sessionLengths.draw(Dice.roll(session, -2));
        if (size + length > events.length) {
            events = Arrays.copyOf(events, 2 * (size + length));
        }
        long millis = model.audience.sessionStart(listener, region, Dice.roll(session, -3));
        int start = model.day() * Model.DAY_MINUTES + (int) (millis / 60_000);
        long gaps = Dice.roll(session, -4);
        for (int position = 0; position < length; position++) {
            if (millis >= DAY_MILLIS) {
                // What runs past midnight stands for the end of yesterday's last session.
                millis -= DAY_MILLIS;
                start = model.startAfterMidnight(start - Model.DAY_MINUTES);
            }
            EventType type = model.type(listener, session, position);
            long track = model.track(listener, region, session, position, start);
            events[size++] = (millis << TIME_SHIFT) | (track << TYPE_BITS) | type.ordinal();
            millis += model.audience.isBot(listener)
                    ? BOT_PLAY_MILLIS
                    : gapMillis(model.isBrief(session, position), Dice.roll(gaps, position));
        }
    }

    private static int gapMillis(boolean brief, long bits) {
        return brief ? 1_000 + Dice.below(bits, 24_000) : 140_000 + Dice.below(bits, 150_000);
    }

    /** The listener's region, a number for {@link Regions#code}. */
    public int region() {
        return region;
    }

    public int millisOfDay(int event) {
        return (int) (events[event] >>> TIME_SHIFT);
    }

    public int minuteOfDay(int event) {
        return millisOfDay(event) / 60_000;
    }

    /** The track's number, below 2^27. */
    public int track(int event) {
        return (int) (events[event] >>> TYPE_BITS);
    }

    public EventType type(int event) {
        return EventType.of((int) events[event] & ((1 << TYPE_BITS) - 1));
    }
}
