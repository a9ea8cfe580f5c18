package hushcount.server.backup;

import hushcount.formats.Minutes;
import hushcount.server.admin.DayBackups;
import hushcount.server.admin.Refusal;
import hushcount.server.control.orders.ClosedDay;
import hushcount.server.control.orders.Protocol;
import hushcount.server.view.Day;
import hushcount.server.view.StagedImport;
import hushcount.server.view.View;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * Takes in one count of a past day: it is staged, marked in the object store once its shards are in, and then closed, which shows it.
 * Disks that are put back forget the closing, but the mark then refuses any other count of that day. The methods block, and throw
 * {@link Refusal}.
 */
public record DayImport(
        Supplier<View> freshView,
        Function<Protocol.Restoration, JsonNode> controller,
        Predicate<Day> shardsAreIn,
        Marks marks) {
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
        ClosedDay day = new ClosedDay(counted.day().importedFrom(inputDigest));
        View view = freshView.get();
        StagedImport earlier = view.schedule().importing();
        if (earlier != null && !earlier.day().equals(day.day()) && marks.has(view, earlier.day())) {
            finish(operator, earlier);
        }
        marks.requireNoOther(view, day.day());
        long staged = controller
                .apply(new Protocol.Restoration(operator, day, false, 0L))
                .required("staged")
                .asLong();
        if (staged != 0) {
            if (!shardsAreIn.test(day.day())) {
                throw new Refusal(
                        DayBackups.SHARDS_FIRST, "Not every counter shard of the day is in. Run the import again.");
            }
            marks.put(freshView.get(), day.day());
            var _ = controller.apply(new Protocol.Restoration(operator, day, true, staged));
        }
        // This node must serve the day from its answer on.
        var _ = freshView.get();
    }

    /**
     * A count that was stopped between its mark and its closing is the only one that its day may ever show, so no other takes its
     * place. The newcomer must start over, since its plans have not learnt from that count.
     */
    private void finish(String operator, StagedImport marked) {
        String day = Minutes.formatDay(marked.day().number());
        if (!shardsAreIn.test(marked.day())) {
            throw new Refusal(
                    503, "An earlier import of " + day + " must be finished first, and some of its shards are away.");
        }
        try {
            var _ = controller.apply(
                    new Protocol.Restoration(operator, new ClosedDay(marked.day()), true, marked.version()));
        } catch (Refusal refusal) {
            if (refusal.status() == 503) {
                throw refusal;
            }
            // That day can no longer come in, as after a change of the budget, which must not keep the others out.
            return;
        }
        throw new Refusal(409, "An earlier import of " + day + " has now been finished. Run the import again.");
    }
}
