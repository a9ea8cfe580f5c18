package hushcount.server.control.link;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.rpc.RpcHandler;
import hushcount.server.control.ControllerService;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.orders.Protocol;
import hushcount.server.control.state.ControllerState;
import hushcount.server.peer.Peers;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.view.View;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FreshViewsTest implements Peers {
    private final ControllerState state = new PaperCluster(3, 3).state;
    private final View known = state.view();
    private final View newer = new View(known.version() + 1, known.topology(), known.schedule(), known.progress());
    private final List<CompletableFuture<byte[]>> vouchers = new ArrayList<>();
    private final CompletableFuture<View> leader = new CompletableFuture<>();
    private final FreshViews views = new FreshViews(this, () -> known, () -> leader);

    @Test
    void aMajorityConfirmsAViewWhileTheLeaderIsSilent() {
        CompletableFuture<View> read = views.read();
        vouch(0);
        assertThat(read).isNotDone();
        vouch(2);
        assertThat(read).isCompletedWithValue(known);
    }

    @Test
    void oneDoubtAsksTheLeader() {
        CompletableFuture<View> read = views.read();
        vouch(0);
        vouchers.get(1).completeExceptionally(new IOException("its log goes further"));
        assertThat(read).isNotDone();
        leader.complete(newer);
        assertThat(read).isCompletedWithValue(newer);
    }

    @Test
    void answersToAnEarlierReadConfirmNothingForALaterOne() {
        CompletableFuture<View> first = views.read();
        CompletableFuture<View> second = views.read();
        List.of(0, 1, 2).forEach(this::vouch);
        assertThat(first).isDone();
        assertThat(second).isNotDone();
        List.of(3, 4).forEach(this::vouch);
        assertThat(second).isDone();
    }

    @Test
    void aReplicaVouchesOnlyIfItsLogHasNoOtherEntriesOrMembers() {
        List<String> members = known.topology().roster().controller().members();
        assertThat(vouches(members, 7)).isTrue();
        assertThat(vouches(members, 8)).isFalse();
        assertThat(vouches(List.of(members.get(0), members.get(1), "newcomer"), 7))
                .isFalse();
    }

    private boolean vouches(List<String> members, long lastIndex) {
        ReplicaStatus log = new ReplicaStatus(ReplicaStatus.Role.FOLLOWER, 1, members, true, lastIndex, 7, -1, "");
        return ControllerService.isNewest(known.version(), () -> state, () -> log);
    }

    private void vouch(int call) {
        vouchers.get(call).complete(Protocol.NOTHING);
    }

    @Override
    public String self() {
        return "reader";
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        vouchers.add(new CompletableFuture<>());
        return vouchers.getLast();
    }

    @Override
    public void register(int method, RpcHandler handler) {}
}
