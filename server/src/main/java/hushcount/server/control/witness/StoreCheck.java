package hushcount.server.control.witness;

import hushcount.env.Clock;
import hushcount.rpc.RpcException;
import hushcount.server.settings.StoreAddress;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.Progress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Holds releases back until the object store has said whether the disks were put back in place, which from inside looks like a
 * power cut. Either ends most of the controller's processes, and so costs the cluster its salt. That is the only time that the
 * store is asked, so at any other its silence delays nothing. For the leader's thread.
 */
public final class StoreCheck {
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

    private record Question(StoreAddress store, CompletableFuture<Integer> answer, long askedNanos) {}

    private final Clock clock;
    private final OutsideWitness witness;
    private @Nullable Question question;
    private String lastFailure = "";
    private boolean skipped;

    public StoreCheck(Clock clock, OutsideWitness witness) {
        this.clock = clock;
        this.witness = witness;
    }

    /** Whether a new salt may be drawn now. If not, the store is being asked. An answer serves once. */
    public boolean allowsNewSalt(@Nullable StoreSettings store, Progress progress) {
        if (store == null
                || skipped
                || answer().filter(minute -> !progress.hasForgotten(minute)).isPresent()) {
            cancel();
            return true;
        }
        // A halted cluster is checked once it goes on, since the operator may have picked the wrong way out.
        if (progress.halted()) {
            cancel();
        } else if (isTimeToAsk(store.address())) {
            question = new Question(store.address(), witness.newestMinute(store.address()), clock.nanoTime());
        }
        return false;
    }

    /** The newest release that the store knows of, if it has answered with one that the controller has forgotten. */
    public Optional<Integer> takeForgottenMinute(Progress progress) {
        Optional<Integer> forgotten = answer().filter(progress::hasForgotten);
        forgotten.ifPresent(_ -> cancel());
        return forgotten;
    }

    /** Present while releases wait for the store, with what went wrong. */
    public Optional<String> waitsBecause() {
        return Optional.ofNullable(question).map(_ -> lastFailure.isEmpty() ? "it has not answered" : lastFailure);
    }

    /** The operator's word that no disk was put back. */
    public void skip() {
        skipped = question != null;
    }

    /** Also for when the old salt turns out to have its keepers after all. */
    public void cancel() {
        question = null;
        lastFailure = "";
        skipped = false;
    }

    private boolean isTimeToAsk(StoreAddress store) {
        Question last = question;
        if (last == null || !last.store().equals(store)) {
            return true;
        }
        if (!last.answer().isCompletedExceptionally()) {
            return false;
        }
        lastFailure = RpcException.describe(last.answer().exceptionNow());
        return clock.nanoTime() - last.askedNanos() >= BETWEEN_TRIES.toNanos();
    }

    private Optional<Integer> answer() {
        return Optional.ofNullable(question)
                .map(Question::answer)
                .filter(answer -> answer.state() == Future.State.SUCCESS)
                .map(Future::resultNow);
    }
}
