package hushcount.server.control.orders;

import static hushcount.server.control.PaperCluster.FIRST_MINUTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.control.Founding;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Agreement;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.identity.Genesis;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Releases;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Timeline;
import hushcount.server.settings.Settings;
import hushcount.server.view.LostDays;
import hushcount.server.view.Origin;
import hushcount.server.view.Roster;
import hushcount.server.view.Schedule;
import hushcount.server.view.View;
import hushcount.server.view.View.Unreadable;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** The cluster begins on day 0 at 23:00. */
class ClosedDayTest {
    private static final int DAY = Minutes.day(FIRST_MINUTE);
    private static final int LAST_OF_DAY = Minutes.lastOf(DAY);

    private final PaperCluster cluster = new PaperCluster(3, 0);
    private int now = FIRST_MINUTE;

    @Test
    void theMinutesBeforeASuccessorBeganStayUnpublishedThroughEveryRestore() {
        ClosedDay first = backUp(DAY);
        int start = Minutes.firstOf(DAY + 1) + 600;
        recreateAt(start, Settings.DEFAULT);
        publishThrough(start);
        restore(first);
        assertBeginsAt(FIRST_MINUTE);
        assertBeginsAt(start);

        ClosedDay second = backUp(DAY + 1);
        recreateAt(Minutes.firstOf(DAY + 2), Settings.DEFAULT);
        restore(first);
        restore(second);
        assertBeginsAt(start);
    }

    @Test
    void aPlanOfStoredFormatTwoHasItsFirstMinuteBesideTheDay() {
        ObjectNode file = Json.MAPPER.valueToTree(backUp(DAY));
        ((ObjectNode) file.required("day")).remove("firstMinute");
        recreateAt(Minutes.firstOf(DAY + 2), Settings.DEFAULT);
        restore(Json.MAPPER.treeToValue(file, ClosedDay.class));
        assertBeginsAt(FIRST_MINUTE);
    }

    @Test
    void noNodeWaitsForTheKnownKeysOfADayThatWasAbandonedAndRestored() {
        ObjectNode file = Json.MAPPER.valueToTree(backUp(DAY));
        ((ObjectNode) file.required("day").required("plan")).put("knownKeys", "1".repeat(64));
        recreateAt(LAST_OF_DAY, Settings.DEFAULT);
        cluster.commit(Calendar.abandon(
                cluster.state, DAY, cluster.state.topology().roster().nodes()));

        restore(Json.MAPPER.treeToValue(file, ClosedDay.class));

        assertThat(cluster.state.schedule().day(DAY).orElseThrow().plan().knownKeys())
                .isNotNull();
        assertThat(cluster.state.view().sharedFiles()).isEmpty();
    }

    @Test
    void aBackupGivesUpNoShardThatMayHaveTurnedUpSince() {
        ObjectNode file = Json.MAPPER.valueToTree(backUp(DAY));
        ((ObjectNode) file.required("day")).putArray("givenUpShards").add(5);
        recreateAt(Minutes.firstOf(DAY + 2), Settings.DEFAULT);
        restore(Json.MAPPER.treeToValue(file, ClosedDay.class));
        assertThat(cluster.state.schedule().day(DAY).orElseThrow().givenUpShards())
                .isEmpty();
    }

    @Test
    void aDayThatOlderSettingsLetExpireComesBackUnderTheRestoredOnes() {
        ClosedDay backup = backUp(DAY);
        recreateAt(Minutes.lastOf(DAY + 3), retaining(2));
        publishThrough(now);
        assertThat(cluster.state.schedule().firstRetainedDay()).isGreaterThan(DAY);
        cluster.order(new AdminRequest.ApplyConfig(retaining(4)));
        restore(backup);
        assertThat(standing(LAST_OF_DAY)).isInstanceOf(View.Published.class);
    }

