package hushcount.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.identity.NodeAddress;
import hushcount.server.view.Placement;
import hushcount.server.view.Roster;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FileSourcesTest {
    private final List<String> nodes =
            IntStream.rangeClosed(1, 250).mapToObj(number -> "n" + number).toList();
    private final Roster roster = new Roster(
            1,
            nodes.stream().map(node -> new NodeAddress(node, node, 7700, "")).toList(),
            Placement.on(nodes.subList(0, 5)));
    private final Random random = new Random(1);

    /** From the controller's nodes alone it would take 49 rounds. */
    @Test
    void aFileReachesAllInFewRoundsOfOneCopyFromEachHolder() {
        Set<String> holders = new HashSet<>(roster.controller().members());
        for (int round = 0; round < 12; round++) {
            Set<String> free = new HashSet<>(holders);
            for (String node : nodes) {
                if (!holders.contains(node)
                        && FileSources.toAsk(roster, node, round, random).stream()
                                .anyMatch(free::remove)) {
                    holders.add(node);
                }
            }
        }
        assertThat(holders).hasSameSizeAs(nodes);
    }

    @Test
    void aNodeAsksFewAtATimeAndEveryOtherInTheEnd() {
        Set<String> asked = new HashSet<>();
        for (int failedTries = 0; failedTries < nodes.size(); failedTries++) {
            List<String> sources = FileSources.toAsk(roster, "n100", failedTries, random);
            assertThat(sources).hasSizeLessThan(20);
            asked.addAll(sources);
        }
        assertThat(asked).hasSize(nodes.size() - 1).doesNotContain("n100");
    }
}
