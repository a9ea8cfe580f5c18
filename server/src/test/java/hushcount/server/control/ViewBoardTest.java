package hushcount.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.view.View;
import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ViewBoardTest {
    private final ViewBoard board = new ViewBoard();

    @Test
    void wakesThoseWhoseVersionHasComeAndForgetsThoseWhoGaveUp() {
        View view = new PaperCluster(3, 0).state.view();
        CompletableFuture<Void> due = board.reach(view.version());
        CompletableFuture<Void> later = board.reach(view.version() + 1);
        board.post(view);
        assertThat(due).isDone();
        assertThat(later).isNotDone();

        WeakReference<?> timedOut = giveUp(view.version() + 1);
        System.gc();
        assertThat(timedOut.get()).isNull();
    }

    private WeakReference<?> giveUp(long version) {
        CompletableFuture<Void> waiter = board.reach(version);
        waiter.complete(null);
        return new WeakReference<>(waiter);
    }
}
