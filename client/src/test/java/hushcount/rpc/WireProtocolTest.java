package hushcount.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WireProtocolTest {
    private static final WireProtocol OLD = new WireProtocol("peer", 4, 4);
    private static final WireProtocol NEW = new WireProtocol("peer", 4, 6);

    @Test
    void bothEndsSettleOnTheNewestRevisionThatTheyShare() {
        assertThat(OLD.agreeWith(NEW.hello(""))).hasValue(4);
        assertThat(NEW.agreeWith(OLD.hello(""))).hasValue(4);
        assertThat(NEW.agreeWith(new WireProtocol("peer", 5, 7).hello(""))).hasValue(6);
        assertThat(NEW.agreeWith(WireProtocol.welcome(5))).hasValue(5);
        assertThat(NEW.agreeWith(WireProtocol.welcome(7))).isEmpty();
    }

    @Test
    void aFinalizedNodeRefusesTheOldReleaseAndSaysWhichToUpgrade() {
        WireProtocol finalized = NEW.from(5);
        assertThat(finalized.agreeWith(OLD.hello(""))).isEmpty();
        assertThat(OLD.agreeWith(finalized.hello(""))).isEmpty();
        assertThat(finalized.mismatch("the node", "the caller", OLD.hello("")))
                .contains("revision 4", "revisions 5 to 6")
                .endsWith("upgrade the caller");
        assertThat(OLD.mismatch("the node", "the caller", finalized.hello(""))).endsWith("upgrade the node");
    }

    @Test
    void aProducerOfAnEarlierReleaseIsGreetedAsBefore() {
        assertThat(WireProtocol.INGEST.hello("").method).isZero();
        assertThat(WireProtocol.INGEST.agreeWith(Frame.of(Frame.HELLO, 0, 0, "token")))
                .hasValue(0);
        assertThat(WireProtocol.welcome(0).method).isZero();
    }
}
