package hushcount.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.SampleAudit;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RefusedListenersTest {
    private static final Parameters WITH_ROLLUP = Parameters.DEFAULT
            .withCaps(new Caps(120, 4, 0))
            .tryRollups(List.of(new KeySpec(List.of("track"), 0.2, new RollupCaps(20, 2, null))))
            .orElseThrow();

    private final SplittableRandom random = new SplittableRandom(1);
    private final Admission admission = new Admission(Calibration.of(WITH_ROLLUP));
    private final SampleAudit audit = new SampleAudit(Calibration.of(WITH_ROLLUP));

    @Test
    void aListenerIsNotedOnceForEachKindOfKeyHoweverMuchSheSendsOrResends() {
        Additions additions = new Additions();
        for (int listener = 0; listener < 200; listener++) {
            Arrays.fill(admission.capStates, 0);
            int[] notes = new int[2];
            for (int event = 0; event < 3000; event++) {
                Arrays.setAll(admission.keyStates, _ -> random.nextInt(5));
                long id = random.nextLong();
                int refused = ~additions.offer(admission, event * Tree.MINUTES / 3000, id, listener);
                int due = admission.dueNotes(refused, id);
                admission.note(due);

                assertThat(due & ~refused).isZero();
                assertThat(admission.dueNotes(refused, id))
                        .as("a resend's notes")
                        .isZero();
                Arrays.setAll(notes, keyIndex -> notes[keyIndex] + (due >>> keyIndex & 1));
            }
            assertThat(notes).containsExactly(1, 1);
        }
    }

    @Test
    void oneRefusalInAStrideIsDrawn() {
        long drawn = random.longs(100_000)
                .filter(id -> admission.dueNotes(1, id) != 0)
                .count();

        assertThat(drawn * RefusedListeners.stride(WITH_ROLLUP, 0)).isCloseTo(100_000, withinPercentage(3));
    }

    @Test
    void daysOfEarlierReleasesAndDaysWithoutEstimatesHaveNoNotesAndPayForNone() {
        Parameters sixth = WITH_ROLLUP.withVersions(new RuleVersions(3, 6));
        for (Parameters day : List.of(sixth, WITH_ROLLUP.withEstimation(Estimation.NONE))) {
            Admission without = new Admission(Calibration.of(day));
            assertThat(random.longs(1000)).allMatch(id -> without.dueNotes(-1, id) == 0);
        }
        assertThat(Calibration.of(WITH_ROLLUP).scale(0) / Calibration.of(sixth).scale(0))
                .isBetween(1.01, 1.011);
    }

    @Test
    void aCopyAcceptsANoteOnlyOnceAndByItself() {
        long before = admission.capStates[0];
        admission.note(1);
        long noted = admission.capStates[0];
        int samples = audit.samplesBetween(0, before, noted, false, 0, 0);

        assertThat(SampleAudit.notes(samples)).isEqualTo(1);
        assertThat(audit.talliesByCapacity(samples)).isZero();
        assertThat(audit.levelsReached(samples, noted)).isZero();
        assertThat(audit.samplesBetween(0, noted, noted, false, 0, 0))
                .as("a second note")
                .isZero();
        assertThat(audit.samplesBetween(0, noted, before, false, 0, 0)).isEqualTo(SampleAudit.IMPOSSIBLE);
        assertThat(audit.samplesBetween(0, before, noted + KeySpec.UNITS, true, 0, 0))
                .isEqualTo(SampleAudit.IMPOSSIBLE);
        assertThat(SampleAudit.joined(samples, 1 << 1))
                .as("with a rollup's tally")
                .isEqualTo(SampleAudit.IMPOSSIBLE);
    }
}
