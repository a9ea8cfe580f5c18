package hushcount.server.read.figure;

import hushcount.server.store.LruCache;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The estimators that a node's small look-ups used last. Working one out from a day's tallies takes as long as all the rest of such a look-up, and
 * all keys of a region share it.
 */
public final class RecentEstimators {
    /** Both ends of a period. */
    private static final int MOST_MINUTES = 2;

    record Name(GroupEstimators.Group group, List<Integer> minutes) {}

    private final LruCache<Name, GroupEstimators> kept;

    public RecentEstimators(long mostBytes) {
        kept = new LruCache<>(mostBytes);
    }

    /** Empty for estimators that are unlikely to be needed again. */
    static Optional<Name> nameOf(List<GroupEstimators.Group> groups, int[] minutes) {
        return groups.size() == 1 && minutes.length <= MOST_MINUTES
                ? Optional.of(new Name(
                        groups.getFirst(), Arrays.stream(minutes).boxed().toList()))
                : Optional.empty();
    }

    Optional<GroupEstimators> get(Name name) {
        return kept.get(name);
    }

    void put(Name name, GroupEstimators awaited) {
        kept.put(name, awaited, awaited.heapBytes());
    }
}