    @Test
    void anErasedDayStaysPastTheRetentionUntilItsShardsAreIn() {
        ClosedDay backup = backUp(DAY);
        publishThrough(Minutes.lastOf(DAY + 1));
        cluster.commit(cluster.state.with(
                cluster.state.schedule().retainingFrom(DAY + 1).withoutDaysBefore(DAY + 1)));
        Administration controller = new Administration(
                cluster.state, cluster.nodeReports, Minutes.startMillis(now), false, (_, _) -> Optional.empty());

        cluster.commit(controller
                .restore(new Protocol.Restoration("root", backup, false))
                .next());
        assertThat(standing(LAST_OF_DAY))
                .as("an erased day whose shards are not in yet")
                .isEqualTo(Unreadable.PAST_RETENTION);
        assertThat(cluster.state.schedule().firstRetainedDay())
                .as("for the counters")
                .isEqualTo(DAY);

        cluster.commit(new Administration(
                        cluster.state, cluster.nodeReports, Minutes.startMillis(now), false, (_, _) -> Optional.empty())
                .restore(new Protocol.Restoration("root", backup, true))
                .next());
        assertThat(standing(LAST_OF_DAY)).isInstanceOf(View.Published.class);
    }

    @Test
    void theMinutesBeforeARestoredDaysFirstAreNotInDoubt() {
        ClosedDay first = backUp(DAY);
        recreateAt(Minutes.firstOf(DAY + 2), Settings.DEFAULT);
        restore(first);
        // As the import of the day before leaves it.
        Schedule schedule = cluster.state.schedule();
        cluster.commit(cluster.state.with(
                schedule.withDays(Minutes.firstOf(DAY - 1), schedule.days()).with(LostDays.between(DAY - 1, DAY + 2))));

        assertThat(standing(FIRST_MINUTE - 1)).isEqualTo(Unreadable.ABANDONED);
        assertThat(standing(Minutes.firstOf(DAY + 1))).isEqualTo(Unreadable.UNKNOWN);
    }

    @Test
    void restoringAnErasedDayPutsTheErasedOnesAfterItInDoubt() {
        ClosedDay first = backUp(DAY);
        ClosedDay second = backUp(DAY + 1);
        publishThrough(Minutes.lastOf(DAY + 2));
        publishThrough(Minutes.lastOf(DAY + 3));
        cluster.commit(cluster.state.with(
                cluster.state.schedule().retainingFrom(DAY + 3).withoutDaysBefore(DAY + 3)));
        assertThat(standing(LAST_OF_DAY + 1)).isEqualTo(Unreadable.PAST_RETENTION);

        restore(first);
        assertThat(standing(LAST_OF_DAY + 1)).isEqualTo(Unreadable.UNKNOWN);
        restore(second);
        assertThat(standing(LAST_OF_DAY + 1)).isInstanceOf(View.Published.class);
        assertThat(standing(Minutes.lastOf(DAY + 2))).isEqualTo(Unreadable.UNKNOWN);
        assertThat(problems()).anyMatch(problem -> problem.contains("give-up-days"));
        cluster.order(new AdminRequest.GiveUpDays());
        assertThat(standing(Minutes.lastOf(DAY + 2))).isEqualTo(Unreadable.ABANDONED);
    }

