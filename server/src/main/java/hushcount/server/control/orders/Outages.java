package hushcount.server.control.orders;

import hushcount.formats.Minutes;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.settings.Lateness;
import hushcount.server.view.Incident;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Progress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Adds an {@link Incident} for the minutes in which a ledger shard could take no events, if those events are late by the time that
 * their producers can send them. For example, a cluster that is down from 22:00 to 01:00 marks 22:00 to 23:59. The rest of a
 * long outage is marked while the producers catch up.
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

    /** A shorter outage's backlog is sent within minutes. */
    private static final long LONG_MILLIS = Duration.ofMinutes(30).toMillis();

    /** An incident that goes again once its events must have been sent, unless another outage or another leader comes first. */
    private record Backlog(Incident incident, long reopenedMillis, long sentMillis) {}

    private record Outage(long sinceMillis, int lastMinute, boolean isOver) {}

    private final List<Backlog> backlogs = new ArrayList<>();

    /** By shard, the cluster's time when this leader last saw that it could take events. */
    private Map<Integer, Long> lastOpenMillis = Map.of();

    /** The last look at which the nodes agreed on the time, by that time and by the steady clock. */
    private long lastLookMillis;

    private long lastLookSteadyMillis;

    /** Must precede every publication, so that no minute is read before it has its mark. */
    public Optional<ControllerState> mark(
            ControllerState state, NodeReports nodeReports, OptionalLong agreedMillis, long steadyMillis) {
        Progress progress = state.progress();
        // A test clock skips hours on purpose.
        if (progress.testClockMillis() != 0 || agreedMillis.isEmpty()) {
            return Optional.empty();
        }
        long now = agreedMillis.getAsLong();
        boolean dayIsOpen = !progress.halted()
                && state.schedule().day(Minutes.day(Minutes.of(now))).isPresent();
        Map<Integer, Long> open = new HashMap<>();
        Set<Outage> outages = new LinkedHashSet<>();
        for (LedgerShard shard : state.topology().ledgers()) {
            long lastOpen = lastOpenMillis.getOrDefault(shard.id(), lastLookMillis);
            long since = Math.max(lastOpen, Minutes.startMillis(progress.nextMinute()));
            if (lastOpen == lastLookMillis && lastOpen != 0) {
                // The minutes that a clock skips while the shard is open took no time, so nobody listened in them.
                since = Math.max(since, now - (steadyMillis - lastLookSteadyMillis));
            }
            boolean isOpen = dayIsOpen && nodeReports.isLed(shard);
            if (now - since >= SHORTEST_MILLIS) {
                // A leader may seal some minutes and be gone again before it has reported. Those cannot wait for the
                // next one.
                outages.add(new Outage(since, isOpen ? Minutes.of(now) : progress.firstUnagreedMinute() - 1, isOpen));
            }
            open.put(shard.id(), isOpen ? now : since);
        }
        lastOpenMillis = open;
        lastLookMillis = now;
        lastLookSteadyMillis = steadyMillis;
        ControllerState next = state;
        for (Outage outage : outages) {
            backlogs.removeIf(backlog -> backlog.reopenedMillis <= outage.sinceMillis);
            next = withBacklog(withLateMinutes(next, outage, now), outage, now);
        }
        if (open.values().stream().allMatch(millis -> millis == now)) {
            next = withoutSentBacklogs(next, now);
        }
        return next.version() == state.version() ? Optional.empty() : Optional.of(state.with(next.schedule()));
    }

    /** A second outage can make the first one's backlog late, when its minutes are published and no leader may remember them. */
    private ControllerState withBacklog(ControllerState state, Outage outage, long nowMillis) {
        int first = Minutes.of(outage.sinceMillis);
        boolean isKnown = backlogs.stream()
                .anyMatch(backlog ->
                        backlog.incident.firstMinute() <= first && backlog.incident.lastMinute() >= outage.lastMinute);
        if (!outage.isOver
                || nowMillis - outage.sinceMillis < LONG_MILLIS
                || isKnown
                || isMarkedForGood(state, first, outage.lastMinute)) {
            return state;
        }
        Incident incident = new Incident(first, outage.lastMinute, Map.of());
        backlogs.add(new Backlog(incident, nowMillis, sentAt(nowMillis, outage, nowMillis)));
        return new Incidents(state).note(incident);
    }

    private ControllerState withoutSentBacklogs(ControllerState state, long nowMillis) {
        ControllerState next = state;
        for (Backlog backlog : List.copyOf(backlogs)) {
            if (backlog.sentMillis <= nowMillis) {
                backlogs.remove(backlog);
                next = new Incidents(next).remove(backlog.incident).next();
            }
        }
        return next;
    }

    private static long sentAt(long happenedMillis, Outage outage, long nowMillis) {
        return nowMillis + RECONNECT_MILLIS + (happenedMillis - outage.sinceMillis) / CATCH_UP_SPEED;
    }

    private boolean isMarkedForGood(ControllerState state, int first, int last) {
        return state.schedule().incidents().stream()
                .filter(known -> backlogs.stream().noneMatch(backlog -> backlog.incident.equals(known)))
                .anyMatch(
                        known -> known.where().isEmpty() && known.firstMinute() <= first && known.lastMinute() >= last);
    }

    private ControllerState withLateMinutes(ControllerState state, Outage outage, long nowMillis) {
        long sinceMillis = outage.sinceMillis;
        IntSummaryStatistics late = IntStream.rangeClosed(Minutes.of(sinceMillis), outage.lastMinute)
                .filter(minute -> {
                    long happened = Math.max(sinceMillis, Minutes.startMillis(minute));
                    long sent = sentAt(happened, outage, nowMillis);
                    return sent - happened > latenessAt(state, sent).toMillis();
                })
                .summaryStatistics();
        if (late.getCount() == 0 || isMarkedForGood(state, late.getMin(), late.getMax())) {
            return state;
        }
        Incident incident = new Incident(late.getMin(), late.getMax(), Map.of());
        backlogs.removeIf(backlog -> backlog.incident.equals(incident));
        return new Incidents(state).note(incident);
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
