package hushcount.server.control.plan;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Rise;
import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.adaptive.RiseChooser;
import hushcount.server.control.state.ControllerState;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On a day whose caps may rise, shows the {@link RiseChooser} the newest release and orders the rise that it calls for. The
 * values are read from the counters as any count is. A release that cannot be read is passed over, since the next one will do.
 * One for each term, on its thread.
 */
public final class RisePlanner {
    private static final Logger LOG = LoggerFactory.getLogger(RisePlanner.class);
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);
    private static final int MOST_FAILED_WAITS = 3;

    /** @param whole whether all of the chooser's keys were asked for, and not just the number of listeners */
    private record Reading(int release, boolean whole, CompletableFuture<RiseChooser.Published> values) {}

    private final Environment env;
    private final CounterReader counters;
    private final Function<ControllerState, CapChooser.Memory> memory;
    private int newestRead = -1;
    private @Nullable Reading reading;

    public RisePlanner(Environment env, CounterReader counters, CapPlanner caps) {
        this.env = env;
        this.counters = counters;
        memory = caps::memory;
    }

    /** The state with a new order, if there is one. It never blocks. */
    public Optional<ControllerState> next(ControllerState state) {
        Publication newest = state.progress().published();
        if (reading == null && newest != null && newest.minute() != newestRead) {
            newestRead = newest.minute();
            reading = read(state, newestRead, false);
        }
        Reading done = reading;
        if (done == null || !done.values.isDone()) {
            return Optional.empty();
        }
        reading = null;
        View.Published published = watched(state, done.release);
        if (published == null || done.values.state() != Future.State.SUCCESS) {
            return Optional.empty();
        }
        Day day = published.day();
        RiseChooser chooser = new RiseChooser(day.ordered(), done.values.resultNow());
        if (!done.whole) {
            // Most days that are watched have too few listeners to measure, and one value shows that.
            reading = chooser.hasEnoughListeners(Minutes.ofDay(done.release)) ? read(state, done.release, true) : null;
            return Optional.empty();
        }
        return chooser.after(Minutes.ofDay(done.release), memory.apply(state)).map(rise -> order(state, day, rise));
    }

    /**
     * The same, but it waits for the counters. A test clock calls this before it moves, since it may move faster than they answer,
     * and a replay must rise at the minute at which a live cluster would.
     */
    public Optional<ControllerState> awaitNext(ControllerState state) throws InterruptedException {
        Optional<ControllerState> ordered = next(state);
        Publication newest = state.progress().published();
        int failures = 0;
        while (ordered.isEmpty() && (reading != null || (newest != null && newest.minute() != newestRead))) {
            try {
                if (reading != null) {
                    var _ = env.await(reading.values, LONGEST_WAIT);
                }
            } catch (ExecutionException | TimeoutException unreadable) {
                reading = null;
                newestRead = ++failures < MOST_FAILED_WAITS ? -1 : newestRead;
            }
            ordered = next(state);
        }
        return ordered;
    }

    private static ControllerState order(ControllerState state, Day day, Rise rise) {
        Day next = day.ordering(rise);
        LOG.info(
                "The caps of {} do not fit its listeners, and rise to {} points from minute {} of the day",
                Minutes.formatDay(day.number()),
                next.ordered().capsAt(0, rise.minute()).points(),
                rise.minute());
        return state.with(state.schedule().with(next));
    }

    /** Null unless the release could make its day's caps rise. */
    private static View.@Nullable Published watched(ControllerState state, int release) {
        return !state.progress().halted()
                        && state.view().standing(release) instanceof View.Published published
                        && !published.day().closed()
                        && RiseChooser.isOpen(published.day().ordered(), Minutes.ofDay(release))
                ? published
                : null;
    }

    private @Nullable Reading read(ControllerState state, int release, boolean whole) {
        View.Published published = watched(state, release);
        if (published == null) {
            return null;
        }
        int midnight = Minutes.firstOf(Minutes.day(release));
        int first = whole
                ? Math.max(published.day().firstMinute(), midnight + RiseChooser.firstMinuteRead(release - midnight))
                : release;
        List<byte[]> keys = whole ? RiseChooser.keys() : RiseChooser.keys().subList(0, 1);
        int[] minutes = IntStream.rangeClosed(first, release).toArray();
        return new Reading(
                release,
                whole,
                counters.lookUp(state.topology(), published, keys, minutes)
                        .thenApply(found -> (position, minute) -> midnight + minute < first
                                ? 0
                                : found.get(position).count(midnight + minute - first)));
    }
}
