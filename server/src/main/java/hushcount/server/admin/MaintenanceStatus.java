package hushcount.server.admin;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/**
 * The nodes under maintenance.
 *
 * @param until when each one's mark ends by itself
 * @param waitingFor what must still happen before they can be stopped at no cost; empty once they can
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record MaintenanceStatus(Map<String, Instant> until, List<String> waitingFor) {}
