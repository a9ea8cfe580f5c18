package hushcount.server.control.witness;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.settings.StoreAddress;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StoreCheckTest {
    private static final StoreSettings STORE = new StoreSettings(StoreAddress.parse("s3://counts?region=north"), null);
    private static final int NOON = Minutes.firstOf(20_000) + 720;
    private static final Progress AFTER_NOON = new Progress(new Publication(NOON, List.of()), NOON + 1, NOON, 0, 0);

    private final List<CompletableFuture<Integer>> questions = new ArrayList<>();
    private final StoreCheck check = new StoreCheck(Environment.SYSTEM, _ -> {
        questions.add(new CompletableFuture<>());
        return questions.getLast();
    });

    @Test
    void eachNewSaltTakesAnAnswerOfItsOwn() {
        answer(AFTER_NOON, NOON);
        assertThat(check.allowsNewSalt(STORE, AFTER_NOON)).isTrue();

        answer(AFTER_NOON, NOON + 1);
        assertThat(check.allowsNewSalt(STORE, AFTER_NOON)).isFalse();
        assertThat(check.takeForgottenMinute(AFTER_NOON)).contains(NOON + 1);
    }

    @Test
    void aPowerCutBetweenAgreeingAndPublishingIsNoRollback() {
        Progress agreeing = AFTER_NOON.withAgreed(new Publication(NOON + 1, List.of()));
        answer(agreeing, NOON + 1);
        assertThat(check.allowsNewSalt(STORE, agreeing)).isTrue();
    }

    @Test
    void aClusterThatIsCreatedAgainMayBeginOnlyOnADayThatTheLostOneLeftAlone() {
        Progress created = new Progress(null, NOON, NOON - 1, 0, 0);
        answer(created, NOON - Minutes.PER_DAY);
        assertThat(check.allowsNewSalt(STORE, created)).isTrue();

        answer(created, NOON - 60);
        assertThat(check.takeForgottenMinute(created)).contains(NOON - 60);
    }

    @Test
    void theOperatorsWordServesOnlyTheWaitThatItWasGivenFor() {
        check.skip();
        assertThat(check.allowsNewSalt(STORE, AFTER_NOON)).isFalse();
        check.skip();
        assertThat(check.allowsNewSalt(STORE, AFTER_NOON)).isTrue();
        assertThat(check.allowsNewSalt(STORE, AFTER_NOON)).isFalse();
    }

    @Test
    void aClusterThatWaitsToBeginDrawsNoSaltBeforeItsSettingsAreRestored() {
        assertThat(check.allowsNewSalt(null, AFTER_NOON.with(Progress.Hold.UNBEGUN)))
                .isFalse();
        assertThat(check.allowsNewSalt(null, AFTER_NOON)).isTrue();
    }

    @Test
    void aStoreThatIsAddedLaterIsAskedWhileReleasesGoOn() {
        check.watch(STORE, AFTER_NOON);
        assertThat(check.waitsBecause()).isEmpty();
        assertThat(questions.getLast().complete(NOON + 1)).isTrue();
        check.watch(STORE, AFTER_NOON);
        assertThat(check.takeForgottenMinute(AFTER_NOON)).contains(NOON + 1);
    }

    private void answer(Progress progress, int minute) {
        assertThat(check.allowsNewSalt(STORE, progress)).isFalse();
        assertThat(questions.getLast().complete(minute)).isTrue();
    }
}
