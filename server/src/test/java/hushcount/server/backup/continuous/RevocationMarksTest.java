package hushcount.server.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.control.PaperCluster;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.Revocations;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.peer.AddressBook;
import hushcount.server.view.Roster;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class RevocationMarksTest {
    private final Token first = Token.of("first", Role.OPERATOR, Token.newSecret());
    private final Token second = Token.of("second", Role.OPERATOR, Token.newSecret());
    private final Token analyst = Token.of("analyst", Role.ANALYST, Token.newSecret());
    private final RevocationMarks marks = new RevocationMarks(StoringCluster.genesis("live", 30));
    private final MemoryBucket bucket = new MemoryBucket();

    @Test
    void aRevokedOperatorEndsAgainLikeAnyOtherToken() throws IOException {
        revoke(second, analyst);
        assertThat(marks.revivedAmong(List.of(first, second, analyst), bucket)).containsExactly(second, analyst);
    }

    @Test
    void oneOperatorStaysUntilTheRestore() throws IOException {
        revoke(first, second);
        assertThat(marks.revivedAmong(List.of(first, second, analyst), bucket)).containsExactly(first);
        assertThat(marks.revivedAmong(List.of(second, analyst), bucket)).isEmpty();
    }

    @Test
    void aForgottenRetirementOfJoinSecretsIsFoundUnlessItIsForgedOrInTheFuture() throws IOException {
        ControllerState before = new PaperCluster(1, 0).state;
        Roster old = before.topology().roster();
        Instant time = PaperCluster.START;
        Roster retired = old.withCertifiedFrom(AddressBook.JOIN_SECRETS, time);
        marks.record(bucket, before.withNext(retired));
        bucket.put("revoked/join-secrets." + (time.toEpochMilli() + 1) + ".forged", new byte[0]);

        assertThat(marks.retirementForgottenBy(old, bucket, time.plusSeconds(1)))
                .contains(time);
        assertThat(marks.retirementForgottenBy(retired, bucket, time.plusSeconds(1)))
                .isEmpty();
        assertThat(marks.retirementForgottenBy(old, bucket, time.minusSeconds(1)))
                .isEmpty();
    }

    private void revoke(Token... tokens) throws IOException {
        marks.record(bucket, new Revocations(new PaperCluster(1, 0).state).add(List.of(tokens), List.of()));
    }
}
