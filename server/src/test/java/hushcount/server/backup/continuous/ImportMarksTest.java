package hushcount.server.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.server.admin.Refusal;
import hushcount.server.backup.DayImport;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.orders.Administration;
import hushcount.server.control.orders.ClosedDay;
import hushcount.server.control.orders.Protocol;
import hushcount.server.control.state.ControllerState;
import hushcount.server.identity.Genesis;
import hushcount.server.settings.Lateness;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ImportMarksTest {
    private static final int PAST = Minutes.day(PaperCluster.FIRST_MINUTE) - 3;
    private static final Genesis GENESIS = StoringCluster.genesis("test", 30);

    private final MemoryBucket bucket = new MemoryBucket();
    private final StoringCluster cluster =
            new StoringCluster(GENESIS, PaperCluster.FIRST_MINUTE, bucket, new Random(1));
    private boolean diesBeforeClosing;
    private int counts;

    ImportMarksTest() throws IOException {
        cluster.publishThrough(PaperCluster.FIRST_MINUTE);
        cluster.backUp();
    }

    @Test
    void whateverIsKilledOrPutBackADayShowsOnlyOneCount() {
        ControllerState unused = cluster.paper.state;
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            bucket.objects.keySet().removeIf(name -> name.startsWith("imported/"));
            cluster.paper.state = unused;
            List<ControllerState> snapshots = new ArrayList<>();
            Map<Integer, Day> shown = new HashMap<>();
            for (int step = 0; step < 20; step++) {
                snapshots.add(cluster.paper.state);
                if (random.nextInt(3) == 0) {
                    cluster.paper.state = snapshots.get(random.nextInt(snapshots.size()));
                }
                diesBeforeClosing = random.nextInt(3) == 0;
                try {
                    importAnew(PAST - random.nextInt(3));
                } catch (Refusal refusal) {
                    assertThat(refusal.status()).isIn(409, 503);
                }
                for (Day day : cluster.view().schedule().days()) {
                    assertThat(day).as("seed %d", seed).isEqualTo(shown.computeIfAbsent(day.number(), _ -> day));
                }
            }
            assertThat(shown).hasSizeGreaterThan(1);
        }
    }

    @Test
    void theNextTryFinishesACountThatWasMarkedAndNotClosed() {
        diesBeforeClosing = true;
        assertThatThrownBy(() -> importAnew(PAST)).hasMessageContaining("died");
        diesBeforeClosing = false;

        assertThatThrownBy(() -> importAnew(PAST)).hasMessageContaining("has now been finished");
        assertThat(cluster.day(PAST).plan().secret()).isEqualTo(secretOf(1));
        importAnew(PAST + 1);
        assertThat(bucket.namesWith("imported/")).hasSize(2);
    }

    @Test
    void noDayIsShownWhileTheStoreIsAwayOrAnotherClusters() throws IOException {
        bucket.failAfter(0);
        assertThatThrownBy(() -> importAnew(PAST)).hasMessageContaining("needs the object store");
        bucket.heal();
        bucket.put("writers/000000009.abc", new byte[0]);
        assertThatThrownBy(() -> importAnew(PAST)).hasMessageContaining("not this cluster's");

        assertThat(cluster.view().schedule().day(PAST)).isEmpty();
        assertThat(bucket.namesWith("imported/")).isEmpty();
    }

    private void importAnew(int day) {
        DayPlan plan = new DayPlan(day, Calibration.of(GENESIS.settings().privacy()), secretOf(++counts));
        Publication closing = new Publication(Minutes.lastOf(day), Collections.nCopies(StoringCluster.SHARDS, 0L));
        Day count = new Day(plan, Lateness.DAY, Duration.ZERO, true, closing)
                .orWith(StoringCluster.SHARDS, Minutes.firstOf(day));
        new DayImport(cluster::view, this::decide, _ -> true, new ImportMarks(GENESIS, _ -> bucket))
                .take("operator", new ClosedDay(count), "0123456789abcdef");
    }

    private static DaySecret secretOf(int count) {
        return new DaySecret("%064x".formatted(count));
    }

    private JsonNode decide(Protocol.Restoration order) {
        if (order.shardsAreIn() && diesBeforeClosing) {
            throw new Refusal(503, "The leader has died.");
        }
        Administration.Decision decision = new Administration(
                        cluster.paper.state, cluster.paper.nodeReports, 0, false, (_, _) -> Optional.empty())
                .restore(order);
        cluster.paper.state = decision.next();
        return Json.MAPPER.valueToTree(decision.answer());
    }
}
