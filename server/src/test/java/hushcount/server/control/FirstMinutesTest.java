package hushcount.server.control;

import static hushcount.server.control.PaperCluster.FIRST_MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.rpc.RpcHandler;
import hushcount.server.peer.Peers;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import hushcount.server.view.Schedule;
import hushcount.server.view.View;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FirstMinutesTest implements Peers {
    private static final int DAY = Minutes.day(FIRST_MINUTE);

    private final PaperCluster cluster = new PaperCluster(3, 0);
    private int answers;

    @Test
    void theMorningBeforeASuccessorBeganIsFoundInTheArchives() {
        ControllerState abandoned = Calendar.abandon(
                cluster.state, DAY, cluster.state.topology().roster().nodes());
        Schedule old = abandoned.schedule();
        Day asUpgraded = old.day(DAY)
                .orElseThrow()
                .closedWith(new Publication(FIRST_MINUTE, List.of(1L)))
                .beginningAt(Minutes.firstOf(DAY));
        cluster.state = abandoned.with(old.withDays(Minutes.firstOf(DAY - 1), List.of(asUpgraded)));
        assertThat(standing(FIRST_MINUTE - 1)).isInstanceOf(View.Published.class);

        FirstMinutes firstMinutes = new FirstMinutes(this);
        for (int second = 0; second < 60; second++) {
            firstMinutes.correct(cluster.state, second * 1000L).ifPresent(cluster::commit);
        }

        assertThat(standing(FIRST_MINUTE - 1)).isEqualTo(View.Unreadable.ABANDONED);
        assertThat(standing(FIRST_MINUTE)).isInstanceOf(View.Published.class);
        assertThat(answers).isOne();
    }

    private View.Standing standing(int minute) {
        return cluster.state.view().standing(minute);
    }

    @Override
    public String self() {
        return "n1";
    }

    /** Only the last holder has the archive. */
    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        if (!node.equals(
                cluster.state.topology().counters().getFirst().holders().getLast())) {
            return CompletableFuture.failedFuture(new IOException());
        }
        answers++;
        return CompletableFuture.completedFuture(Json.write(FIRST_MINUTE));
    }

    @Override
    public void register(int method, RpcHandler handler) {}
}
