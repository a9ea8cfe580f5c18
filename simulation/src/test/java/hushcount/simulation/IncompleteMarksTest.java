package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.view.Incident;
import hushcount.server.view.Schedule;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IncompleteMarksTest {
    private static final Schedule NONE = new Schedule(1, 0, 0, List.of());

    private static Schedule with(Schedule before, int lastMinute) {
        return before.withIncidents(List.of(new Incident(0, lastMinute, Map.of())));
    }

    private static boolean mayVanish(Schedule marked, Schedule unmarked) {
        IncompleteMarks marks = new IncompleteMarks();
        assertThat(marks.judge("row", true, marked)).isEmpty();
        return marks.judge("row", false, unmarked).isEmpty();
    }

    @Test
    void aMarkVanishesOnlyWithACatchUpsIncidentOrInAnOlderView() {
        Schedule brief = with(NONE, 5);
        Schedule catchUp = with(NONE, 90);

        assertThat(mayVanish(brief, brief)).isFalse();
        assertThat(mayVanish(brief, brief.withIncidents(List.of()))).isFalse();
        assertThat(mayVanish(catchUp, with(catchUp, 120))).isFalse();
        assertThat(mayVanish(catchUp, catchUp.withIncidents(List.of()))).isTrue();
        assertThat(mayVanish(brief, NONE)).isTrue();
    }
}
