package hushcount.server.control.orders;

import hushcount.formats.Minutes;
import hushcount.server.admin.Refusal;
import hushcount.server.control.orders.Administration.Decision;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.Incident;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Decides the orders about {@link Incident}s. Each is answered with all of them. */
record Incidents(ControllerState state) {
    /** Every change of the schedule sends all of them to every node. */
    static final int MOST = 500;

    private static final int MOST_CHARACTERS = 400;

    Decision add(Incident incident) {
        if (state.topology().roster().level().admitsRelease5()) {
            throw new Refusal(409, "Incidents need a finished upgrade. Run 'hushcount admin upgrade finalize' first.");
        }
        if (incident.firstMinute() < 0
                || incident.firstMinute() > incident.lastMinute()
                || incident.lastMinute() == Integer.MAX_VALUE) {
            throw new Refusal(400, "An incident must end after it begins.");
        }
        if (incident.spelt().length() > MOST_CHARACTERS) {
            throw new Refusal(400, "An incident is named in at most " + MOST_CHARACTERS + " characters.");
        }
        requireKeyFields(incident);
        List<Incident> all = with(List.of(incident));
        if (all.size() > MOST) {
            throw new Refusal(409, "There are " + MOST + " incidents already. Replace some by one that covers them.");
        }
        return become(all, "add-incident " + incident.spelt());
    }

    Decision remove(Incident incident) {
        return become(
                state.schedule().incidents().stream()
                        .filter(other -> !other.equals(incident))
                        .toList(),
                "remove-incident " + incident.spelt());
    }

    Decision list() {
        return new Decision(state, null, Map.of("incidents", state.schedule().incidents()));
    }

    /** With a backup's too. One that was removed since comes back, which can only mark too much. */
    ControllerState restore(List<Incident> saved) {
        return saved.isEmpty() || state.topology().roster().level().admitsRelease5()
                ? state
                : become(with(saved), "").next();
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

    /** In the order of time, without those whose days have expired. */
    private List<Incident> with(List<Incident> more) {
        return Stream.concat(state.schedule().incidents().stream(), more.stream())
                .filter(incident ->
                        Minutes.day(incident.lastMinute()) >= state.schedule().firstRetainedDay())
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
