package hushcount.server.control.witness;

import hushcount.env.Clock;
import hushcount.rpc.RpcException;
import hushcount.server.settings.StoreAddress;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.Publication;
import hushcount.server.view.StoreWriter;
import hushcount.server.view.View;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Holds an agreed release back until the object store has its mark. So the store knows of every release that anyone has read, and
 * disks that are put back cannot publish a minute again. The counters save the release meanwhile. For the leader's thread.
 */
public final class MarkWait {
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

    public interface Marker {
        /**
         * Marks the view's agreed release, unless the store has the mark of one that the view has forgotten. It then gives that one's
         * minute. It must not block, and fails with {@link ReplacedException} in a cluster that must publish no more.
         */
        CompletableFuture<OptionalInt> mark(View view);
    }

    public static final class ReplacedException extends IOException {
        public static final String REASON =
                "another run of this cluster has taken its folder over, so this one must stop";
        private static final long serialVersionUID = 1;

        public ReplacedException() {
            super(REASON);
        }
    }

    private record Mark(StoreAddress store, StoreWriter writer, Publication release) {}

    private record Try(Mark mark, CompletableFuture<OptionalInt> outcome, long startNanos) {
        boolean isAnswered() {
            return outcome.state() == Future.State.SUCCESS;
        }

        boolean showsSuccessor() {
            return outcome.state() == Future.State.FAILED && outcome.exceptionNow() instanceof ReplacedException;
        }
    }

    private final Clock clock;
    private final Marker marker;
    private @Nullable Try last;
    private String lastFailure = "";
    private boolean isExcused;
    private @Nullable Mark refusedAsReplaced;

    public MarkWait(Clock clock, Marker marker) {
        this.clock = clock;
        this.marker = marker;
    }

    /** Sends the mark if that is due. Returns the minute of a release that the store knows of, and the view has forgotten. */
    public OptionalInt follow(View view) {
        if (last != null && last.isAnswered()) {
            isExcused = false;
            lastFailure = "";
            refusedAsReplaced = null;
        } else if (last != null && last.showsSuccessor()) {
            isExcused = false;
            refusedAsReplaced = last.mark();
        }
        Optional<Mark> due = markFor(view);
        if (due.isEmpty()) {
            return OptionalInt.empty();
        }
        if (last == null || isTimeToTry(last, due.get())) {
            if (last != null && last.outcome().isCompletedExceptionally()) {
                lastFailure = RpcException.describe(last.outcome().exceptionNow());
            }
            last = new Try(due.get(), marker.mark(view), clock.nanoTime());
        }
        return answerFor(view).orElse(OptionalInt.empty());
    }

    /** Present while the view's agreed release must wait, with the reason. */
    public Optional<String> waitsBecause(View view) {
        boolean mayGoOn = !needsMark(view)
                || isExcused
                || answerFor(view).filter(OptionalInt::isEmpty).isPresent();
        return mayGoOn ? Optional.empty() : Optional.of(lastFailure.isEmpty() ? "it has not answered" : lastFailure);
    }

    /** Whether the store has said that the view's writer has a successor. A takeover changes the writer, and so ends this. */
    public boolean isReplaced(View view) {
        Mark refused = refusedAsReplaced;
        return refused != null
                && markFor(view)
                        .filter(due -> due.store().equals(refused.store())
                                && due.writer().equals(refused.writer()))
                        .isPresent();
    }

    /** The operator's word that releases may go without marks. It holds until the store answers again, or this leader's term ends. */
    public void excuse() {
        isExcused = true;
        last = null;
    }

    private boolean isTimeToTry(Try before, Mark due) {
        if (!before.mark().equals(due)) {
            // Excused releases would pile up requests to a silent store.
            return !isExcused
                    || before.outcome().isDone()
                    || !before.mark().store().equals(due.store());
        }
        return before.outcome().isCompletedExceptionally()
                && clock.nanoTime() - before.startNanos() >= BETWEEN_TRIES.toNanos();
    }

    /** A late answer about an earlier release may have seen this cluster's own later marks, so it tells nothing. */
    private Optional<OptionalInt> answerFor(View view) {
        return Optional.ofNullable(last)
                .filter(made -> made.isAnswered() && markFor(view).equals(Optional.of(made.mark())))
                .map(made -> made.outcome().resultNow());
    }

    /** A cluster gets its name as a writer within moments, unless it waits for a node in order to leave level 4. */
    private static boolean needsMark(View view) {
        return view.progress().agreed() != null
                && !view.progress().halted()
                && view.schedule().store() != null
                && !view.topology().roster().level().predatesRelease5();
    }

    private static Optional<Mark> markFor(View view) {
        StoreSettings store = view.schedule().store();
        StoreWriter writer = view.schedule().writer();
        Publication agreed = view.progress().agreed();
        return needsMark(view) && store != null && writer != null && agreed != null
                ? Optional.of(new Mark(store.address(), writer, agreed))
                : Optional.empty();
    }
}
