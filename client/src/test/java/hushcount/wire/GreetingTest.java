package hushcount.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GreetingTest {
    @Test
    void routesFromAProxyAndFromANodeInTurnChangeItOnlyOnce() {
        Greeting direct = new Greeting("token", "7").afterRouteOf(null);

        assertThat(direct.run()).isNull();
        assertThat(direct.afterRouteOf("7")).isEqualTo(direct);
    }

    @Test
    void behindAProxyItFollowsANewRunAndOutlastsAHalt() {
        Greeting proxied = new Greeting("token", "7");

        assertThat(proxied.afterRouteOf(Greeting.HALTED)).isEqualTo(proxied);
        assertThat(proxied.afterRouteOf("8").run()).isEqualTo("8");
    }
}