    @Test
    void aDayThatHasPassedTheRetentionStaysOutOfASuccessor() {
        ClosedDay backup = backUp(DAY);
        recreateAt(Minutes.firstOf(DAY + 3), retaining(2));
        assertThatThrownBy(() -> restore(backup))
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.status()).isEqualTo(410));
    }

    @Test
    void anAbandonmentDoesNotAgeTheBackup() {
        ClosedDay backup = backUp(DAY);
        recreateAt(Minutes.firstOf(DAY + 2), retaining(2));
        abandon();
        restore(backup);
        assertThat(standing(LAST_OF_DAY)).isInstanceOf(View.Published.class);
    }

    @Test
    void theSurvivorOfALostControllerTakesTheEndOfTheDayThatItMissed() {
        publishThrough(LAST_OF_DAY - 10);
        ControllerState survivor = cluster.state;
        ClosedDay backup = backUp(DAY);

        cluster.state = survivor;
        Roster roster = survivor.topology().roster();
        cluster.commit(Calendar.rescue(survivor, roster.withVersion(roster.version() + 1)));
        abandon();
        restore(backup);
        assertThat(standing(LAST_OF_DAY)).isInstanceOf(View.Published.class);
    }

    @Test
    void aDayThatWasRestoredInPartTakesItsEndFromAnotherBackup() {
        publishThrough(LAST_OF_DAY - 10);
        View.Published stored = cluster.state.view().newestOf(DAY).orElseThrow();
        ClosedDay whole = backUp(DAY);
        recreateAt(Minutes.firstOf(DAY + 1) + 60, Settings.DEFAULT);
        restore(new ClosedDay(stored.day().closedWith(stored.proof())));
        restore(whole);
        assertThat(standing(LAST_OF_DAY)).isInstanceOf(View.Published.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void yesterdaysEventsAreLateForAClusterThatBeginsAfterARestore(boolean restored) {
        publishThrough(LAST_OF_DAY - 3);
        ControllerBackup controller = backUpController();
        now = LAST_OF_DAY + 10;
        cluster.state = Founding.inDoubt(Calendar.create(genesis(Settings.DEFAULT), Minutes.startMillis(now)));
        Origin before = cluster.state.topology().origin();
        if (restored) {
            restore(controller);
        } else {
            cluster.order(new AdminRequest.Claim(""));
        }
        cluster.order(new AdminRequest.Begin());
        Origin origin = cluster.state.topology().origin();
        assertThat(origin.firstMinute()).isEqualTo(now);
        assertThat(origin.notBeforeMillis()).isEqualTo(restored ? Minutes.startMillis(LAST_OF_DAY + 1) : 0);
        assertThat(Collections.disjoint(origin.shards(), before.shards()))
                .as("new ledgers")
                .isEqualTo(restored);
    }

    @Test
    void aDayGetsItsLaterEndOnlyOnceEveryShardHasIt() {
        publishThrough(LAST_OF_DAY - 10);
        ControllerState survivor = cluster.state;
        ClosedDay backup = backUp(DAY);
        goOnFrom(survivor);
        Administration controller = new Administration(
                cluster.state, cluster.nodeReports, Minutes.startMillis(now), false, (_, _) -> Optional.empty());
        assertThatThrownBy(() -> controller.restore(new Protocol.Restoration("root", backup, false)))
                .hasMessageContaining("keeps its shorter");
        cluster.commit(controller
                .restore(new Protocol.Restoration("root", backup, true))
                .next());
        assertThat(standing(LAST_OF_DAY)).isInstanceOf(View.Published.class);
    }

    @Test
    void lostMinutesThatABackupMayHoldAreGivenUpOnlyAtTheOperatorsWord() {
        publishThrough(LAST_OF_DAY - 10);
        ControllerState old = cluster.state;
        ClosedDay backup = backUp(DAY);
        publishThrough(Minutes.firstOf(DAY + 2) + 5);

        cluster.state = Calendar.noticeRollback(old, now - 1, 0).orElseThrow();
        abandon();
        assertThat(standing(LAST_OF_DAY)).isEqualTo(Unreadable.UNKNOWN);
        assertThat(standing(now - 1)).as("of the day that was open").isEqualTo(Unreadable.ABANDONED);
        restore(backup);
        assertThat(standing(LAST_OF_DAY)).isInstanceOf(View.Published.class);
        assertThat(standing(LAST_OF_DAY + 1)).isEqualTo(Unreadable.UNKNOWN);
        publishThrough(Minutes.firstOf(DAY + 3));
        assertThat(standing(LAST_OF_DAY + 1)).isEqualTo(Unreadable.UNKNOWN);
        cluster.order(new AdminRequest.GiveUpDays());
        assertThat(standing(LAST_OF_DAY + 1)).isEqualTo(Unreadable.ABANDONED);
    }

    @Test
    void aLateRestoreContradictsNoAnswer() {
        publishThrough(LAST_OF_DAY - 10);
        ControllerState old = cluster.state;
        ClosedDay backup = backUp(DAY);
        cluster.state = Calendar.noticeRollback(old, now, 0).orElseThrow();
        assertThatThrownBy(() -> cluster.order(new AdminRequest.GiveUpDays())).hasMessageContaining("halted");
        abandon();
        publishThrough(Minutes.firstOf(DAY + 2));
        assertThat(standing(LAST_OF_DAY)).isEqualTo(Unreadable.UNKNOWN);
        assertThat(newestInDoubt()).contains(DAY);
        restore(backup);
        assertThat(standing(LAST_OF_DAY)).isInstanceOf(View.Published.class);
        assertThat(newestInDoubt()).isEmpty();
    }

    @Test
    void aSecondRollbackKeepsTheFirstOnesDaysInDoubt() {
        publishThrough(LAST_OF_DAY - 10);
        for (int day : new int[] {DAY + 1, DAY + 3}) {
            now = Minutes.firstOf(day);
            cluster.state = Calendar.noticeRollback(cluster.state, now, 0).orElseThrow();
            abandon();
            publishThrough(Minutes.firstOf(day + 1));
        }
        assertThat(standing(LAST_OF_DAY)).isEqualTo(Unreadable.UNKNOWN);
        assertThat(standing(Minutes.lastOf(DAY + 2))).isEqualTo(Unreadable.UNKNOWN);
    }

    @Test
    void emptiedDisksMayHaveLostAnyEarlierDay() {
        ClosedDay first = backUp(DAY);
        ClosedDay second = backUp(DAY + 1);
        recreateAt(Minutes.firstOf(DAY + 2) + 5, Settings.DEFAULT);
        cluster.state = Calendar.noticeRollback(cluster.state, now - 1, 0).orElseThrow();
        abandon();
        publishThrough(Minutes.firstOf(DAY + 3));
        assertThat(standing(LAST_OF_DAY)).isEqualTo(Unreadable.UNKNOWN);
        restore(first);
        assertThat(newestInDoubt()).contains(DAY + 1);
        restore(second);
        assertThat(newestInDoubt()).isEmpty();
    }

    @Test
    void noDayThatMayYetBeRestoredIsSaidToLieBeforeTheCluster() {
        ClosedDay first = backUp(DAY);
        ClosedDay second = backUp(DAY + 1);
        recreateAt(Minutes.firstOf(DAY + 2), Settings.DEFAULT);
        restore(second);
        assertThat(standing(LAST_OF_DAY))
                .as("a day before the oldest that was restored")
                .isEqualTo(Unreadable.UNKNOWN);
        restore(first);
        assertThat(standing(FIRST_MINUTE - 1)).isEqualTo(Unreadable.NEVER);
        assertThat(newestInDoubt()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theControllersFileTellsWhenTheLostClusterBegan(boolean disksWereEmptied) {
        ClosedDay first = backUp(DAY);
        ClosedDay second = backUp(DAY + 1);
        ControllerBackup controller = backUpController();
        recreateAt(Minutes.firstOf(DAY + 2) + 5, Settings.DEFAULT);
        if (disksWereEmptied) {
            cluster.state = Calendar.noticeRollback(cluster.state, now - 1, 0).orElseThrow();
            abandon();
        }
        restore(controller);
        assertThat(standing(LAST_OF_DAY)).isEqualTo(Unreadable.UNKNOWN);
        restore(second);
        assertThat(standing(LAST_OF_DAY)).isEqualTo(Unreadable.UNKNOWN);
        assertThat(standing(Minutes.lastOf(DAY - 1)))
                .isEqualTo(disksWereEmptied ? Unreadable.NEVER : Unreadable.IMPORTABLE);
        assertThat(newestInDoubt()).contains(DAY);
        restore(first);
        assertThat(newestInDoubt()).isEmpty();
    }

    @Test
    void aRepeatedRestoreDoubtsNoDayThatWasGivenUp() {
        publishThrough(LAST_OF_DAY);
        ControllerBackup controller = backUpController();
        recreateAt(Minutes.firstOf(DAY + 2), Settings.DEFAULT);
        restore(controller);
        cluster.order(new AdminRequest.GiveUpDays());
        restore(controller);
        assertThat(standing(LAST_OF_DAY)).isEqualTo(Unreadable.ABANDONED);
    }

    @Test
    void daysPastTheRestoredRetentionAreNotInDoubt() {
        publishThrough(LAST_OF_DAY);
        ControllerBackup controller = backUpController();
        recreateAt(Minutes.firstOf(DAY + 3), retaining(2));
        restore(controller);
        assertThat(standing(LAST_OF_DAY)).isEqualTo(Unreadable.PAST_RETENTION);
        assertThat(standing(LAST_OF_DAY + 1)).isEqualTo(Unreadable.UNKNOWN);
    }

    @Test
    void noPeriodOrSeriesPassesOverADayInDoubt() {
        ClosedDay first = backUp(DAY);
        ClosedDay second = backUp(DAY + 1);
        recreateAt(Minutes.firstOf(DAY + 2), Settings.DEFAULT);
        int latest = now;
        publishThrough(latest);
        restore(first);
        List<ThrowingCallable> reads = List.of(
                () -> Period.ofLength(7 * Minutes.PER_DAY, Releases.in(cluster.state.view(), latest)),
                () -> Timeline.stepping(cluster.state.view(), FIRST_MINUTE, latest, 60, Room.UNLIMITED));
        for (ThrowingCallable read : reads) {
            assertThatThrownBy(read)
                    .isInstanceOfSatisfying(
                            Refusal.class,
                            refusal -> assertThat(refusal.status()).isEqualTo(503));
        }
        restore(second);
        reads.forEach(read -> assertThatCode(read).doesNotThrowAnyException());
    }

    @Test
    void aDayPastTheRetentionIsCalledSoBesideARestoredOne() {
        publishThrough(LAST_OF_DAY);
        ClosedDay second = backUp(DAY + 1);
        ControllerBackup controller = backUpController();
        recreateAt(Minutes.firstOf(DAY + 3), retaining(2));
        restore(controller);
        restore(second);
        assertThat(standing(LAST_OF_DAY)).isEqualTo(Unreadable.PAST_RETENTION);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredClusterDoesNotKnowTheLatestBeforeItsOwnFirstRelease(boolean onlyTheDay) {
        ClosedDay day = backUp(DAY);
        ControllerBackup controller = backUpController();
        recreateAt(Minutes.firstOf(DAY + 2), Settings.DEFAULT);
        assertLatestGives(404);
        if (onlyTheDay) {
            restore(day);
        } else {
            restore(controller);
        }
        assertLatestGives(503);
        abandon();
        assertLatestGives(503);
        publishThrough(Minutes.firstOf(DAY + 3));
        assertThat(Releases.latestIn(cluster.state.view()).minute()).isEqualTo(Minutes.firstOf(DAY + 3));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void afterATotalLossADeadNodesDrainEndsOnceNoDayIsInDoubt(int recreatedOn) {
        ClosedDay day = backUp(DAY);
        ControllerBackup controller = backUpController();
        recreateAt(Minutes.firstOf(DAY + recreatedOn), Settings.DEFAULT);
        restore(controller);
        restore(day);
        abandon();
        assertThat(drainOfADeadNodeEnds()).isEqualTo(recreatedOn == 1);
        assertThat(problems()).noneMatch(problem -> problem.contains("admin give-up`"));
        cluster.order(new AdminRequest.GiveUpDays());
        assertThat(drainHasEnded()).isTrue();
    }

    @Test
    void afterALostControllerItEndsOnceTheEndThatTheSurvivorMissedIsRestored() {
        publishThrough(LAST_OF_DAY - 10);
        ControllerState survivor = cluster.state;
        ClosedDay day = backUp(DAY);
        goOnFrom(survivor);
        assertThat(drainOfADeadNodeEnds()).isFalse();
        restore(day);
        assertThat(drainHasEnded()).isTrue();
    }

    @Test
    void itWaitsForADayOfWhichOnlyTheBudgetIsRestored() {
        ControllerState survivor = cluster.state;
        ClosedDay first = backUp(DAY);
        ClosedDay second = backUp(DAY + 1);
        ControllerBackup controller = backUpController();
        goOnFrom(survivor);
        restore(controller);
        restore(first);
        assertThat(drainOfADeadNodeEnds()).isFalse();
        restore(second);
        assertThat(drainHasEnded()).isTrue();
    }

    @Test
    void itWaitsForAWholeDayThatARollbackTookEvenIfReadersNoLongerDo() {
        ControllerState survivor = cluster.state;
        publishThrough(LAST_OF_DAY);
        publishThrough(Minutes.lastOf(DAY + 1));
        goOnFrom(survivor);
        cluster.order(new AdminRequest.GiveUpDays());
        assertThat(drainOfADeadNodeEnds()).isFalse();
        assertThat(problems()).anyMatch(problem -> problem.endsWith("admin give-up`"));
    }

    private List<String> problems() {
        return new Diagnosis(cluster.state, cluster.nodeReports).problems();
    }

    private void goOnFrom(ControllerState survivor) {
        cluster.state = survivor;
        Roster roster = survivor.topology().roster();
        cluster.commit(Calendar.rescue(survivor, roster.withVersion(roster.version() + 1)));
        abandon();
    }

    private boolean drainOfADeadNodeEnds() {
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(3, 0)));
        cluster.down.add("n3");
        cluster.waitUntilGone();
        cluster.order(new AdminRequest.Drain("n3"));
        return drainHasEnded();
    }

    private boolean drainHasEnded() {
        cluster.settle();
        return cluster.state.topology().roster().node("n3").isEmpty();
    }

    private void assertLatestGives(int status) {
        assertThatThrownBy(() -> Releases.latestIn(cluster.state.view()))
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.status()).isEqualTo(status));
    }

    private ControllerBackup backUpController() {
        return ControllerBackup.of(cluster.state, genesis(Settings.DEFAULT), Minutes.startMillis(now));
    }

    private void restore(ControllerBackup backup) {
        cluster.commit(backup.restoreInto(cluster.state, Minutes.startMillis(now), null));
        assertThat(backup.restoreInto(cluster.state, Minutes.startMillis(now), null))
                .isEqualTo(cluster.state);
    }

    private Genesis genesis(Settings settings) {
        var topology = cluster.state.topology();
        return Genesis.create(topology.roster().nodes(), settings, topology.tokens(), Minutes.startMillis(now));
    }

    private Optional<Integer> newestInDoubt() {
        return cluster.state.schedule().lost().newestInDoubt(cluster.state.view());
    }

    private void assertBeginsAt(int minute) {
        assertThat(standing(minute - 1)).isInstanceOf(Unreadable.class);
        assertThat(Releases.in(cluster.state.view(), minute).firstOfDay()).isEqualTo(minute);
    }

    private View.Standing standing(int minute) {
        return cluster.state.view().standing(minute);
    }

    private ClosedDay backUp(int day) {
        publishThrough(Minutes.lastOf(day));
        return Json.read(
                Json.write(new ClosedDay(cluster.state.schedule().day(day).orElseThrow())), ClosedDay.class);
    }

    /** Also shows that a repeat changes nothing. */
    private void restore(ClosedDay backup) {
        cluster.commit(backup.restoreInto(cluster.state));
        assertThat(backup.restoreInto(cluster.state)).isSameAs(cluster.state);
    }

    private void recreateAt(int minute, Settings settings) {
        now = minute;
        long millis = Minutes.startMillis(minute);
        cluster.state = Calendar.create(genesis(settings), millis);
        cluster.freeze(millis);
    }

    private void abandon() {
        cluster.commit(Calendar.abandon(
                cluster.state,
                Minutes.day(now),
                cluster.state.topology().roster().nodes()));
    }

    private void publishThrough(int minute) {
        now = minute + 1;
        cluster.freeze(Minutes.startMillis(now));
        while (cluster.state.progress().nextMinute() <= minute) {
            int minutes = Math.min(60, now - cluster.state.progress().nextMinute());
            cluster.report((_, shard) -> Collections.nCopies(minutes, new Agreement.Claim(shard, 0, 0)));
            assertThat(cluster.publish()).isTrue();
        }
    }

    private static Settings retaining(int days) {
        Settings first = Settings.DEFAULT;
        return new Settings(first.privacy(), first.lateness(), first.earliness(), days);
    }
}
