package hushcount.generator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EvenTurnsTest {
    @ParameterizedTest
    @ValueSource(ints = {7_000, 45_000, 50_321, 110_000})
    void noListenerPassesTheStatedBoundOrRepeatsATrack(int events) {
        Model model = new Model(Shape.EVEN.withListeners(1000), 3);
        Quirks hot = new Quirks(0, Duration.ofMinutes(1), 0, 0.3333);
        Traffic traffic = new Traffic(model, Pace.steady(events, Duration.ofSeconds(1)), hot, 0);
        Map<Integer, List<Integer>> tracks = new HashMap<>();
        Event event = new Event();
        for (int index = 0; index < events; index++) {
            traffic.read(index, event);
            tracks.computeIfAbsent(event.listener(), _ -> new ArrayList<>()).add(event.track());
        }

        long most = new EvenTurns(model).mostPerListener(events);
        assertThat(tracks.values().stream().mapToLong(List::size).max()).hasValue(most);
        int hotEvents = 0;
        for (List<Integer> own : tracks.values()) {
            int repeats = Collections.frequency(own, traffic.hotTrack());
            hotEvents += repeats;
            assertThat(repeats).isLessThanOrEqualTo((int) Math.ceil(most / 3.0));
            assertThat(own).filteredOn(track -> track != traffic.hotTrack()).doesNotHaveDuplicates();
        }
        assertThat((double) hotEvents / events).isBetween(0.32, 0.345);
    }
}
