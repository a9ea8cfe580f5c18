package hushcount.server.control.orders;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.control.state.ControllerState.AuditEntry;
import hushcount.server.settings.StoreAddress;
import hushcount.server.settings.StoreSettings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The stores that the settings have named. The audit log has each change, so this outlasts restarts and leaders with no record of its own. */
public final class StoreHistory {
    /** How the audit log's entry begins that has new settings. */
    static final String APPLIED = "apply-config ";

    /** @param minute in which the settings last ceased to name the store */
    public record Departure(StoreAddress store, int minute) {}

    private StoreHistory() {}

    /** @param first that of the settings with which the cluster was created */
    public static List<Departure> departuresIn(List<AuditEntry> audit, @Nullable StoreSettings first) {
        Map<StoreAddress, Departure> departures = new LinkedHashMap<>();
        StoreAddress before = first == null ? null : first.address();
        for (AuditEntry entry : audit) {
            if (entry.action().startsWith(APPLIED + "{")) {
                JsonNode named = Json.MAPPER
                        .readTree(entry.action().substring(APPLIED.length()))
                        .at("/store/address");
                StoreAddress after = named.isString() ? StoreAddress.parse(named.asString()) : null;
                if (before != null && !before.equals(after)) {
                    departures.put(
                            before,
                            new Departure(before, Minutes.of(entry.time().toEpochMilli())));
                }
                before = after;
            }
        }
        return List.copyOf(departures.values());
    }
}
