package hushcount.server.admin;

import hushcount.server.settings.Settings;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Map;

/**
 * What an import of some days must go by.
 *
 * @param imported for those of the days that are in already, the digest of their input
 * @param liveFrom the cluster may have counted events from this time on, so the import must leave them out
 */
public record ImportOutlook(Settings settings, Map<LocalDate, String> imported, Instant liveFrom) {}
