package hushcount.server.control.orders;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.ControllerState.AuditEntry;
import hushcount.server.settings.Settings;
import hushcount.server.settings.StoreAddress;
import hushcount.server.settings.StoreSettings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Writes and reads the audit log's entries about the settings. The log has each change, so it needs no record of its own to outlast a restart. */
public final class SettingsHistory {
    private static final String APPLIED = "apply-config ";
    private static final String NEW_STORE = " for its store";
    private static final String SMALLER_EPSILON = " for its epsilon";

    /** The minute in which the settings last ceased to name a store. */
    public record Departure(StoreAddress store, int minute) {}

    private SettingsHistory() {}

    static String applying(Settings settings) {
        return APPLIED + Json.MAPPER.writeValueAsString(settings);
    }

    /** For settings of which only some parts were ordered; see {@link HaltRules}. */
    static String amending(Settings old, Settings amended) {
        return applying(amended)
                + (Objects.equals(old.store(), amended.store()) ? "" : NEW_STORE)
                + (old.privacy().equals(amended.privacy()) ? "" : SMALLER_EPSILON);
    }

    /** A backup's settings, with the parts that the cluster has amended since. */
    static Settings amendedSince(ControllerBackup backup, ControllerState state) {
        Settings own = state.policy().settings();
        Settings merged = backup.settings();
        for (AuditEntry entry : state.audit()) {
            if (hasSettings(entry)
                    && !entry.time().isBefore(backup.taken())
                    && !backup.audit().contains(entry)) {
                String parts = entry.action().substring(endOfSettingsIn(entry));
                merged = parts.contains(NEW_STORE) ? merged.withStore(own.store()) : merged;
                merged = parts.contains(SMALLER_EPSILON)
                        ? merged.withEpsilonOfAtMost(own.privacy().epsilon())
                        : merged;
            }
        }
        return merged;
    }

    /** The stores that the settings have left, if the cluster was created with {@code first}. */
    public static List<Departure> departuresIn(List<AuditEntry> audit, @Nullable StoreSettings first) {
        Map<StoreAddress, Departure> departures = new LinkedHashMap<>();
        StoreAddress before = first == null ? null : first.address();
        for (AuditEntry entry : audit) {
            if (hasSettings(entry)) {
                JsonNode named = Json.MAPPER
                        .readTree(entry.action().substring(APPLIED.length(), endOfSettingsIn(entry)))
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

    private static boolean hasSettings(AuditEntry entry) {
        return entry.action().startsWith(APPLIED + "{");
    }

    private static int endOfSettingsIn(AuditEntry entry) {
        return entry.action().lastIndexOf('}') + 1;
    }
}
