package hushcount.server.admin;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/**
 * How far an upgrade has come.
 *
 * @param orderedLevel above {@code level} while the upgrade is being finalized
 * @param nodes a node that does not report is null
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record UpgradeStatus(int level, int orderedLevel, Map<String, @Nullable NodeRelease> nodes) {}
