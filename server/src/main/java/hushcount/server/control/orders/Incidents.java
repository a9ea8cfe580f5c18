package hushcount.server.control.orders;

import hushcount.server.admin.Refusal;
import hushcount.server.control.orders.Administration.Decision;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.ControllerState.AuditEntry;
import hushcount.server.control.state.Source;
import hushcount.server.view.Incident;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Decides the orders about {@link Incident}s. Each is answered with all of them. An incident outlasts its days, since a backup can bring
 * them back and an export may still show them.
 */
record Incidents(ControllerState state) {
    /** Every change of the schedule sends all of them to every node. */
    static final int MOST = 500;

    private static final int MOST_CHARACTERS = 400;
    private static final String ADD = "add-incident ";
    private static final String REMOVE = "remove-incident ";

    Decision add(Incident incident) {
        if (incident.firstMinute() < 0
                || incident.firstMinute() > incident.lastMinute()
                || incident.lastMinute() == Integer.MAX_VALUE) {
            throw new Refusal(400, "An incident must end after it begins.");
        }
        if (incident.spelt().length() > MOST_CHARACTERS) {
            throw new Refusal(400, "An incident is named in at most " + MOST_CHARACTERS + " characters.");
        }
        requireKeyFields(incident);
        List<Incident> all = allWith(incident);
        if (all.size() > MOST) {
            throw new Refusal(409, "There are " + MOST + " incidents already. Replace some by one that covers them.");
        }
        return become(all, ADD + incident.spelt());
    }

    Decision remove(Incident incident) {
        return become(
                state.schedule().incidents().stream()
                        .filter(other -> !other.equals(incident))
                        .toList(),
                REMOVE + incident.spelt());
    }

    /** An operator who removes the mark of a source that stays behind says that it has gone for good, or has nothing to send. */
    Decision removeWithSources(Incident incident, long nowMillis) {
        Decision removal = remove(incident);
        if (removal.action() == null || !incident.where().isEmpty()) {
            return removal;
        }
        LateMinutes late = new LateMinutes(state);
        List<Source> kept = state.sources().stream()
                .filter(source -> source.isResting()
                        || late.since(source.passedMillis(), nowMillis)
                                .filter(again -> again.overlaps(incident.firstMinute(), incident.lastMinute()))
                                .isEmpty())
                .toList();
        return new Decision(removal.next().withSources(kept), removal.action(), removal.answer());
    }

    Decision list() {
        return new Decision(state, null, Map.of("incidents", state.schedule().incidents()));
    }

    /** For a loss that the cluster knows of by itself, which no limit may keep unmarked. */
    ControllerState note(Incident incident) {
        return replace(List.of(), incident);
    }

    /** The same, for one that covers some others. */
    ControllerState replace(List<Incident> covered, Incident incident) {
        Stream<Incident> others = state.schedule().incidents().stream().filter(other -> !covered.contains(other));
        return become(inOrder(Stream.concat(others, Stream.of(incident))), "").next();
    }

    /**
     * Merges a backup's incidents in. If only one side has an incident, the other may have removed it or never have heard of it, which
     * the two audit logs tell apart. So this must come before they are merged.
     */
    ControllerState restore(List<Incident> saved, List<AuditEntry> savedAudit) {
        List<Incident> own = state.schedule().incidents();
        Stream<Incident> kept = own.stream()
                .filter(incident -> saved.contains(incident) || !wasRemoved(incident, state.audit(), savedAudit));
        Stream<Incident> returning =
                saved.stream().filter(incident -> !wasRemoved(incident, savedAudit, state.audit()));
        return become(inOrder(Stream.concat(kept, returning)), "").next();
    }

    /** Whether the side that lacks an incident removed it after the side that has it last added it. */
    private static boolean wasRemoved(Incident incident, List<AuditEntry> ofHaving, List<AuditEntry> ofLacking) {
        List<Instant> removals = timesOf(REMOVE + incident.spelt(), ofLacking);
        int order = newest(removals).compareTo(newest(timesOf(ADD + incident.spelt(), ofHaving)));
        // Orders under a test clock share their time. The side that knows of more removals is then the later one.
        return order == 0
                ? removals.size() > timesOf(REMOVE + incident.spelt(), ofHaving).size()
                : order > 0;
    }

    private static List<Instant> timesOf(String action, List<AuditEntry> audit) {
        return audit.stream()
                .filter(entry -> entry.action().equals(action))
                .map(AuditEntry::time)
                .toList();
    }

    private static Instant newest(List<Instant> times) {
        return times.stream().max(Comparator.naturalOrder()).orElse(Instant.MIN);
    }

    /** No key has a misspelt field, so it would mark every key. */
    private void requireKeyFields(Incident incident) {
        Set<String> fields = new TreeSet<>(state.policy().settings().privacy().fields());
        state.schedule()
                .days()
                .forEach(day -> fields.addAll(day.spending().parameters().fields()));
        incident.where().forEach((field, value) -> {
            if (!fields.contains(field) || value == null || value.isEmpty()) {
                throw new Refusal(
                        400,
                        "An incident gives values of the events' fields, which are %s. Check '%s'."
                                .formatted(String.join(", ", fields), field));
            }
        });
    }

    private List<Incident> allWith(Incident another) {
        return inOrder(Stream.concat(state.schedule().incidents().stream(), Stream.of(another)));
    }

    private static List<Incident> inOrder(Stream<Incident> incidents) {
        return incidents
                .distinct()
                .sorted(Comparator.comparingInt(Incident::firstMinute))
                .toList();
    }

    private Decision become(List<Incident> all, String action) {
        return all.equals(state.schedule().incidents())
                ? list()
                : new Decision(state.with(state.schedule().withIncidents(all)), action, Map.of("incidents", all));
    }
}
