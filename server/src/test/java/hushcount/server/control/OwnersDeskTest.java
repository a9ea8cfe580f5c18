package hushcount.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.tls.OwnersProof;
import hushcount.server.tls.OwnersProof.Challenge;
import hushcount.server.tls.OwnersProof.Purpose;
import hushcount.server.view.Progress;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import org.junit.jupiter.api.Test;

class OwnersDeskTest {
    private static final Progress RUNNING = new Progress(null, 100, 99, 0, 0);
    private static final Progress HALTED = RUNNING.with(Progress.Hold.COPIED);

    private final KeyPair authority;
    private final OwnersDesk desk;

    OwnersDeskTest() throws GeneralSecurityException {
        authority = KeyPairGenerator.getInstance("EC").generateKeyPair();
        desk = haltedDesk();
    }

    @Test
    void aRunningClusterOffersNothingToSign() {
        desk.follow(RUNNING);
        assertThat(desk.challenge()).isEmpty();
    }

    @Test
    void aProofServesOnePurpose() throws IOException {
        assertThat(desk.standsIn(answer(desk, Purpose.CLAIM))).isFalse();
        assertThat(desk.provesClaim(answer(desk, Purpose.STAND_IN))).isFalse();
        assertThat(desk.provesClaim(answer(desk, Purpose.CLAIM))).isTrue();
    }

    @Test
    void aNonceServesOneRequest() throws IOException {
        String first = answer(desk, Purpose.STAND_IN);
        String second = answer(desk, Purpose.STAND_IN);
        assertThat(desk.standsIn(first)).isTrue();
        assertThat(desk.standsIn(first)).isFalse();
        assertThat(desk.standsIn(second)).isFalse();
        assertThat(desk.standsIn(answer(desk, Purpose.STAND_IN))).isTrue();
    }

    @Test
    void noProofOutlastsItsHalt() throws IOException {
        String used = answer(desk, Purpose.STAND_IN);
        assertThat(desk.standsIn(used)).isTrue();
        String unused = answer(desk, Purpose.STAND_IN);
        String claim = answer(desk, Purpose.CLAIM);
        desk.follow(RUNNING);
        desk.follow(HALTED);
        assertThat(desk.challenge()).isPresent();
        assertThat(desk.standsIn(used)).isFalse();
        assertThat(desk.standsIn(unused)).isFalse();
        assertThat(desk.provesClaim(claim)).isFalse();
    }

    @Test
    void aProofForARehearsalOrAnotherClusterOpensNothing() throws IOException {
        Challenge own = desk.challenge().orElseThrow();
        assertThat(desk.standsIn(answer(haltedDesk(), Purpose.STAND_IN))).isFalse();
        assertThat(desk.standsIn(OwnersProof.make(
                        authority.getPrivate(), new Challenge("other", own.nonce()), Purpose.STAND_IN)))
                .isFalse();
        assertThat(desk.standsIn("no proof")).isFalse();
        assertThat(desk.challenge()).as("strangers use up no nonce").contains(own);
    }

    private OwnersDesk haltedDesk() {
        OwnersDesk halted = new OwnersDesk("cluster", authority.getPublic());
        halted.follow(HALTED);
        return halted;
    }

    private String answer(OwnersDesk asking, Purpose purpose) throws IOException {
        return OwnersProof.make(authority.getPrivate(), asking.challenge().orElseThrow(), purpose);
    }
}
