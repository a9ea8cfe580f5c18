package hushcount.generator;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A model's events in the order they are sent. Each is a function of its index alone, so any number of threads and
 * machines can share a run without talking: producer i of n takes the indexes that leave i when divided by n.
 *
 * <p>Indexes are dealt in turn to a prime number of lanes, as many as there are listeners at once. A lane plays one
 * session after another, each of a listener drawn for it. A session's events are thus one round of the lanes apart, and
 * each leaves through another producer. Sessions that take a {@link Course} follow a {@link Timetable} instead.
 */
public final class Traffic {
    private static final int RESEND_WINDOW = 10_000;
    /** However short a run within the caps is, its lanes get through several sessions. */
    private static final double ROUNDS_WITHIN_CAPS = 64;

    private final Model model;
    private final Pace pace;
    private final Quirks quirks;
    private final long startMillis;
    private final long lanes;
    private final long laneSeed;
    private final long quirkSeed;
    private final long idSeed;
    private final long delaySpanMillis;
    private final @Nullable EvenTurns evenTurns;
    private final List<Course> courses;
    private final @Nullable Timetable timetable;

    /** Runs that differ in their seed or their start share no event id. */
    public Traffic(Model model, Pace pace, Quirks quirks, long startMillis) {
        this.model = model;
        this.pace = pace;
        this.quirks = quirks;
        this.startMillis = startMillis;
        double eventsPerRound = model.shape().withinCaps()
                ? pace.events() / ROUNDS_WITHIN_CAPS
                : pace.events() * (Model.MEAN_GAP_MILLIS * 1e6 / pace.length().toNanos());
        long atOnce = (long) Math.min(eventsPerRound, model.shape().listeners() / 10.0);
        lanes = BigInteger.valueOf(atOnce).nextProbablePrime().longValueExact();
        long seed = model.seedFor(Model.Purpose.TRAFFIC);
        laneSeed = Dice.roll(seed, 0);
        quirkSeed = Dice.roll(seed, 1);
        idSeed = Dice.roll(Dice.roll(seed, 2), startMillis);
        delaySpanMillis = quirks.longestDelay().minusMinutes(1).toMillis();
        evenTurns = model.shape().turns() == Shape.Turns.EVEN ? new EvenTurns(model) : null;
        FanHabits fans = model.fanHabits();
        courses = fans == null ? List.of() : fans.courses;
        timetable = fans == null
                ? null
                : new Timetable(courses, pace.events() * 1e6 / pace.length().toNanos());
    }

    public Model model() {
        return model;
    }

    public Pace pace() {
        return pace;
    }

    public long startMillis() {
        return startMillis;
    }

    /** The track of the key that takes {@link Quirks#hotShare}. Its region is 0. */
    public int hotTrack() {
        return model.catalogue.reservedTrack();
    }

    /** Fills {@code event} with the event at {@code index}, from 0 to {@code pace().events() - 1}. */
    public void read(long index, Event event) {
        long original = index;
        long quirk = Dice.roll(quirkSeed, original);
        while (Dice.unit(quirk) < quirks.resentShare() && original > 0) {
            original -= 1 + (long) (Dice.spare(quirk) * Math.min(original, RESEND_WINDOW));
            quirk = Dice.roll(quirkSeed, original);
        }
        event.resent = original != index;
        event.id = Dice.roll(idSeed, original);
        long dueMillis = dueMillis(original);
        event.timeMillis = dueMillis;
        boolean hot;
        if (evenTurns == null) {
            if (timetable == null) {
                readSession(original, event);
            } else {
                readCourse(timetable, original, event);
            }
            hot = quirks.hotShare() > 0 && Dice.unit(Dice.roll(quirk, 1)) < quirks.hotShare();
        } else {
            hot = evenTurns.read(original, quirks.hotShare(), event);
        }
        if (Dice.spare(quirk) < quirks.lateShare()) {
            double unit = Dice.unit(Dice.roll(quirk, 0));
            event.timeMillis = Math.min(event.timeMillis, dueMillis - 60_000 - (long) (unit * unit * delaySpanMillis));
        }
        if (hot) {
            event.track = hotTrack();
            event.region = 0;
        }
    }

    private void readSession(long index, Event event) {
        SessionLengths cycle = model.sessionLengths;
        long lane = index % lanes;
        long laneBits = Dice.roll(laneSeed, lane);
        int firstStep = Dice.below(laneBits, cycle.steps());
        long steps = firstStep + index / lanes;
        int step = (int) (steps % cycle.steps());
        long sessionInLane =
                steps / cycle.steps() * SessionLengths.SESSIONS + cycle.sessionAt(step) - cycle.sessionAt(firstStep);
        int position = cycle.positionAt(step);
        long session = Dice.roll(laneBits, sessionInLane);

        int start = 0;
        if (model.shape().withinCaps()) {
            event.listener =
                    (int) ((sessionInLane * lanes + lane) % model.shape().listeners());
            event.region = model.audience.anyRegion(Dice.roll(~laneSeed, event.listener));
        } else {
            start = (int) Math.floorDiv(dueMillis(index - position * lanes), 60_000);
            int startMinute = Math.floorMod(start, Model.DAY_MINUTES);
            event.listener = model.audience.sessionOwner(startMinute / 60, Dice.roll(session, -2));
            event.region = model.audience.regionOf(event.listener);
            if (startMinute > Math.floorMod(Math.floorDiv(event.timeMillis, 60_000), Model.DAY_MINUTES)) {
                start = model.startAfterMidnight(start);
            }
        }
        event.type = model.type(event.listener, session, position);
        event.track = model.track(event.listener, event.region, session, position, start);
    }

    private void readCourse(Timetable timetable, long index, Event event) {
        int number = timetable.course(index);
        int position = timetable.position(index);
        long startIndex = timetable.start(index);
        long session = Course.session(number, Dice.roll(Dice.roll(~idSeed, number), startIndex));
        int start = (int) Math.floorDiv(dueMillis(startIndex), 60_000);
        int drawn = model.audience.sessionOwner(Math.floorMod(start, Model.DAY_MINUTES) / 60, Dice.roll(session, -2));
        int neighbour = Course.neighbourFor(number, drawn);
        event.listener = model.audience.isBot(Math.max(drawn, neighbour)) ? drawn : neighbour;
        event.region = model.audience.regionOf(event.listener);
        event.type = model.type(event.listener, session, position);
        event.track = model.track(event.listener, event.region, session, position, start);
        Course course = courses.get(number);
        event.timeMillis -=
                Math.min(course.sentMillis(position) - course.playedMillis(position), 60_000 + delaySpanMillis);
    }

    private long dueMillis(long index) {
        return startMillis + pace.dueNanos(index) / 1_000_000;
    }
}
