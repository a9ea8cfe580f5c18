package hushcount.server.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.Guarantee;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.ImportOutlook;
import hushcount.server.admin.Refusal;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Calendar;
import hushcount.server.read.PrivacyReport;
import hushcount.server.settings.Lateness;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import hushcount.server.view.Day;
import hushcount.server.view.Incident;
import hushcount.server.view.LaggingViews;
import hushcount.server.view.Level;
import hushcount.server.view.Publication;
import hushcount.server.view.StagedImport;
import hushcount.server.view.View;
import hushcount.server.view.View.Unreadable;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cluster was created at 23:00 on its first day. */
class ImportsTest {
    private static final int FIRST = Minutes.day(PaperCluster.FIRST_MINUTE);

    private PaperCluster cluster = new PaperCluster(3, 0);
    private int secretsDrawn;

    @Test
    void aStagedDayIsNeitherReadNorChargedAndAClosedOneIsBoth() {
        Day day = counted(FIRST - 3);
        StagedImport staged = stage(day);
        assertThat(cluster.state.view().standing(Minutes.firstOf(FIRST - 3))).isEqualTo(Unreadable.IMPORTABLE);
        assertThat(cluster.state.schedule().spent().byDay()).doesNotContainKey(FIRST - 3);

        close(staged);
        assertThat(cluster.state.view().standing(Minutes.firstOf(FIRST - 3))).isInstanceOf(View.Published.class);
        assertThat(cluster.state.schedule().spent().byDay().get(FIRST - 3)).hasSize(1);
        assertThat(cluster.state.view().latestKnown()).isTrue();
        assertThat(outlook(FIRST - 4, FIRST - 1).imported())
                .isEqualTo(Map.of(LocalDate.ofEpochDay(FIRST - 3), day.importedInput()));
    }

    /** Tries race, and their requests come again in any order. Each try writes its archives over the others' once it is staged. */
    @Test
    void aDayIsClosedOnceAndWithTheArchivesThatTheCountersHold() {
        for (int seed = 0; seed < 20; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            cluster = new PaperCluster(3, 0);
            List<Day> tries = List.of(counted(FIRST - 2), counted(FIRST - 2), counted(FIRST - 3), counted(FIRST - 3));
            Map<Integer, Day> archives = new HashMap<>();
            Map<Integer, Day> shown = new HashMap<>();
            List<StagedImport> seenWhole = new ArrayList<>();
            for (int step = 0; step < 100; step++) {
                StagedImport staged = cluster.state.schedule().importing();
                try {
                    switch (random.nextInt(4)) {
                        case 0 ->
                            cluster.commit(imports()
                                    .stage(tries.get(random.nextInt(tries.size())), 0)
                                    .next());
                        case 1 -> {
                            if (staged != null) {
                                archives.put(staged.day().number(), staged.day());
                                seenWhole.add(staged);
                            }
                        }
                        default -> {
                            if (!seenWhole.isEmpty()) {
                                close(seenWhole.get(random.nextInt(seenWhole.size())));
                            }
                        }
                    }
                } catch (Refusal refusal) {
                    assertThat(refusal.status()).isEqualTo(409);
                }
                for (Day day : cluster.state.schedule().days()) {
                    if (day.closed()) {
                        assertThat(day)
                                .isEqualTo(archives.get(day.number()))
                                .isEqualTo(shown.computeIfAbsent(day.number(), _ -> day));
                    }
                }
            }
            assertThat(shown).isNotEmpty();
        }
    }

    /** Days come in and expire in any order, and a reader asks a node that has any of the views so far. */
    @Test
    void noReaderTakesADayThatCanStillComeForOneWithoutARelease() {
        int importsOfAllSeeds = 0;
        for (int seed = 0; seed < 20; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Duration lateness = Duration.ofHours(random.nextInt(23, 25));
            cluster = new PaperCluster(3, 0, Settings.DEFAULT.withLateness(Lateness.of(lateness)));
            List<View> views = new ArrayList<>(List.of(cluster.state.view()));
            Set<Integer> imported = new HashSet<>();
            for (int step = 0; step < 12; step++) {
                int day = FIRST - random.nextInt(1, 9);
                int noon = Minutes.firstOf(day) + 720;
                View old = views.get(random.nextInt(views.size()));
                View fresh = cluster.state.view();
                assertThat(new LaggingViews(old, fresh).releases().viewFor(noon).standing(noon)
                                == Unreadable.IMPORTABLE)
                        .isEqualTo(fresh.standing(noon) == Unreadable.IMPORTABLE);
                assertThat(new PrivacyReport(new LaggingViews(old, fresh).releases()).ofDays(FIRST - 8, FIRST, 0))
                        .containsEntry("complete", true)
                        .containsEntry(
                                "epsilon",
                                Guarantee.ofDays(Collections.nCopies(imported.size() + 1, firstPlan()))
                                        .epsilon());
                if (random.nextInt(4) == 0) {
                    int kept = Math.max(day, fresh.schedule().firstRetainedDay());
                    cluster.commit(cluster.state.with(
                            fresh.schedule().retainingFrom(kept).withoutDaysBefore(kept)));
                } else if (fresh.standing(noon) == Unreadable.IMPORTABLE) {
                    close(stage(counted(day, firstPlan())));
                    imported.add(day);
                    assertThat(views).allMatch(earlier -> earlier.standing(noon) == Unreadable.IMPORTABLE);
                } else {
                    assertThatThrownBy(() -> stage(counted(day))).isInstanceOf(Refusal.class);
                }
                views.add(cluster.state.view());
            }
            importsOfAllSeeds += imported.size();
        }
        assertThat(importsOfAllSeeds).isGreaterThan(20);
    }

