package hushcount.server.control.reports;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The ledger copies that stay behind their leaders although their nodes are up. Times are milliseconds on any steady clock. */
final class Laggards {
    private static final long PATIENCE_MILLIS = Duration.ofSeconds(20).toMillis();

    /** Otherwise evening out the load would bring the copies straight back. */
    private static final long PASSED_OVER_MILLIS = Duration.ofMinutes(15).toMillis();

    /** More nodes than two, and than one in so many, are not behind by faults of their own. */
    private static final int NODES_PER_LAGGARD = 16;

    /** @param isLoaded one that is still loading or being refilled gets longer, since its replacement would need that time too */
    record Copy(int shard, String node, boolean isLoaded) {}

    private final Map<Copy, Long> sinceMillis = new HashMap<>();
    private final Set<Copy> overdue = new HashSet<>();
    private final Map<String, Long> passedOverUntilMillis = new HashMap<>();
    private long crowdedAtMillis = Long.MIN_VALUE;

    /**
     * While many nodes are behind at once, as under overload or when a zone has come back, moves would only add to the work. Those
     * copies get the longer patience.
     */
    void watch(Set<Copy> behind, int nodes, long nowMillis) {
        if (behind.stream().map(Copy::node).distinct().count() > Math.max(2, nodes / NODES_PER_LAGGARD)) {
            crowdedAtMillis = nowMillis;
        }
        sinceMillis.keySet().retainAll(behind);
        passedOverUntilMillis.values().removeIf(until -> until <= nowMillis);
        overdue.clear();
        for (Copy copy : behind) {
            long since = sinceMillis.computeIfAbsent(copy, _ -> nowMillis);
            boolean isSlowItself = copy.isLoaded() && nowMillis - Math.max(since, crowdedAtMillis) >= PATIENCE_MILLIS;
            if (isSlowItself || nowMillis - since >= Stragglers.PATIENCE_MILLIS) {
                overdue.add(copy);
                passedOverUntilMillis.put(copy.node(), nowMillis + PASSED_OVER_MILLIS);
            }
        }
    }

    boolean includes(Copy copy) {
        return overdue.contains(copy);
    }

    boolean hasLatelyIncluded(String node) {
        return passedOverUntilMillis.containsKey(node);
    }
}
