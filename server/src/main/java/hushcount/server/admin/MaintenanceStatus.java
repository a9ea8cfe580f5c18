package hushcount.server.admin;

import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.PropertyNamingStrategies;
import java.util.Map;
import java.time.Instant;
import java.util.List;

/**
 * The nodes under maintenance.
 *
 * @param until when each one's mark ends by itself
 * @param waitingFor what must still happen before they can be stopped at no cost; empty once they can
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record MaintenanceStatus(Map<String, Instant> until, List<String> waitingFor) {}
