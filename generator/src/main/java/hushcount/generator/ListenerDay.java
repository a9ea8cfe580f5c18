package hushcount.generator;

import java.util.Arrays;

/**
 * One listener's whole UTC day as numbers, in order of arrival. Use one instance for each thread, and load listener after
 * listener into it.
 *
 * <p>Listeners are numbered by region and activity, so a range of numbers is no fair sample: take every n-th, or use a
 * shape with fewer listeners.
 */
public final class ListenerDay {
    private static final int DAY_MILLIS = 86_400_000;
    private static final int BOT_PLAY_MILLIS = 31_000;
    private static final int TYPE_BITS = 2;
    private static final int TRACK_BITS = 27;
    private static final int DELAY_BITS = 6;
    private static final int TRACK_SHIFT = DELAY_BITS + TYPE_BITS;
    private static final int TIME_SHIFT = TRACK_SHIFT + TRACK_BITS;

    private final Model model;
    private final long seed;
    /** Time, track, type and delay packed from the top down, so that sorting orders them by time. */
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
        FanHabits fans = model.fanHabits();
        for (int number = 0; number < sessions; number++) {
            if (fans == null) {
                addSession(listener, Dice.roll(day, number));
            } else {
                long session = Course.sessionOf(listener, Dice.roll(day, number));
                addSession(listener, session, fans.courseOf(session));
            }
        }
        Arrays.sort(events, 0, size);
        return size;
    }

    private void addSession(int listener, long session, Course course) {
        int startMillis = model.audience.sessionStart(listener, region, Dice.roll(session, -3));
        for (int position = 0; position < course.length(); position++) {
            int sent = startMillis + course.sentMillis(position);
            // What runs past midnight stands for the end of yesterday's last session.
            int start = (model.day() - sent / DAY_MILLIS) * Model.DAY_MINUTES + startMillis / 60_000;
            add(
                    sent % DAY_MILLIS,
                    model.track(listener, region, session, position, start),
                    model.type(listener, session, position),
                    sent / 60_000 - (startMillis + course.playedMillis(position)) / 60_000);
        }
    }

    @SuppressWarnings("EnumOrdinal") // Never stored.
    private void add(long millis, long track, EventType type, int delayMinutes) {
        if (size == events.length) {
            events = Arrays.copyOf(events, 2 * size);
        }
        events[size++] =
                millis << TIME_SHIFT | track << TRACK_SHIFT | (long) type.ordinal() << DELAY_BITS | delayMinutes;
    }

    private void addSession(int listener, long session) {
        int length = model.sessionLengths.draw(Dice.roll(session, -2));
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
            add(millis, track, type, 0);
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

    /** When the event reaches the service, and so is counted. */
    public int millisOfDay(int event) {
        return (int) (events[event] >>> TIME_SHIFT);
    }

    public int minuteOfDay(int event) {
        return millisOfDay(event) / 60_000;
    }

    /** By how many minutes the event's own minute is before {@link #minuteOfDay}. */
    public int delayMinutes(int event) {
        return (int) events[event] & ((1 << DELAY_BITS) - 1);
    }

    /** The track's number, below 2^27. */
    public int track(int event) {
        return (int) (events[event] >>> TRACK_SHIFT) & ((1 << TRACK_BITS) - 1);
    }

    public EventType type(int event) {
        return EventType.of((int) (events[event] >>> DELAY_BITS) & ((1 << TYPE_BITS) - 1));
    }
}
