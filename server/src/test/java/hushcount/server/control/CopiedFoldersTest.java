package hushcount.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.control.state.Change;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.Progress;
import org.junit.jupiter.api.Test;

class CopiedFoldersTest {
    private static final long STARTED = 40;
    private static final long ANSWERED = 44;

    private final ControllerState running = new PaperCluster(3, 0).state;
    private final ControllerState halted = CopiedFolders.halt(running, STARTED).next();
    private final ControllerState moved = CopiedFolders.notingAnswer(halted, halted.with(running.progress()), ANSWERED);

    @Test
    void aCopyHaltsTheClusterOnce() {
        assertThat(halted.progress().holds()).containsExactly(Progress.Hold.COPIED);
        assertThat(CopiedFolders.halt(halted, STARTED).next()).isEqualTo(halted);
        assertThat(CopiedFolders.halt(running, -1).next()).isEqualTo(halted);
    }

    @Test
    void aReplicaThatAsksLateDoesNotUndoTheAnswerUnderAnyLeader() {
        ControllerState fromLog =
                Change.between(halted, moved, null).applyTo(halted).orElseThrow();
        assertThat(CopiedFolders.halt(fromLog, STARTED).next().progress().halted())
                .isFalse();
    }

    @Test
    void aCopyThatWasMadeAfterTheAnswerHaltsItAgain() {
        assertThat(CopiedFolders.halt(moved, ANSWERED).next().progress().halted())
                .isTrue();
    }

    @Test
    void anotherOrderAnswersNothing() {
        ControllerState next = running.with(running.policy().withNextLedgerId(99));
        assertThat(CopiedFolders.notingAnswer(running, next, ANSWERED)).isEqualTo(next);
    }
}
