package hushcount.server.control.release;

import hushcount.formats.Minutes;
import hushcount.server.control.state.ControllerState;
import hushcount.server.counter.copy.DayOrigins;
import hushcount.server.peer.Peers;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import hushcount.server.view.Schedule;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks the first minutes of days from before the present origin against the counters' archives. Stored format 2 forgot where
 * a cluster that was created again began, so the minutes before that would pass for published.
 */
public final class FirstMinutes {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private record Question(Publication closing, CompletableFuture<Integer> origin) {}

    private final Peers peers;
    private final Set<Publication> checked = new HashSet<>();
    private @Nullable Question asked;
    private long askAtMillis = Long.MIN_VALUE;
    private int failures;

    public FirstMinutes(Peers peers) {
        this.peers = peers;
    }

    /** Never blocks. */
    public Optional<ControllerState> correct(ControllerState state, long steadyMillis) {
        Question last = asked;
        if (last == null) {
            asked = steadyMillis < askAtMillis ? null : askNext(state);
            return Optional.empty();
        }
        if (!last.origin().isDone()) {
            return Optional.empty();
        }
        asked = null;
        if (last.origin().isCompletedExceptionally()) {
            failures++;
            askAtMillis = steadyMillis + TIMEOUT.toMillis();
            return Optional.empty();
        }
        checked.add(last.closing());
        int origin = last.origin().join();
        Schedule old = state.schedule();
        List<Day> days = old.days().stream()
                .map(day -> last.closing().equals(day.closing()) ? day.beginningNoEarlierThan(origin) : day)
                .toList();
        return days.equals(old.days())
                ? Optional.empty()
                : Optional.of(state.with(old.withDays(old.firstMinute(), days)));
    }

    private @Nullable Question askNext(ControllerState state) {
        int presentOrigin = Minutes.day(state.topology().origin().firstMinute());
        List<Publication> due = state.schedule().days().reversed().stream()
                .filter(day -> day.number() < presentOrigin)
                .map(Day::closing)
                .filter(Objects::nonNull)
                .filter(closing -> !checked.contains(closing))
                .toList();
        if (due.isEmpty()) {
            return null;
        }
        List<String> holders = state.topology().counters().get(DayOrigins.SHARD).holders();
        Publication closing = due.get(failures / holders.size() % due.size());
        String holder = holders.get(failures % holders.size());
        return new Question(closing, DayOrigins.ask(peers, holder, DayOrigins.SHARD, closing, TIMEOUT));
    }
}
