package hushcount.server.control.link;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.rpc.RpcException;
import hushcount.rpc.RpcException.Kind;
import hushcount.rpc.RpcHandler;
import hushcount.server.control.PaperCluster;
import hushcount.server.peer.AddressBook;
import hushcount.server.peer.Peers;
import hushcount.server.view.Roster;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The node gets no answer to its order. */
class SecretRetirementTest implements Peers {
    private static final Instant BEFORE = PaperCluster.START;

    private Roster roster = new PaperCluster(3, 0).state.topology().roster();
    private Kind callsFailAs = Kind.TIMEOUT;

    @Test
    void silenceLeavesTheOrderInDoubt() {
        roster = roster.withCertifiedFrom(AddressBook.JOIN_SECRETS, BEFORE.minusSeconds(1));
        assertThat(outcome()).isCompletedExceptionally();
    }

    @Test
    void theNewRosterShowsThatItWasCarriedOut() {
        roster = roster.withCertifiedFrom(AddressBook.JOIN_SECRETS, BEFORE);
        assertThat(outcome()).isCompleted();
    }

    @Test
    void soDoesTheRefusalOfItsCertificate() {
        callsFailAs = Kind.UNAUTHORIZED;
        assertThat(outcome()).isCompleted();
    }

    private CompletableFuture<?> outcome() {
        return new SecretRetirement(this, () -> roster, BEFORE)
                .outcomeOf(CompletableFuture.failedFuture(new RpcException(Kind.TIMEOUT, "no answer")));
    }

    @Override
    public String self() {
        return "n1";
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        return CompletableFuture.failedFuture(new RpcException(callsFailAs, node));
    }

    @Override
    public void register(int method, RpcHandler handler) {}
}
