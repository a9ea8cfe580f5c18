package hushcount.server.control.orders;

import hushcount.formats.Minutes;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.Incident;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Progress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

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
 *
 * <p>Minutes that the clock skips are an outage too. Either the machines were suspended, or the clock is or was wrong, and in each case
 * those minutes are published without their events.
 */
public final class Outages {
    /** A shorter outage's backlog is sent within minutes. */
    private static final long LONG_MILLIS = Duration.ofMinutes(30).toMillis();

    /** An incident that goes again once its events must have been sent, unless another outage or another leader comes first. */
    private record Backlog(Incident incident, long reopenedMillis, long sentMillis) {}

    private record Outage(long sinceMillis, int lastMinute, boolean isOver) {}

    private final List<Backlog> backlogs = new ArrayList<>();

    /** By shard, the cluster's time when this leader last saw that it could take events. */
    private Map<Integer, Long> lastOpenMillis = Map.of();

    /** The last look at which the nodes agreed on the time. */
    private long lastLookMillis;

    /** Must precede every publication, so that no minute is read before it has its mark. */
    public Optional<ControllerState> mark(ControllerState state, NodeReports nodeReports, OptionalLong agreedMillis) {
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
            boolean isOpen = dayIsOpen && nodeReports.isLed(shard);
            if (now - since >= LateMinutes.SHORTEST_MILLIS) {
                // A leader may seal some minutes and be gone again before it has reported. Those cannot wait for the
                // next one.
                outages.add(new Outage(since, isOpen ? Minutes.of(now) : progress.firstUnagreedMinute() - 1, isOpen));
            }
            open.put(shard.id(), isOpen ? now : since);
        }
        lastOpenMillis = open;
        lastLookMillis = now;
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
        backlogs.add(new Backlog(incident, nowMillis, LateMinutes.sentAt(nowMillis, outage.sinceMillis, nowMillis)));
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

    /** Makes one incident of these minutes and the lasting ones of all keys that they touch. */
    ControllerState markForGood(ControllerState state, Incident late) {
        if (isMarkedForGood(state, late.firstMinute(), late.lastMinute())) {
            return state;
        }
        List<Incident> touched = lasting(state)
                .filter(known -> known.overlaps(late.firstMinute() - 1, late.lastMinute() + 1))
                .toList();
        Incident joined = touched.stream().reduce(late, Incident::spanning);
        backlogs.removeIf(backlog -> backlog.incident.equals(joined));
        return new Incidents(state).replace(touched, joined);
    }

    private boolean isMarkedForGood(ControllerState state, int first, int last) {
        return lasting(state).anyMatch(known -> known.firstMinute() <= first && known.lastMinute() >= last);
    }

    private Stream<Incident> lasting(ControllerState state) {
        return state.schedule().incidents().stream()
                .filter(known -> known.where().isEmpty())
                .filter(known -> backlogs.stream().noneMatch(backlog -> backlog.incident.equals(known)));
    }

    private ControllerState withLateMinutes(ControllerState state, Outage outage, long nowMillis) {
        return new LateMinutes(state)
                .whenSent(outage.sinceMillis, outage.lastMinute, nowMillis)
                .map(late -> markForGood(state, late))
                .orElse(state);
    }
}
