package hushcount.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerdictLossesTest {
    private static final List<String> NODES = List.of("n1", "n2");

    @TempDir
    Path folder;

    private VerdictLosses start(int today) throws IOException {
        VerdictLosses losses = new VerdictLosses(folder.resolve("losses"), "n1");
        losses.observe(today, NODES);
        losses.save(false);
        return losses;
    }

    private static List<Integer> daysWithLosses(VerdictLosses losses) {
        return IntStream.range(0, 10)
                .filter(day -> !losses.of(day).isEmpty())
                .boxed()
                .toList();
    }

    @Test
    void onlyACrashMarksItsDaysAndTheMarkStays() throws IOException {
        start(1).save(true);
        assertThat(daysWithLosses(start(3))).isEmpty();
        start(4).save(true);
        assertThat(daysWithLosses(start(6))).containsExactly(3, 4);
    }

    @Test
    void aCrashIsNamedAlthoughTheClockWentBack() throws IOException {
        start(4);
        assertThat(daysWithLosses(start(3))).containsExactly(3, 4);
    }

    @Test
    void aNodeThatLeftIsMissedOnTheDaysWhenItWasAMember() throws IOException {
        VerdictLosses losses = start(1);
        losses.observe(3, List.of("n1", "n2", "n3"));
        losses.observe(5, NODES);
        assertThat(daysWithLosses(losses)).containsExactly(3, 4, 5);
        assertThat(losses.of(4)).containsExactly("n3 has left the cluster with its share.");
    }
}
