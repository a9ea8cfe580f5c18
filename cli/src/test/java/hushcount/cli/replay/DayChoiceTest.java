package hushcount.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DayChoiceTest {
    /** Each stretch starts with its cluster, so equal stretches were also learned from equal days. */
    private static List<Days> written(Set<Integer> withEvents, Set<Integer> listing, Integer from, Integer to) {
        DayChoice choice = new DayChoice(withEvents, from, to);
        List<Days> written = new ArrayList<>();
        for (Integer first = choice.firstAfter(-1); first != null; ) {
            DayChoice.Stretch stretch = choice.stretchFrom(first, listing::contains);
            stretch.written().ifPresent(written::add);
            first = choice.firstAfter(stretch.run().last());
        }
        return written;
    }

    @Test
    void onlyGapsOfMoreThanAWeekAreLeftOut() {
        Set<Integer> days = Set.of(10, 18, 27);
        assertThat(written(days, days, null, null)).containsExactly(new Days(10, 18), new Days(27, 27));
        assertThat(written(days, days, 5, null)).containsExactly(new Days(5, 18), new Days(27, 27));
        assertThat(written(days, days, 0, 40)).containsExactly(new Days(0, 40));
    }

    @Test
    void eventsOnDaysThatListNoKeyChangeNothing() {
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            Set<Integer> listing = random.ints(random.nextInt(6), 0, 60).boxed().collect(Collectors.toSet());
            Set<Integer> everyDay = IntStream.range(0, 60).boxed().collect(Collectors.toSet());
            Integer from = random.nextInt(3) == 0 ? 0 : null;
            Integer to = random.nextInt(3) == 0 ? 59 : null;
            assertThat(written(listing, listing, from, to))
                    .as("seed %d", seed)
                    .isEqualTo(written(everyDay, listing, from, to));
        }
    }
}
