package hushcount.privacy.admission;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Estimation;
import hushcount.privacy.Parameters;
import hushcount.privacy.PreferredKeys;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.Tree;
import hushcount.privacy.admission.CapRule.Fit;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FirstPlayTest implements Admission.Sink {
    private int reserved;

    static Stream<Calibration> days() {
        Stream<Parameters> plain = Stream.of(
                Parameters.DEFAULT,
                Parameters.DEFAULT.withCaps(Caps.DEFAULT.fixed()),
                Parameters.DEFAULT.withEstimation(Estimation.NONE),
                Parameters.DEFAULT.withVersions(RuleVersions.FIRST));
        Calibration preferring = new PreferredKeys("AQ==").onDayWith(120, 4);
        return Stream.concat(plain.map(Calibration::of), Stream.of(preferring));
    }

    /** Listeners have from a few events to far more than fit, and some of those are late. */
    @ParameterizedTest
    @MethodSource("days")
    void theShortCutGivesWhatTheFullStepsGive(Calibration day) {
        Admission admission = new Admission(day);
        SplittableRandom random = new SplittableRandom(1);
        int shortCuts = 0;
        for (int listener = 0; listener < 500; listener++) {
            long hash = random.nextLong();
            admission.capStates[0] = 0;
            int longestGap = 2 << random.nextInt(6);
            for (int minute = random.nextInt(600); minute < Tree.MINUTES; minute += random.nextInt(longestGap)) {
                long id = random.nextLong();
                long quick = admission.countFirstPlay(admission.capStates[0], minute, id, hash);
                reserved = 0;
                admission.preferred = day.preferredKeys() != null && random.nextBoolean();
                admission.setPlays(0, 0, 0);
                Fit fit = admission.fit(minute, minute - random.nextInt(Tree.MINUTES), id);
                if (fit == Fit.FITS) {
                    admission.count(minute, id, hash, this);
                } else if (admission.samplesRefusal(minute, id)) {
                    admission.sampleRefusal(minute, id, this);
                }
                if (quick != 0) {
                    shortCuts++;
                    assertThat(fit).isEqualTo(Fit.FITS);
                    assertThat(reserved).isZero();
                    assertThat(quick).isEqualTo(admission.capStates[0]);
                }
            }
        }
        assertThat(shortCuts).isGreaterThan(10_000);
    }

    @Override
    public void tally(int keyIndex, int tier) {
        reserved++;
    }

    @Override
    public void reach(int level) {
        reserved++;
    }

    @Override
    public void sampleDelay() {
        reserved++;
    }
}
