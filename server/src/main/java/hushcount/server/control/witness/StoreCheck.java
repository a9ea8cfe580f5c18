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
 * power cut. Either ends most of the controller's processes, and so costs the cluster its salt. A store that is
 * new to this leader is asked too. Unlike {@link MarkWait}, this also serves a cluster that may not write there. For the leader's thread.
 */
public final class StoreCheck {
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

    private record Question(StoreAddress store, CompletableFuture<Integer> answer, long askedNanos) {}

    private final Clock clock;
    private final OutsideWitness witness;
    private @Nullable Question question;
    private String lastFailure = "";
    private boolean skipped;
    private @Nullable Question firstQuestion;
    private @Nullable StoreAddress heardFrom;

    public StoreCheck(Clock clock, OutsideWitness witness) {
        this.clock = clock;
        this.witness = witness;
    }

    /** Whether a new salt may be drawn now. If not, the store is being asked. An answer serves once. */
    public boolean allowsNewSalt(@Nullable StoreSettings store, Progress progress) {
        // The settings that a restore brings may name a store.
        if ((store == null && !progress.holds(Progress.Hold.UNBEGUN))
                || skipped
                || answerTo(question)
                        .filter(minute -> !progress.hasForgotten(minute))
                        .isPresent()) {
            cancel();
            return true;
        }
        // A halted cluster is checked once it goes on, since the operator may have picked the wrong way out.
        if (store == null || progress.halted()) {
            cancel();
        } else if (isTimeToAsk(question, store.address())) {
            lastFailure = question != null && question.answer().isCompletedExceptionally()
                    ? RpcException.describe(question.answer().exceptionNow())
                    : "";
            question = ask(store.address());
        }
        return false;
    }

    /** Asks a store that has not answered this leader yet, since the salt may have been drawn before the settings named it. */
    public void watch(@Nullable StoreSettings store, Progress progress) {
        if (store == null || progress.halted()) {
            firstQuestion = null;
            heardFrom = null;
        } else if (store.address().equals(heardFrom)) {
            firstQuestion = null;
        } else if (isTimeToAsk(firstQuestion, store.address())) {
            firstQuestion = ask(store.address());
        } else if (answerTo(firstQuestion)
                .filter(minute -> !progress.hasForgotten(minute))
                .isPresent()) {
            heardFrom = store.address();
        }
    }

    /** The newest release that the store knows of, if it has answered with one that the controller has forgotten. */
    public Optional<Integer> takeForgottenMinute(Progress progress) {
        Optional<Integer> forgotten =
                answerTo(question).or(() -> answerTo(firstQuestion)).filter(progress::hasForgotten);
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

    private Question ask(StoreAddress store) {
        return new Question(store, witness.newestMinute(store), clock.nanoTime());
    }

    private boolean isTimeToAsk(@Nullable Question last, StoreAddress store) {
        return last == null
                || !last.store().equals(store)
                || (last.answer().isCompletedExceptionally()
                        && clock.nanoTime() - last.askedNanos() >= BETWEEN_TRIES.toNanos());
    }

    private static Optional<Integer> answerTo(@Nullable Question asked) {
        return Optional.ofNullable(asked)
                .map(Question::answer)
                .filter(answer -> answer.state() == Future.State.SUCCESS)
                .map(Future::resultNow);
    }
}
