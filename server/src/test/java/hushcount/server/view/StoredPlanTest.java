package hushcount.server.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Json;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.Tallies;
import hushcount.privacy.noise.Publisher;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The plan and the numbers are from version 1.0.0. */
class StoredPlanTest {
    private static DayPlan formatOne() throws IOException {
        try (InputStream in = Objects.requireNonNull(StoredPlanTest.class.getResourceAsStream("plan-format-1.json"))) {
            return Json.read(in.readAllBytes(), DayPlan.class);
        }
    }

    @Test
    void aPlanOfFormatOneKeepsItsRulesFingerprintAndValuesWhenItIsStoredAgain() throws IOException {
        DayPlan plan = Json.read(Json.write(formatOne()), DayPlan.class);
        assertThat(plan.calibration().versions()).isEqualTo(RuleVersions.FIRST);
        assertThat(plan.fingerprint()).isEqualTo(647235757242359422L);
        Publisher publisher = new Publisher(plan);
        assertThat(Stream.of(
                                KeyCodec.encode(0, List.of("a", "US")),
                                KeyCodec.encode(1, List.of("a")),
                                KeyCodec.encode(Tallies.ALL_COUNTED, List.of()),
                                KeyCodec.encode(Tallies.ALL_CAPPED, List.of()),
                                KeyCodec.encode(Tallies.GROUP_COUNTED, List.of("US")),
                                KeyCodec.encode(Tallies.GROUP_CAPPED, List.of("US")))
                        .map(key -> publisher.publish(key, 0, key.length, 700, 1000)))
                .containsExactly(1023L, 1433L, -1337L, -6495L, 3694L, 2684L);
    }

    @Test
    void aPlanWithRulesFromALaterProgramIsRefused() {
        String later = Json.MAPPER
                .writeValueAsString(Calibration.of(Parameters.DEFAULT))
                .replaceFirst("\"estimator\":\\d+", "\"estimator\":99");
        assertThatThrownBy(() -> Json.MAPPER.readValue(later, Calibration.class))
                .hasMessageContaining("version 99 of the estimator");
    }
}
