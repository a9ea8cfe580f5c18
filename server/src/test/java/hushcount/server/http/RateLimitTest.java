package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.privacy.Estimation;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.server.identity.Grant;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.read.LookUps;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.keys.KeyListBody;
import hushcount.server.read.release.Exposure;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Releases;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Timeline;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The limits are wired in. {@link TokenLimitsTest} has their arithmetic. */
class RateLimitTest extends WithStagedNode {
    @Test
    void aTokenOverItsRateGets429WithRetryAfterAndOthersGoOn() throws Exception {
        node.controller.tokens.add(Token.of("slow", Role.ANALYST, "slow").granted(Grant.USUAL.atRate(1)));
        node.controller.announce();

        StagedNode.Answer answer = node.send(node.request("slow", "/v1/catalogue"));
        for (int read = 0; read < 1000 && answer.status() == 200; read++) {
            answer = node.send(node.request("slow", "/v1/catalogue"));
        }

        assertThat(answer.refusal()).startsWith("429 The token is over its limit of 1 reads a second");
        assertThat(answer.header("Retry-After")).isEqualTo("1");
        assertThat(node.get("/v1/catalogue").status()).isEqualTo(200);
    }

    @Test
    void everyKindOfLookUpCountsItsKeys() {
        assertThat(keysOfEachKindOfLookUp()).containsExactly(1, 1, 2, 2, 2);
    }

    @Test
    void aKeyThatIsReadWithItsRefusedListenersIsChargedForThemToo() throws Exception {
        List<String> key = List.of("track");
        restart(
                Parameters.of(2, 1e-9, Lookups.ANY, Caps.DEFAULT, key, List.of())
                        .withEstimation(Estimation.withDefaults(null, null, key)),
                true);

        assertThat(keysOfEachKindOfLookUp()).containsExactly(2, 2, 3, 3, 3);
    }

    private List<Integer> keysOfEachKindOfLookUp() {
        List<Exposure> counted = new ArrayList<>();
        Room room = new Room() {
            @Override
            public void reserve(long bytes) {}

            @Override
            public void reuse(long bytes) {}

            @Override
            public void takeTurn() {}

            @Override
            public void admitLookUp(Exposure exposure) {
                counted.add(exposure);
            }
        };
        Releases releases = new Releases(Environment.SYSTEM, node.controller, node.controller);
        Release release = releases.latest();
        Period hour = Period.ofLength(60, release);
        Timeline timeline = Timeline.stepping(release.view(), release.minute() - 5, release.minute(), 1, room);
        KeyListBody two = KeyListBody.parse(
                "{\"keys\":[{\"track\":\"a\"},{\"track\":\"b\"}]}".getBytes(StandardCharsets.UTF_8), List.of());
        LookUps lookUps = new LookUps(Environment.SYSTEM, node.counters, Editions.none(), room);

        lookUps.one(release, hour, Map.of("track", "a"));
        lookUps.series(timeline, Map.of("track", "a"));
        lookUps.many(release, null, two);
        lookUps.series(timeline, two, false);
        lookUps.movers(hour.shiftedBack(60, releases), hour, two);

        assertThat(counted).allMatch(exposure -> exposure.days().contains(Minutes.day(release.minute())));
        return counted.stream().map(Exposure::keys).toList();
    }
}
