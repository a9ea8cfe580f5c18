package hushcount.server.control.reports;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.control.PaperCluster;
import hushcount.server.view.Roster;
import org.junit.jupiter.api.Test;

class SilenceTest {
    private final Roster roster = new PaperCluster(3, 0).state.topology().roster();
    private Silence silence = new Silence();

    @Test
    void aGoneNodeGetsOnlyTheTimeOfARestartInTheNextTerm() {
        leadBetween(0, 61);

        leadBetween(62, 81);
        assertThat(silence.isGone("n1")).isFalse();
        advanceTo(82);
        assertThat(silence.isGone("n1")).isTrue();
        silence.hear("n1");
        advanceTo(142);
        assertThat(silence.isGone("n1")).isFalse();
    }

    @Test
    void shortTermsAddUpWithoutTheTimeBetweenThem() {
        leadBetween(0, 15);
        leadBetween(100, 115);

        leadBetween(200, 230);
        assertThat(silence.isGone("n1")).isFalse();
        advanceTo(231);
        assertThat(silence.isGone("n1")).isTrue();
    }

    @Test
    void aLeaseIsWaitedOutAnewInEachTerm() {
        leadBetween(0, 600);
        leadBetween(601, 602);
        assertThat(silence.mayOnlyPause("n1")).isTrue();
    }

    private void leadBetween(int firstSecond, int lastSecond) {
        Silence earlier = silence;
        silence = new Silence();
        silence.goOnFrom(earlier);
        advanceTo(firstSecond);
        advanceTo(lastSecond);
    }

    private void advanceTo(int second) {
        silence.advance(1000L * second, roster);
    }
}
