package hushcount.server.backup;

import hushcount.formats.Minutes;
import hushcount.server.admin.DayBackups;
import hushcount.server.admin.Refusal;
import hushcount.server.control.orders.ClosedDay;
import hushcount.server.control.orders.Protocol;
import hushcount.server.control.plan.CeilingGuard;
import hushcount.server.view.Day;
import hushcount.server.view.StagedImport;
import hushcount.server.view.View;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * Takes in one count of a past day. It is staged, pinned once its shards are in, marked in the object store, and then closed, which
 * shows it. Disks that are put back forget the closing, but the mark then refuses any other count of that day. The methods block, and
 * throw {@link Refusal}.
 */
public record DayImport(
        Supplier<View> freshView,
        Function<Protocol.Restoration, JsonNode> controller,
        Predicate<Day> shardsAreIn,
        Marks marks,
        CeilingGuard ceiling) {
    private static final long NO_VERSION = 0;

    /** Without a store, nothing is marked or refused. */
    public interface Marks {
        boolean has(View view, Day count);

        /** Refuses if another count of the day has been marked. */
        void requireNoOther(View view, Day count);

        /** Refuses likewise. Of two counts that race, at most one gets through. */
        void put(View view, Day count);
    }

    /** Stages the day, and closes it if its shards are in. */
    public void take(String operator, ClosedDay counted, String inputDigest) {
        if (!inputDigest.matches("\\p{XDigit}{16}")) {
            throw new Refusal(400, DayBackups.IMPORT_HEADER + " must be 16 hex digits.");
        }
        Day day = counted.day().importedFrom(inputDigest);
        long toReplace = finishEarlierThan(operator, day);
        View view = freshView.get();
        marks.requireNoOther(view, day);
        if (view.importableDays().contains(day.number())) {
            ceiling.requireRoomForImport(view, day.plan());
        }
        long staged = stage(operator, day, toReplace);
        if (staged != NO_VERSION) {
            if (!shardsAreIn.test(day)) {
                throw new Refusal(
                        DayBackups.SHARDS_FIRST, "Not every counter shard of the day is in. Run the import again.");
            }
            // Naming its own version pins it. A leader that runs 6.0.0 stages it anew if another has come between.
            long pinned = stage(operator, day, staged);
            if (pinned == staged) {
                markAndClose(operator, new StagedImport(day, staged));
            } else if (pinned != NO_VERSION) {
                throw new Refusal(409, "Another import has begun. Run one at a time.");
            }
        }
        // This node must serve the day from its answer on.
        var _ = freshView.get();
    }

    private long stage(String operator, Day day, long seenVersion) {
        return controller
                .apply(new Protocol.Restoration(operator, new ClosedDay(day), false, seenVersion))
                .required("staged")
                .asLong();
    }

    private void markAndClose(String operator, StagedImport count) {
        marks.put(freshView.get(), count.day());
        var _ = controller.apply(
                new Protocol.Restoration(operator, new ClosedDay(count.day()), true, count.version()));
    }

    /**
     * A count that was stopped between its pinning and its closing may be the only one that its day can ever show, so it is closed
     * first. Its shards were in, and if some are away now, they are repaired like those of any closed day.
     *
     * @return the version of such a count if it can no longer come in, as past the retention. It must not keep other days out.
     */
    private long finishEarlierThan(String operator, Day newcomer) {
        View view = freshView.get();
        StagedImport earlier = view.schedule().importing();
        if (earlier == null
                || earlier.day().equals(newcomer)
                || !(earlier.mustBeFinished() || marks.has(view, earlier.day()))) {
            return NO_VERSION;
        }
        try {
            markAndClose(operator, earlier);
        } catch (Refusal refusal) {
            if (refusal.status() == 503) {
                throw refusal;
            }
            return earlier.version();
        }
        // The newcomer's next plans would learn from a count that nobody is shown, so it starts over.
        if (earlier.day().number() == newcomer.number()) {
            throw new Refusal(
                    409,
                    "An earlier import of %s has now been finished. Run the import again."
                            .formatted(Minutes.formatDay(newcomer.number())));
        }
        return NO_VERSION;
    }
}