    private Parameters firstPlan() {
        return cluster.state.schedule().day(FIRST).orElseThrow().spending().parameters();
    }

    @Test
    void aDayThatHadAPlanIsRefusedEvenOnceItIsErased() {
        assertThatThrownBy(() -> outlook(FIRST - 1, FIRST)).hasMessageContaining("has had a plan");
        assertThatThrownBy(() -> stage(counted(FIRST + 5))).hasMessageContaining("not before the cluster's first day");

        close(stage(counted(FIRST - 3)));
        cluster.commit(
                cluster.state.with(cluster.state.schedule().retainingFrom(FIRST).withoutDaysBefore(FIRST)));
        assertThatThrownBy(() -> stage(counted(FIRST - 3))).hasMessageContaining("has had a plan");
    }

    @Test
    void aClusterThatMayHaveForgottenAnImportTakesNoMore() {
        StagedImport staged = stage(counted(FIRST - 3));
        cluster.commit(Calendar.noticeRollback(cluster.state, 0, cluster.state.version() + 1)
                .orElseThrow());
        assertThatThrownBy(() -> close(staged)).hasMessageContaining("abandoned or lost days");

        cluster.commit(Calendar.abandon(
                cluster.state, FIRST + 1, cluster.state.topology().roster().nodes()));
        assertThatThrownBy(() -> outlook(FIRST - 3, FIRST - 3)).hasMessageContaining("abandoned or lost days");
    }

    @ParameterizedTest
    @CsvSource({"PT23H,2026-03-05T00:00:00Z,0", "PT23H30M,2026-03-04T23:30:00Z,30", "PT24H,2026-03-04T23:00:00Z,60"})
    void timesThatLiveEventsMayHaveHadAreLeftOutAndMarked(Duration lateness, Instant liveFrom, int markedMinutes) {
        cluster = new PaperCluster(3, 0, Settings.DEFAULT.withLateness(Lateness.of(lateness)));
        assertThat(outlook(FIRST - 1, FIRST - 1).liveFrom()).isEqualTo(liveFrom);

        close(stage(counted(FIRST - 1)));
        int last = Minutes.lastOf(FIRST - 1);
        assertThat(cluster.state.schedule().incidents())
                .isEqualTo(
                        markedMinutes == 0
                                ? List.of()
                                : List.of(new Incident(last - markedMinutes + 1, last, Map.of())));
    }

    @Test
    void aLargerBudgetThanTheSettingsIsRefused() {
        assertThatThrownBy(() -> stage(counted(FIRST - 2, Parameters.DEFAULT.withEpsilon(3))))
                .hasMessageContaining("budget");
    }

    @Test
    void aPinnedDayIsNotReplacedAndIsClosedWhateverBecomesOfTheSettings() {
        StagedImport staged = stage(counted(FIRST - 3));
        cluster.commit(imports().stage(staged.day(), staged.version()).next());
        assertThat(cluster.state.view().importableDays().pinned()).contains(staged.day());
        assertThatThrownBy(() -> stage(counted(FIRST - 4))).hasMessageContaining("Another import");

        cluster.order(new AdminRequest.ApplyConfig(SettingsToml.parse("privacy.epsilon = 1")));
        close(staged);
        assertThat(cluster.state.schedule().day(FIRST - 3)).contains(staged.day());
    }

    @Test
    void nothingIsPinnedWhile6CouldNotReadThat() {
        cluster.state = cluster.state.withNext(cluster.state.topology().roster().with(Level.at(6)));
        StagedImport staged = stage(counted(FIRST - 3));
        cluster.commit(imports().stage(staged.day(), staged.version()).next());
        assertThat(Json.MAPPER.writeValueAsString(cluster.state.schedule())).doesNotContain("pinned");
        close(staged);
    }

    private Day counted(int day) {
        return counted(day, Parameters.DEFAULT);
    }

    private Day counted(int number, Parameters parameters) {
        DayPlan plan =
                new DayPlan(number, Calibration.of(parameters), new DaySecret("%064x".formatted(++secretsDrawn)));
        int shards = cluster.state.topology().counters().size();
        Publication closing = new Publication(Minutes.lastOf(number), Collections.nCopies(shards, (long) secretsDrawn));
        return new Day(plan, Lateness.DAY, Duration.ZERO, true, closing)
                .orWith(shards, Minutes.firstOf(number))
                .importedFrom("0123456789abcdef");
    }

    private Imports imports() {
        return new Imports(cluster.state);
    }

    private ImportOutlook outlook(int from, int to) {
        return imports().outlook(LocalDate.ofEpochDay(from), LocalDate.ofEpochDay(to));
    }

    private StagedImport stage(Day day) {
        cluster.commit(imports().stage(day, 0).next());
        return Objects.requireNonNull(cluster.state.schedule().importing());
    }

    private void close(StagedImport staged) {
        cluster.commit(imports().close(staged.day(), staged.version()).next());
    }
}
