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
import java.time.Instant;
import java.util.function.Predicate;
import hushcount.server.view.View;
import hushcount.server.settings.Settings;
import hushcount.server.admin.DayBackups;
import hushcount.server.control.plan.CeilingGuard;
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
    private Predicate<Day> shardsAreIn = _ -> true;
    private Runnable betweenSteps = () -> {};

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
                tryToImport(PAST - random.nextInt(3));
                for (Day day : cluster.view().schedule().days()) {
                    assertThat(day).as("seed %d", seed).isEqualTo(shown.computeIfAbsent(day.number(), _ -> day));
                }
            }
            assertThat(shown).hasSizeGreaterThan(1);
        }
    }

    /** Between any two steps of an import, another may run as far as it gets, or the budget may change. */
    @Test
    void whateverRacesOrFailsEveryDayCanStillComeIn() {
        ControllerState unused = cluster.paper.state;
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            bucket.objects.keySet().removeIf(name -> name.startsWith("imported/"));
            cluster.paper.state = unused;
            shardsAreIn = _ -> random.nextInt(3) > 0;
            int[] rivalsLeft = {4};
            betweenSteps = () -> {
                diesBeforeClosing = random.nextBoolean();
                if (random.nextInt(12) == 0) {
                    setEpsilon(GENESIS.settings().privacy().epsilon() / (1 + random.nextInt(2)));
                }
                if (random.nextInt(4) == 0 && rivalsLeft[0]-- > 0) {
                    tryToImport(PAST - random.nextInt(3));
                }
            };
            for (int step = 0; step < 3; step++) {
                tryToImport(PAST - random.nextInt(3));
            }

            betweenSteps = () -> {};
            diesBeforeClosing = false;
            shardsAreIn = _ -> true;
            setEpsilon(GENESIS.settings().privacy().epsilon());
            for (int day = PAST - 2; day <= PAST; day++) {
                tryToImport(day);
                assertThat(cluster.view().schedule().day(day)).as("seed %d", seed).isPresent();
            }
            assertThat(bucket.namesWith("imported/")).hasSize(3);
        }
    }

    @Test
    void aMarkedCountWhoseShardsAreAwayKeepsNoDayOut() {
        diesBeforeClosing = true;
        tryToImport(PAST);
        diesBeforeClosing = false;
        shardsAreIn = day -> day.number() != PAST;

        importAnew(PAST + 1);
        assertThat(cluster.day(PAST).plan().secret()).isEqualTo(secretOf(1));
        assertThat(cluster.day(PAST + 1).plan().secret()).isEqualTo(secretOf(2));
    }

    private void setEpsilon(double epsilon) {
        ControllerState state = cluster.paper.state;
        Settings old = state.policy().settings();
        Settings changed = new Settings(
                old.privacy().withEpsilon(epsilon),
                old.lateness(),
                old.earliness(),
                old.retentionDays(),
                old.cellSize(),
                old.watch(),
                old.store());
        cluster.paper.state = state.with(state.policy().with(changed, Instant.EPOCH));
    }

    private void tryToImport(int day) {
        try {
            importAnew(day);
        } catch (Refusal refusal) {
            assertThat(refusal.status()).isIn(409, 503, DayBackups.SHARDS_FIRST);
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
        new DayImport(this::freshView, this::decide, shardsAreIn, new ImportMarks(GENESIS, _ -> bucket), new CeilingGuard(null))
                .take("operator", new ClosedDay(count), "0123456789abcdef");
    }

    private static DaySecret secretOf(int count) {
        return new DaySecret("%064x".formatted(count));
    }

    private View freshView() {
        View view = cluster.view();
        betweenSteps.run();
        return view;
    }

    private JsonNode decide(Protocol.Restoration order) {
        betweenSteps.run();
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
