package hushcount.server.view;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * An imported day whose archives are on their way to the counters. No reader sees it, so it has spent nothing yet, and another
 * try may take its place until it is pinned.
 *
 * @param version of the schedule that staged it, which tells this try from all others
 * @param pinned true once its shards are in, and the object store may have its mark; null before, and below level 7. That mark refuses
 *     any other count of the day, so this one is looked after like a closed day, and the next import closes it.
 */
public record StagedImport(
        Day day,
        long version,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean pinned) {
    public StagedImport(Day day, long version) {
        this(day, version, null);
    }

    public StagedImport pin() {
        return new StagedImport(day, version, true);
    }

    public boolean mustBeFinished() {
        return pinned != null;
    }
}
