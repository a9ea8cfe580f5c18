package hushcount.server.control.release;

import static hushcount.server.control.PaperCluster.FIRST_MINUTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Minutes;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.NodeReport.Seal;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Status;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.orders.ClosedDay;
import hushcount.server.control.release.Agreement.Claim;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.reports.Silence;
import hushcount.server.control.state.Change;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.settings.Lateness;
import hushcount.server.settings.Settings;
import hushcount.server.view.Day;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Publication;
import hushcount.server.view.Salting;
import hushcount.server.view.Schedule;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import hushcount.server.view.View.Unreadable;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CalendarTest {
    private static final LocalDate FIRST_DAY = LocalDate.parse("2026-03-05");

    private final PaperCluster cluster = new PaperCluster(3, 0);

    @Test
    void publishesAsFarAsTwoCopiesOfEveryShardHaveCome() {
        cluster.report((node, shard) -> claims(
                node.equals("n1") ? 9 : node.equals("n2") && shard == 17 ? 4 : node.equals("n2") ? 7 : 0, shard, 0));
        assertThat(publish()).isTrue();
        Publication published = cluster.state.progress().published();
        assertThat(published.minute()).isEqualTo(FIRST_MINUTE + 3);
        assertThat(published.digests().get(5))
                .isEqualTo(claims(4, 5, 0).getLast().digest());
        assertThat(cluster.state.view().standing(FIRST_MINUTE + 3)).isInstanceOf(View.Published.class);
        assertThat(cluster.state.view().standing(FIRST_MINUTE + 4)).isEqualTo(Unreadable.NOT_YET);
        assertThat(cluster.state.view().standing(FIRST_MINUTE - 1)).isEqualTo(Unreadable.NEVER);
    }

    @Test
    void withholdsWhileAShardHasOneCopy() {
        cluster.report((node, shard) -> claims(shard == 9 && !node.equals("n1") ? 0 : 1, shard, 0));
        assertThat(publish()).isFalse();
        assertThat(withheld().shards()).containsExactly("counter 9");
        assertThat(withheld().reason()).contains("Too few");
    }

    @Test
    void withholdsWhileCopiesDisagreeButOutvotesOneOfThree() {
        cluster.report((node, shard) -> claims(1, shard == 9 ? node.hashCode() : shard, 0));
        assertThat(publish()).isFalse();
        assertThat(withheld().reason()).contains("disagree");
        cluster.report((node, shard) -> claims(1, node.equals("n1") ? -1 : shard, 0));
        assertThat(publish()).isTrue();
        assertThat(cluster.state.progress().published().digests().get(9))
                .isEqualTo(claims(1, 9, 0).getFirst().digest());
    }

    @Test
    void neverMixesTwoLedgerHistories() {
        cluster.report((_, shard) -> claims(1, shard, shard == 9 ? 1 : 0));
        assertThat(publish()).isFalse();
        assertThat(withheld().reason()).contains("different histories");
    }

    @Test
    void stopsAtAMinuteWhoseRowsDoNotAddUpToTheLedgersAlthoughAllCopiesAgree() {
        cluster.seals = shard -> Collections.nCopies(3, new Seal(shard.id() == 1 ? 12 : 0, List.of()));
        cluster.report((_, shard) -> Stream.of(5, 4, 5)
                .map(sum -> new Claim(shard, 0, shard == 0 ? 7 : shard == 1 ? sum : 0))
                .toList());
        assertThat(publish()).isTrue();
        assertThat(cluster.state.progress().published().minute()).isEqualTo(FIRST_MINUTE);
        cluster.report((_, shard) -> List.of(new Claim(shard, 0, shard == 0 ? 11 : 0)));
        assertThat(publish()).isFalse();
        assertThat(withheld().reason()).contains("do not add up");
    }

    @Test
    void stopsAtAMinuteThatOneShardHasClosedUnderAnOlderSeed() {
        Salting salting = Salting.NONE.after(new Salting.Draw(FIRST_MINUTE, 77), Salting.NONE.custody(), 0);
        cluster.state = cluster.state.with(cluster.state.progress().with(salting));
        cluster.report((_, shard) -> List.of(new Claim(shard, 0, shard == 1 ? 76 : 77)));
        assertThat(publish()).isFalse();

        cluster.report((_, shard) -> List.of(new Claim(shard, 0, 77)));
        assertThat(publish()).isTrue();
        assertThat(cluster.state.progress().salting()).isEqualTo(salting);
    }

    @Test
    void copiesOfWhichOnlyOneHasTheNewSaltYetDoNotDisagree() {
        var draw = new Salting.Draw(FIRST_MINUTE, 0x9e3779b97f4a7c15L);
        cluster.state =
                cluster.state.with(cluster.state.progress().with(Salting.NONE.after(draw, Salting.NONE.custody(), 0)));
        var diagnosis = new Diagnosis(cluster.state, cluster.nodeReports);
        for (long rowsMore : List.of(0L, 1L)) {
            cluster.report((node, _) -> switch (node) {
                case "n1" -> List.of(new Claim(1, 0, draw.seed() + rowsMore));
                case "n2" -> List.of(new Claim(2, 0, 0));
                default -> List.of();
            });
            assertThat(diagnosis.withheld(OptionalLong.of(0)).reason())
                    .contains(rowsMore == 0 ? "a new salt" : "disagree");
        }
    }

    @Test
    void aMinuteThatOnlyWaitsForItsSaltIsNotBlamedOnItsRows() {
        cluster.report((_, shard) -> List.of(new Claim(shard, 0, 0)));
        assertThat(withheld().reason()).contains("confirmed the salt");
        assertThat(withheld().remedy()).doesNotContain("abandon");

        var draw = new Salting.Draw(FIRST_MINUTE, 0x9e3779b97f4a7c15L);
        cluster.state =
                cluster.state.with(cluster.state.progress().with(Salting.NONE.after(draw, Salting.NONE.custody(), 0)));
        var diagnosis = new Diagnosis(cluster.state, cluster.nodeReports);
        cluster.report((_, shard) -> List.of(new Claim(shard, 0, shard < 5 ? 0 : draw.seed())));
        assertThat(publish()).isFalse();
        assertThat(diagnosis.withheld(OptionalLong.of(0)).reason()).contains("a new salt");
        assertThat(diagnosis.withheld(OptionalLong.of(0)).remedy()).doesNotContain("abandon");

        cluster.report((_, shard) -> List.of(new Claim(shard, 0, shard < 5 ? 1 : draw.seed())));
        assertThat(diagnosis.withheld(OptionalLong.of(0)).reason()).contains("do not add up");
    }

    @Test
    void withholdsUntilShardsThatCoverAllListenersHaveReportedTheirSums() {
        Seal alone = new Seal(0, List.of());
        cluster.seals = shard -> shard.id() == 2 ? List.of() : List.of(alone);
        cluster.report((_, shard) -> claims(1, shard, 0));
        assertThat(publish()).isFalse();
        assertThat(withheld().reason()).contains("have not reported");

        cluster.seals = shard -> List.of(alone, shard.id() == 2 ? new Seal(0, List.of(99)) : alone);
        cluster.report((_, shard) -> claims(2, shard, 0));
        assertThat(publish()).isTrue();
        assertThat(cluster.state.progress().published().minute())
                .as("the minute before that of a child that nobody has heard from")
                .isEqualTo(FIRST_MINUTE);
    }

    @Test
    void aPublicationStopsAtMidnightAndClosesTheDay() {
        publishMinutes(100);
        assertThat(cluster.state.progress().nextMinute()).isEqualTo(FIRST_MINUTE + 60);
        Day day = cluster.state.schedule().day(Minutes.day(FIRST_MINUTE)).orElseThrow();
        assertThat(day.closing()).isEqualTo(cluster.state.progress().published());
        publishMinutes(5);
        assertThat(cluster.state.view().standing(FIRST_MINUTE)).isEqualTo(new View.Published(day, day.closing()));
    }

    @Test
    void newSettingsWaitForTheFirstUnfrozenDayAndRetentionDropsSecrets() {
        Settings changed = new Settings(
                Settings.DEFAULT.privacy().withEpsilon(1), Lateness.of(Duration.ofHours(2)), Duration.ZERO, 1);
        cluster.order(new AdminRequest.ApplyConfig(changed));
        cluster.freeze(PaperCluster.START.plus(Duration.ofDays(1)).toEpochMilli());
        assertThat(cluster.state.schedule().days())
                .map(day -> day.plan().calibration().parameters().epsilon())
                .containsExactly(2.0, 2.0, 1.0);
        while (cluster.state.progress().nextMinute() < FIRST_MINUTE + 60 + 1440) {
            publishMinutes(120);
        }
        cluster.commit(Retention.erase(cluster.state, cluster.nodeReports).orElseThrow());
        assertThat(cluster.state.schedule().days()).hasSize(2);
        assertThat(cluster.state.view().standing(FIRST_MINUTE)).isEqualTo(Unreadable.PAST_RETENTION);
        int first = Minutes.day(FIRST_MINUTE);
        assertThat(cluster.state.schedule().spent().entries())
                .containsExactly(
                        new Schedule.Spending(first, first + 1, Settings.DEFAULT.privacy()),
                        new Schedule.Spending(first + 2, first + 2, changed.privacy()));
    }

    @Test
    void aRollbackHaltsUntilTheDayIsAbandoned() {
        publishMinutes(2);
        assertThat(Calendar.noticeRollback(cluster.state, FIRST_MINUTE + 1, cluster.state.version()))
                .isEmpty();
        cluster.commit(
                Calendar.noticeRollback(cluster.state, FIRST_MINUTE + 10, 0).orElseThrow());
        cluster.report((_, shard) -> claims(20, shard, 0));
        assertThat(publish()).isFalse();
        assertThat(withheld().reason()).contains("rolled back");
        assertThat(cluster.state.view().standing(FIRST_MINUTE + 5)).isEqualTo(Unreadable.UNKNOWN);

        List<LedgerShard> oldLedgers = cluster.state.topology().ledgers();
        cluster.order(new AdminRequest.AbandonDay(FIRST_DAY), PaperCluster.START.toEpochMilli(), true);
        assertThat(cluster.state.topology().ledgers())
                .map(LedgerShard::id)
                .doesNotContainAnyElementsOf(
                        oldLedgers.stream().map(LedgerShard::id).toList());
        assertThat(cluster.state.progress().latestKnown()).isFalse();
        assertThat(publish()).as("reports from before the new origin").isFalse();
        publishMinutes(1);
        assertThat(cluster.state.progress().published().minute()).isEqualTo(FIRST_MINUTE + 60);
        assertThat(cluster.state.progress().latestKnown()).isTrue();
        assertThat(cluster.state.view().standing(FIRST_MINUTE + 1)).isInstanceOf(View.Published.class);
        assertThat(cluster.state.view().standing(FIRST_MINUTE + 2)).isEqualTo(Unreadable.ABANDONED);
    }

    @Test
    void aRolledBackClusterDoesNotPlanTomorrow() {
        int unplanned = Calendar.firstUnfrozenDay(cluster.state);
        cluster.commit(
                Calendar.noticeRollback(cluster.state, FIRST_MINUTE + 10, 0).orElseThrow());
        cluster.freeze(Minutes.startMillis(Minutes.firstOf(unplanned) - 5));
        assertThat(cluster.state.schedule().day(unplanned)).isEmpty();
    }

    @Test
    void emptiedDisksDoNotSpendTheDaysBudgetAgain() {
        cluster.commit(
                Calendar.noticeRollback(cluster.state, FIRST_MINUTE - 30, 0).orElseThrow());
        assertThat(cluster.state.progress().halted()).isTrue();
    }

    @Test
    void aNodeWithANewerViewHaltsTheClusterAndAcceptsTheNews() {
        long ahead = cluster.state.version() + 5;
        cluster.commit(Calendar.noticeRollback(cluster.state, 0, ahead).orElseThrow());
        assertThat(cluster.state.progress().halted()).isTrue();
        assertThat(cluster.state.version()).isGreaterThan(ahead);
    }

    @Test
    void twoHistoriesThatAbandonOneDayShareNoLedger() {
        ControllerState first =
                Calendar.noticeRollback(cluster.state, FIRST_MINUTE + 10, 0).orElseThrow();
        ControllerState second = Calendar.noticeRollback(cluster.state, FIRST_MINUTE + 10, first.version())
                .orElseThrow();

        assertThat(ledgersAfterAbandoning(second)).doesNotContainAnyElementsOf(ledgersAfterAbandoning(first));
    }

    private static List<Integer> ledgersAfterAbandoning(ControllerState state) {
        return Calendar.abandon(
                        state,
                        Minutes.day(FIRST_MINUTE),
                        state.topology().roster().nodes())
                .topology()
                .ledgers()
                .stream()
                .map(LedgerShard::id)
                .toList();
    }

    @Test
    void aLeaderThatHasNoReportsAsksForTheOrderAgain() {
        cluster.plan();
        cluster.nodeReports.advance(Long.MAX_VALUE / 4, cluster.state.topology().roster());

        assertThatThrownBy(() ->
                        cluster.order(new AdminRequest.AbandonDay(FIRST_DAY), PaperCluster.START.toEpochMilli(), true))
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.status()).isEqualTo(503))
                .hasMessageContaining("has not heard");
    }

    @Test
    void onlyTodayAndOnlyAWithheldDayCanBeAbandoned() {
        cluster.plan();
        long now = PaperCluster.START.toEpochMilli();
        assertThatThrownBy(() -> cluster.order(new AdminRequest.AbandonDay(FIRST_DAY), now, false))
                .hasMessageContaining("nothing to abandon");
        assertThatThrownBy(() -> cluster.order(new AdminRequest.AbandonDay(FIRST_DAY.plusDays(1)), now, true))
                .hasMessageContaining("Only today, 2026-03-05");
    }

    @Test
    void aDayIsNotAbandonedWhileItsLastReleaseIsOnlyInTheLedgers() {
        publishMinutes(2);
        cluster.unsavedMinutes = 1;
        cluster.report((_, _) -> List.of());
        assertThatThrownBy(() ->
                        cluster.order(new AdminRequest.AbandonDay(FIRST_DAY), PaperCluster.START.toEpochMilli(), true))
                .hasMessageContaining("still saving");
    }

    @Test
    void aNewLeaderTakesSilenceForAnUnsavedReleaseUntilTheNodesHaveHadTimeToReport() {
        publishMinutes(2);
        NodeReports unheard = new NodeReports();
        unheard.advance(0, cluster.state.topology().roster());
        assertThat(Agreement.isSaving(cluster.state, unheard)).isTrue();
        unheard.advance(Silence.GONE_AFTER.toMillis(), cluster.state.topology().roster());
        assertThat(Agreement.isSaving(cluster.state, unheard)).isFalse();
    }

    @Test
    void aRestoreReopensNoDayAndReplacesNoRelease() {
        publishMinutes(2);
        ControllerState midDay = cluster.state;
        publishMinutes(58);
        ClosedDay backup = new ClosedDay(cluster.state.schedule().days().getFirst());
        assertThat(backup.restoreInto(cluster.state)).isSameAs(cluster.state);
        assertThatThrownBy(() -> backup.restoreInto(midDay)).hasMessageContaining("once that day is over");

        int day = backup.day().number();
        List<NodeAddress> nodes = midDay.topology().roster().nodes();
        Day shorter = Calendar.abandon(midDay, day, nodes).schedule().days().getFirst();
        Day republished = shorter.closedWith(new Publication(backup.closing().minute(), List.of(-1L)));
        for (Day rival : List.of(shorter, republished)) {
            assertThatThrownBy(() -> new ClosedDay(rival).restoreInto(cluster.state))
                    .hasMessageContaining("other releases");
        }
        ControllerState rolledBack = Calendar.abandon(
                Calendar.noticeRollback(midDay, FIRST_MINUTE + 59, 0).orElseThrow(), day, nodes);
        Day other = new Day(
                new DayPlan(day, backup.day().plan().calibration(), new DaySecret("0".repeat(64))),
                Lateness.of(Duration.ZERO),
                Duration.ZERO,
                true,
                backup.day().closing());
        assertThatThrownBy(() -> new ClosedDay(other, FIRST_MINUTE).restoreInto(rolledBack))
                .hasMessageContaining("other releases");

        cluster.state = rolledBack;
        cluster.commit(backup.restoreInto(rolledBack));
        assertThat(cluster.state.view().standing(FIRST_MINUTE + 59)).isInstanceOf(View.Published.class);
        assertThat(cluster.state.progress()).isEqualTo(rolledBack.progress());
    }

    @Test
    void aGrownClusterHasMoreCounterShardsFromTheNextFrozenDayOn() {
        grow(1000);
        assertThat(cluster.state.schedule().days())
                .extracting(Day::counterShards)
                .containsExactly(48, 48, 995);
        assertThat(cluster.state.topology().counters().subList(48, 995).stream()
                        .flatMap(placement -> placement.members().stream())
                        .distinct())
                .hasSizeGreaterThanOrEqualTo(995);
        cluster.report((_, shard) -> claims(shard < 48 && shard != 9 ? 1 : 0, shard, 0));
        assertThat(withheld().shards()).containsExactly("counter 9");
    }

    @Test
    void reportsOfShardsThatARollbackHasForgottenAreIgnored() {
        Topology before = cluster.state.topology();
        grow(15);
        cluster.lacking.add(59);
        cluster.report((_, _) -> List.of());
        String holder = cluster.state.topology().counters().get(59).members().getFirst();
        assertThat(cluster.nodeReports.caughtUp(before, 59, holder)).isFalse();
    }

    @Test
    void aRestoredDayBringsBackItsCounterShards() {
        ControllerState created = cluster.state;
        grow(15);
        for (int minutes = 0; minutes < 60 + 2 * Minutes.PER_DAY; minutes += 60) {
            publishMinutes(60);
        }
        List<Day> days = cluster.state.schedule().days();
        assertThat(days).extracting(day -> day.closing().digests().size()).containsExactly(48, 48, 60);

        Day last = days.getLast();
        cluster.state = Calendar.abandon(
                created, last.number(), created.topology().roster().nodes());
        cluster.commit(new ClosedDay(last).restoreInto(cluster.state));
        assertThat(cluster.state.topology().counters()).hasSize(60);
    }

    @Test
    void aDeposedLeadersDecisionIsVoid() {
        ControllerState stale = cluster.state;
        publishMinutes(1);
        Change late = Change.between(
                stale, Calendar.noticeRollback(stale, FIRST_MINUTE, 0).orElseThrow(), null);
        assertThat(late.applyTo(cluster.state)).isEmpty();
    }

    /** Adds nodes, and freezes the third day. */
    private void grow(int nodes) {
        IntStream.range(3, nodes).forEach(node -> cluster.order(new AdminRequest.AddNode(PaperCluster.node(node, 0))));
        cluster.freeze(PaperCluster.START.plus(Duration.ofDays(1)).toEpochMilli());
    }

    private Status.Withheld withheld() {
        return new Diagnosis(cluster.state, cluster.nodeReports).withheld();
    }

    private void publishMinutes(int minutes) {
        cluster.report((_, shard) -> claims(minutes, shard, 0));
        assertThat(publish()).isTrue();
    }

    private boolean publish() {
        return cluster.publish();
    }

    private static List<Claim> claims(int minutes, long content, long history) {
        return IntStream.range(0, minutes)
                .mapToObj(minute -> new Claim(content * 1000 + minute, history, 0))
                .toList();
    }
}
