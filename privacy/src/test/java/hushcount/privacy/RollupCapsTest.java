package hushcount.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RollupCapsTest {
    @ParameterizedTest
    @EnumSource(Repeats.class)
    void aRollupFollowsSelfSetCapsAsFarAsItsRuleAllows(Repeats rule) {
        SelfSetting setting = SelfSetting.WITHOUT_HINTS;
        for (int points = 120; points <= Caps.MAX_POINTS; points *= 2) {
            Caps main = new Caps(points, setting.perKeyFor(points, Repeats.EXACT), 0, Repeats.EXACT, setting);
            Caps own = new RollupCaps(null, null, rule).beside(main);
            assertThat(own.repeats()).isEqualTo(rule);
            assertThat(own.perKey()).isEqualTo(rule == Repeats.SPACED ? Math.min(main.perKey(), 31) : main.perKey());
        }
    }

    @Test
    void aLimitThatTheOperatorGaveIsNeverLoweredUnasked() {
        Caps main = new Caps(5000, 50, 0, Repeats.EXACT);
        assertThatThrownBy(() -> new RollupCaps(null, null, Repeats.SPACED).beside(main))
                .hasMessageContaining("at most 31");
    }
}
