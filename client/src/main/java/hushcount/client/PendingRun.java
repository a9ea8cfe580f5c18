package hushcount.client;

import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A run on its way to its verdicts. A method that returns a part of it may return one without events. */
final class PendingRun {
    final Submission owner;
    final EventRun run;

    /** Whether a try without an answer may have counted the events. */
    private boolean inDoubt;

    private boolean settled;

    PendingRun(Submission owner, EventRun run) {
        this.owner = owner;
        this.run = run;
    }

    boolean isWanted() {
        return run.count() > 0 && !settled && !owner.isDone();
    }

    void doubt() {
        inDoubt = true;
    }

    /** Wants nothing more. Events without a verdict stay {@code retry}. */
    void settle() {
        if (isWanted()) {
            settled = true;
            owner.settle(run.count(), run.memoryBytes());
        }
    }

    PendingRun within(HashRange range) {
        return select(range, event -> range.contains(event.listenerHash()));
    }

    PendingRun between(int from, int to) {
        return select(run.range, event -> event.index() >= from && event.index() < to);
    }

    /** The events that can go into a batch with these fields. Those that lack one go to {@code lacking}. */
    PendingRun validFor(List<String> needed, Consumer<PendingRun> lacking) {
        if (run.surelyHas(needed) || !isWanted()) {
            return this;
        }
        if (wasNeverAskedFor(needed)) {
            settle();
            return this;
        }
        Projection projection = new Projection(run.fields(), needed);
        PendingRun rest = select(run.range, event -> projection.problem(event) != null);
        if (rest.isWanted()) {
            lacking.accept(rest);
        }
        return select(run.range, event -> projection.problem(event) == null);
    }

    /** Gives their verdict to the events that lack one of these fields, and returns the others. */
    PendingRun refuseLacking(List<String> needed) {
        if (!isWanted() || wasNeverAskedFor(needed)) {
            return this;
        }
        Projection projection = new Projection(run.fields(), needed);
        return keepOnly(event -> {
            String problem = projection.problem(event);
            // A try under the earlier fields may have counted it, and only a ledger could tell.
            if (problem != null && !inDoubt) {
                owner.verdicts.setInvalid(run.indexes[event.index()], problem);
            }
            return problem == null;
        });
    }

    /** The caller should then fill a new buffer. */
    private boolean wasNeverAskedFor(List<String> needed) {
        return owner.followsRoute && !run.fields().containsAll(needed);
    }

    /** Takes its stretch of a batch's verdicts, and returns the events that have none yet. */
    PendingRun judge(Verdicts answer, int from) {
        if (isWanted() && owner.verdicts.scatter(run.indexes, answer, from) > 0) {
            return keepOnly(event -> answer.verdict(from + event.index()) == Verdict.RETRY);
        }
        settle();
        return this;
    }

    private PendingRun keepOnly(Predicate<EventBatch.Cursor> test) {
        PendingRun rest = select(run.range, test);
        int keptBytes = rest.run.count() == 0 ? 0 : rest.run.memoryBytes();
        owner.settle(run.count() - rest.run.count(), run.memoryBytes() - keptBytes);
        return rest;
    }

    private PendingRun select(HashRange range, Predicate<EventBatch.Cursor> test) {
        PendingRun part = new PendingRun(owner, run.select(range, test));
        part.inDoubt = inDoubt;
        part.settled = settled;
        return part;
    }
}
