package hushcount.server.control.orders;

import hushcount.formats.Minutes;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.settings.Lateness;
import hushcount.server.view.Incident;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Progress;
import java.time.Duration;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Adds an {@link Incident} for the minutes in which a ledger shard could take no events, if those events are late by the time that
 * their producers can send them. For example, a cluster that is down from 22:00 to 01:00 marks 22:00 to 23:59.
 *
 * <p>Readers see incidents, so this goes by clocks, leaders and halts alone, and never by an event or a verdict.
 *
 * <p>A shard seals no minute while it has no leader. So the minutes of an outage are still unpublished when it ends, and a new leader
 * of the controller, which remembers nothing, counts from the first of them. It marks too much if releases were withheld for another
 * reason, and never too little.
 */
public final class Outages {
    /** The first unpublished minute of a healthy cluster may have begun almost this long ago. */
    private static final long SHORTEST_MILLIS = Duration.ofMinutes(2).toMillis();

    private static final long RECONNECT_MILLIS = Duration.ofMinutes(1).toMillis();

    /** Producers are taken to send their backlog in order, this many times as fast as it arose. A cluster is sized for such a spike. */
    private static final int CATCH_UP_SPEED = 3;

    /** By shard, the cluster's time when this leader last saw that it could take events. */
    private Map<Integer, Long> lastOpenMillis = Map.of();

    private long lastLookMillis;

    /**
     * Must precede every publication, so that no minute is read before it has its mark.
     *
     * @param ownMillis this node's clock, which stands in while the nodes agree on no time
     */
    public Optional<ControllerState> mark(
            ControllerState state, NodeReports nodeReports, OptionalLong agreedMillis, long ownMillis) {
        Progress progress = state.progress();
        if (progress.testClockMillis() != 0) {
            // Such a clock skips hours on purpose.
            return Optional.empty();
        }
        long now = agreedMillis.orElse(ownMillis);
        boolean dayIsOpen = agreedMillis.isPresent()
                && !progress.halted()
                && state.schedule().day(Minutes.day(Minutes.of(now))).isPresent();
        Map<Integer, Long> open = new HashMap<>();
        Set<Long> starts = new TreeSet<>();
        for (LedgerShard shard : state.topology().ledgers()) {
            long since = Math.max(
                    lastOpenMillis.getOrDefault(shard.id(), lastLookMillis),
                    Minutes.startMillis(progress.nextMinute()));
            boolean isOpen = dayIsOpen && nodeReports.isLed(shard);
            // A leader may seal the minutes and be gone again before it has reported.
            if (now - since >= SHORTEST_MILLIS && (isOpen || Minutes.of(since) < progress.firstUnagreedMinute())) {
                starts.add(since);
            }
            open.put(shard.id(), isOpen ? now : since);
        }
        lastOpenMillis = open;
        lastLookMillis = agreedMillis.orElse(lastLookMillis);
        ControllerState next = state;
        for (long since : starts) {
            next = withLateMinutes(next, since, now);
        }
        return next.version() == state.version() ? Optional.empty() : Optional.of(state.with(next.schedule()));
    }

    private static ControllerState withLateMinutes(ControllerState state, long sinceMillis, long nowMillis) {
        IntSummaryStatistics late = IntStream.rangeClosed(Minutes.of(sinceMillis), Minutes.of(nowMillis))
                .filter(minute -> {
                    long happened = Math.max(sinceMillis, Minutes.startMillis(minute));
                    long sent = nowMillis + RECONNECT_MILLIS + (happened - sinceMillis) / CATCH_UP_SPEED;
                    return sent - happened > latenessAt(state, sent).toMillis();
                })
                .summaryStatistics();
        boolean isMarked = state.schedule().incidents().stream()
                .anyMatch(known -> known.where().isEmpty()
                        && known.firstMinute() <= late.getMin()
                        && known.lastMinute() >= late.getMax());
        return late.getCount() == 0 || isMarked
                ? state
                : new Incidents(state).note(new Incident(late.getMin(), late.getMax(), Map.of()));
    }

    private static Duration latenessAt(ControllerState state, long millis) {
        return state.schedule()
                .day(Minutes.day(Minutes.of(millis)))
                .map(day -> day.ordered().parameters().keepsIdsAllDay()
                        ? day.lateness()
                        : Lateness.of(day.lateness().limit()))
                .orElse(state.policy().settings().lateness())
                .at(millis);
    }
}
