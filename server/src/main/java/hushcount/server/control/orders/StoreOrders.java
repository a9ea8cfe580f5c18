package hushcount.server.control.orders;

import hushcount.server.admin.Refusal;
import hushcount.server.control.orders.Administration.Decision;
import hushcount.server.control.state.ControllerState;
import hushcount.server.settings.Settings;
import hushcount.server.view.Day;
import hushcount.server.view.Schedule;
import java.util.List;
import java.util.Map;

/** Decides what concerns the object store. The methods throw {@link Refusal}. */
public record StoreOrders(ControllerState state) {
    /** Marks exactly the order's days as held by the store alone. */
    public Decision offload(Protocol.Offload order) {
        Schedule old = state.schedule();
        if (old.version() != order.scheduleVersion()) {
            throw new Refusal(409, "The days have changed since the store was searched for them.");
        }
        List<Day> days = old.days().stream()
                .map(day -> day.withOffloaded(order.days().contains(day.number())))
                .toList();
        return new Decision(state.with(old.withDays(old.firstMinute(), days)), null, "");
    }

    /** It changes nothing but the audit log. The leader carries it out. */
    Decision skipCheck() {
        return new Decision(state.with(state.policy()), "skip-store-check", Map.of("skipped", true));
    }

    void requireNoDayIsLeftBehind(Settings next) {
        boolean hasOffloaded = state.schedule().days().stream()
                .anyMatch(day ->
                        day.offloaded() && day.number() >= state.schedule().firstRetainedDay());
        if (next.store() == null && hasOffloaded) {
            throw new Refusal(
                    409,
                    "Only the object store has the older days. Take store.local_days out first, and wait until `hushcount status` shows no problem.");
        }
    }
}
