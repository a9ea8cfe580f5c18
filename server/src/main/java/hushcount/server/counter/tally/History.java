package hushcount.server.counter.tally;

import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.KeyIndex;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import java.util.List;

/**
 * The closed minutes of one shard's day, with exact counts. It never changes, and any thread may read it.
 *
 * @param sections those of one kind are in the order of their minutes
 */
public record History(Plan plan, KeyIndex keys, List<Section> sections) {
    public static History ofArchive(Plan plan, DayContents archive) {
        return new History(plan, archive.directory().orElseThrow(), archive.sections());
    }

    /** The sections of a kind that start at or before a minute of the day. */
    public List<Section> through(int minute, Kind kind) {
        return sections.stream()
                .filter(section -> section.kind() == kind && section.first() <= minute)
                .toList();
    }
}
