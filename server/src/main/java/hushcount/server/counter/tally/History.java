package hushcount.server.counter.tally;

import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.KeyIndex;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The closed minutes of one shard's day, with exact counts. It never changes, and any thread may read it.
 *
 * @param sections those of one kind are in the order of their minutes
 * @param newest a last minute whose run is not among the sections
 */
public record History(
        Plan plan,
        KeyIndex keys,
        List<Section> sections,
        @Nullable NewestMinute newest) {
    public static History ofArchive(Plan plan, DayContents archive) {
        return new History(plan, archive.directory().orElseThrow(), archive.sections(), null);
    }

    /** What follows the runs {@link #through} a minute of the day. */
    public Optional<NewestMinute> newestThrough(int minute) {
        return Optional.ofNullable(newest).filter(unwritten -> unwritten.minute() <= minute);
    }

    /** The sections of a kind that start at or before a minute of the day. */
    public List<Section> through(int minute, Kind kind) {
        return sections.stream()
                .filter(section -> section.kind() == kind && section.first() <= minute)
                .toList();
    }
}
