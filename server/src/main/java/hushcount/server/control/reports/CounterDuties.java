package hushcount.server.control.reports;

import hushcount.server.view.Placement;
import hushcount.server.view.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Since which view each counter shard has had its present holders and days. A report from before then may vouch for a copy that
 * has been deleted since, or pass over a day that is now wanted.
 */
final class CounterDuties {
    private record Duty(Placement placement, long scheduleVersion) {}

    private record Dated(Duty duty, long viewVersion) {}

    private final Map<Integer, Dated> byShard = new HashMap<>();

    void watch(View view) {
        List<Placement> placements = view.topology().counters();
        for (int shard = 0; shard < placements.size(); shard++) {
            Duty duty = new Duty(placements.get(shard), view.schedule().version());
            byShard.merge(
                    shard,
                    new Dated(duty, view.version()),
                    (old, now) -> old.duty().equals(duty) ? old : now);
        }
    }

    boolean areKnownAt(long viewVersion, int shard) {
        Dated since = byShard.get(shard);
        return since != null && viewVersion >= since.viewVersion();
    }
}
