package hushcount.server.counter.tally;

import hushcount.privacy.noise.Salts;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.DayLog;
import hushcount.server.counter.file.KeyIndex;
import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.RunFacts;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import java.util.ArrayList;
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
        Salts salts,
        KeyIndex keys,
        List<Section> sections,
        @Nullable NewestMinute newest,
        RunFacts runFacts) {
    public History(Plan plan, Salts salts, KeyIndex keys, List<Section> sections, @Nullable NewestMinute newest) {
        this(plan, salts, keys, sections, newest, RunFacts.FRESH);
    }

    public History with(RunFacts known) {
        return new History(plan, salts, keys, sections, newest, known);
    }

    public static History ofArchive(Plan plan, DayContents archive) {
        return new History(
                plan,
                archive.commit().salts(plan.calibration()),
                archive.directory().orElseThrow(),
                archive.sections(),
                null);
    }

    /** What follows the runs, if it is this minute of the day or an earlier one. */
    public Optional<NewestMinute> newestThrough(int minute) {
        return Optional.ofNullable(newest).filter(unwritten -> unwritten.minute() <= minute);
    }

    /** The sections of a kind that start at or before a minute of the day. */
    public List<Section> through(int minute, Kind kind) {
        return sections.stream()
                .filter(section -> section.kind() == kind && section.first() <= minute)
                .toList();
    }

    /** The runs of the long spans before a minute's own. */
    public List<Section> runsBefore(int minute) {
        int span = minute / DayLog.LONG_SPAN;
        return runs(0, span, span);
    }

    /** All runs of a minute's long span, later ones too: where a run starts depends on who played. */
    public List<Section> runsAround(int minute) {
        int span = minute / DayLog.LONG_SPAN;
        return runs(span, span + 1, DayLog.MOST_RUNS_IN_SPAN);
    }

    /** Minutes in which nobody played have no run. Empty ones stand in, so that the number does not show it. */
    private List<Section> runs(int fromSpan, int toSpan, int least) {
        List<Section> runs = new ArrayList<>(through(toSpan * DayLog.LONG_SPAN - 1, Kind.RUN));
        runs.removeIf(run -> run.first() < fromSpan * DayLog.LONG_SPAN);
        while (runs.size() < least) {
            runs.add(Run.EMPTY);
        }
        return runs;
    }
}
