package hushcount.server.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.privacy.Parameters;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Status;
import hushcount.server.control.Founding;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Agreement;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.ControllerState.AuditEntry;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.read.PrivacyReport;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import hushcount.server.view.Day;
import hushcount.server.view.Incident;
import hushcount.server.view.LaggingViews;
import hushcount.server.view.Progress;
import hushcount.server.view.Roster;
import hushcount.server.view.View;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster begins on day 0 at 23:00, with plans for days 0 and 1 at epsilon 2. */
class ControllerBackupTest {
    private static final long START = PaperCluster.START.toEpochMilli();
    private static final int DAY = Minutes.day(PaperCluster.FIRST_MINUTE);
    private static final Token SUCCESSOR = Token.of("successor", Role.OPERATOR, "new");

    private final PaperCluster cluster = new PaperCluster(3, 0);
    private final List<Token> firstTokens = cluster.state.topology().tokens();
    private long now = START;
    private boolean awaitsStore;

    @Test
    void anIncidentThatTheClusterHasForgottenComesBack() {
        Incident incident = new Incident(100, 200, Map.of());
        cluster.order(new AdminRequest.AddIncident(incident));
        ControllerBackup backup = backUp();

        recreateAtNoonOf(4);
        restore(backup);
        assertThat(cluster.state.schedule().incidents()).containsExactly(incident);
    }

    @Test
    void aRecreatedClusterGetsItsSettingsTokensAndAuditLogBack() {
        cluster.order(new AdminRequest.ApplyConfig(epsilon(3)));
        replaceFirstToken();
        AuditEntry entry = new AuditEntry(PaperCluster.START, "root", "something");
        cluster.commit(cluster.state.withAudit(List.of(entry)).with(cluster.state.policy()));
        ControllerBackup backup = backUp();

        recreateAtNoonOf(4);
        cluster.commit(backup.restoreInto(cluster.state, now, firstTokens.getFirst()));
        assertThat(cluster.state.topology().tokens()).hasSize(2);
        restore(backup);
        assertThat(cluster.state.policy().settings()).isEqualTo(epsilon(3));
        assertThat(cluster.state.topology().tokens()).containsExactly(SUCCESSOR);
        assertThat(cluster.state.audit()).containsExactly(entry);
        assertThat(cluster.state.progress().halted()).isFalse();
        assertThat(epsilonsThrough(4)).containsExactly(2.0, 2.0, 3.0, 3.0, 2.0);
    }

    @Test
    void aRestoreThatEndsAfterMidnightSparesTheNewDayAtTheOperatorsWord() {
        ControllerBackup backup = backUp();
        recreateFromCopiesAtNoonOf(0);
        now = noonOf(1);
        restore(backup);
        assertThat(Calendar.lastDayToAbandon(cluster.state, now))
                .as("unless a day is named")
                .isEqualTo(DAY + 1);
        assertThatThrownBy(() -> abandonNaming(-1)).hasMessageContaining("Only today");

        abandonNaming(0);
        ControllerState abandoned = cluster.state;
        assertThat(abandoned.progress().halted()).isFalse();
        assertThat(abandoned.progress().nextMinute()).isEqualTo(Minutes.firstOf(DAY + 1));
        abandonNaming(0);
        assertThat(cluster.state).isEqualTo(abandoned);
        cluster.freeze(now);
        assertThat(cluster.state.schedule().days()).map(Day::number).containsExactly(DAY + 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup", "copy", "witness", "plan"})
    void noDayIsSparedThatMayHaveBeenBegun(String evidence) {
        runUntilNoonOf(1);
        ControllerBackup ofTheNewDay = backUp();
        recreateFromCopiesAtNoonOf(0);
        switch (evidence) {
            case "backup" -> {
                now = noonOf(1);
                restore(ofTheNewDay);
            }
            case "copy" ->
                cluster.commit(cluster.state.with(cluster.state.progress().with(Progress.Hold.COPIED)));
            case "witness" ->
                cluster.commit(Calendar.noticeRollback(cluster.state, Minutes.of(now), 0)
                        .orElseThrow());
            default -> recreateAtNoonOf(0);
        }
        now = noonOf(1);
        assertThatThrownBy(() -> abandonNaming(0)).hasMessageContaining("Only today");
        abandonNaming(1);
        assertThat(cluster.state.progress().nextMinute()).isEqualTo(Minutes.firstOf(DAY + 2));
    }

    @Test
    void theDaysThatTheLostClusterRanBesideTheNewOneStayInDoubt() {
        runUntilNoonOf(3);
        ControllerBackup backup = backUp();
        recreateFromCopiesAtNoonOf(1);
        now = noonOf(3);
        restore(backup);
        List<Integer> minutes = List.of(Minutes.firstOf(DAY + 1), Minutes.lastOf(DAY + 1), Minutes.firstOf(DAY + 2));
        assertThat(minutes).map(cluster.state.view()::standing).containsOnly(View.Unreadable.UNKNOWN);

        abandonNaming(3);
        assertThat(minutes).map(cluster.state.view()::standing).containsOnly(View.Unreadable.UNKNOWN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoItsFirstMinutesIfTheNewOneWasCreatedOnThatDay(boolean hadAbandonedIt) {
        if (hadAbandonedIt) {
            abandon();
        }
        runUntilNoonOf(1);
        ControllerBackup backup = backUp();
        now = START + Duration.ofMinutes(30).toMillis();
        cluster.state = Founding.inDoubt(Calendar.create(genesis(), now));
        now = noonOf(1);
        restore(backup);
        abandonNaming(1);
        View view = cluster.state.view();
        assertThat(view.standing(PaperCluster.FIRST_MINUTE)).isEqualTo(View.Unreadable.UNKNOWN);
        assertThat(view.standing(hadAbandonedIt ? Minutes.lastOf(DAY - 1) : PaperCluster.FIRST_MINUTE - 1))
                .isEqualTo(View.Unreadable.NEVER);
    }

    @Test
    void soDoTheDaysOfALaterBackupThatIsRestoredSecond() {
        runUntilNoonOf(2);
        ControllerBackup early = backUp();
        runUntilNoonOf(4);
        ControllerBackup late = backUp();
        recreateFromCopiesAtNoonOf(1);
        now = noonOf(4);
        restore(early);
        restore(late);
        abandonNaming(4);
        assertThat(cluster.state.view().standing(Minutes.lastOf(DAY + 3))).isEqualTo(View.Unreadable.UNKNOWN);
    }

    @Test
    void withoutABackupTheLostClusterIsStillNotSaidToHavePublishedNothing() {
        recreateFromCopiesAtNoonOf(2);
        abandon();
        runUntilNoonOf(3);
        assertThat(budget(DAY, DAY + 3))
                .containsEntry("unrecorded_days", List.of("2026-03-05", "2026-03-06", "2026-03-07"));
        assertThat(cluster.state.view().latestKnown()).isFalse();
    }

    @Test
    void aDayThatWasPlannedUnderALargerBudgetIsWithheld() {
        cluster.order(new AdminRequest.ApplyConfig(epsilon(1)));
        ControllerBackup backup = backUp();
        recreateAtNoonOf(4);
        restore(backup);
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).withheld().reason())
                .contains("restored backup");
        assertThat(cluster.state.progress().halted()).isTrue();

        abandon();
        cluster.freeze(now + Duration.ofHours(11).toMillis());
        restore(backup);
        assertThat(cluster.state.progress().halted()).isFalse();
        assertThat(epsilonsThrough(5)).containsExactly(2.0, 2.0, 1.0, 1.0, 2.0, 1.0);
    }

    @Test
    void aDayThatTheLostClusterHadBegunIsWithheldAndCountsTwiceIfItWasPublishedAgain() {
        ControllerBackup backup = backUp();
        recreateAtNoonOf(0);
        cluster.report((_, shard) -> List.of(new Agreement.Claim(shard, 0, 0)));
        assertThat(cluster.publish()).isTrue();
        restore(backup);
        assertThat(cluster.state.progress().halted()).isTrue();
        assertThat(epsilonsThrough(0)).containsExactly(2.0, 2.0);
    }

    @Test
    void theDaysAfterTheLastBackupAreUnrecordedUntilALaterOneIsRestored() {
        ControllerBackup early = backUp();
        cluster.order(new AdminRequest.ApplyConfig(epsilon(8)));
        runUntilNoonOf(3);
        ControllerBackup late = backUp();

        recreateAtNoonOf(5);
        ControllerBackup ofSuccessor = backUp();
        restore(early);
        restore(ofSuccessor);
        assertThat(unrecordedDays()).containsExactly(2, 3, 4, 5);
        restore(late);
        restore(early);
        assertThat(unrecordedDays()).containsExactly(4, 5);
        assertThat(epsilonsThrough(3)).containsExactly(2.0, 2.0, 8.0, 8.0);

        ControllerBackup ofBoth = backUp();
        recreateAtNoonOf(5);
        restore(ofBoth);
        assertThat(unrecordedDays()).as("after a second loss").containsExactly(4, 5);
    }

    @Test
    void theDaysThatARollbackLostAreUnrecorded() {
        cluster.commit(Calendar.noticeRollback(cluster.state, Minutes.firstOf(DAY + 3), 0)
                .orElseThrow());
        runUntilNoonOf(3);
        abandon();
        assertThat(unrecordedDays()).containsExactly(1, 2, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptiedDisksKnowTheirLostDayOnlyFromABackup(boolean abandonsFirst) {
        ControllerBackup backup = backUp();
        recreateAtNoonOf(2);
        cluster.commit(Calendar.noticeRollback(cluster.state, PaperCluster.FIRST_MINUTE, 0)
                .orElseThrow());
        if (abandonsFirst) {
            abandon();
            assertThat(unrecordedDays()).containsExactly(0, 1, 2);
            restore(backup);
        } else {
            restore(backup);
            abandon();
        }
        assertThat(unrecordedDays()).containsExactly(2);
    }

    @Test
    void settingsThatStoredFormatOneChangedOutrankASuccessorsFirstOnes() {
        cluster.commit(cluster.state.with(cluster.state.policy().with(epsilon(1), Instant.EPOCH)));
        ControllerBackup backup = backUp();
        recreateAtNoonOf(4);
        ControllerBackup ofSuccessor = backUp();
        restore(backup);
        restore(ofSuccessor);
        assertThat(cluster.state.policy().settings()).isEqualTo(epsilon(1));
    }

    @Test
    void anOldBackupUndoesNothing() {
        cluster.order(new AdminRequest.ApplyConfig(epsilon(3)));
        ControllerBackup backup = backUp();
        cluster.order(new AdminRequest.ApplyConfig(epsilon(1)));
        replaceFirstToken();
        assertThat(backup.restoreInto(cluster.state, now, null)).isEqualTo(cluster.state);
    }

    @Test
    void aRolledBackClusterLearnsWhatItForgot() {
        Token leaked = Token.of("leaked", Role.ANALYST, "leaked");
        cluster.order(new AdminRequest.CreateToken(leaked));
        cluster.order(new AdminRequest.ApplyConfig(epsilon(4)));
        ControllerState old = cluster.state;
        cluster.order(new AdminRequest.RevokeToken("leaked"));
        cluster.order(new AdminRequest.ApplyConfig(epsilon(3)));
        ControllerBackup backup = backUp();

        cluster.state = old;
        restore(backup);
        assertThat(cluster.state.topology().tokens()).isEqualTo(firstTokens);
        assertThat(cluster.state.policy().settings()).isEqualTo(epsilon(3));
    }

    @Test
    void afterARollbackTheBudgetRunsToThePresentDay() {
        ControllerState copy = cluster.state;
        runUntilNoonOf(3);
        ControllerBackup backup = backUp();

        cluster.state = copy.with(copy.progress().with(Progress.Hold.COPIED));
        assertThat(budget(null, null)).containsEntry("days", 4).containsEntry("complete", false);
        restore(backup);
        assertThat(budget(null, null)).containsEntry("days", 4);
    }

    @Test
    void aRestoreNeverLeavesTheClusterWithoutAnOperator() {
        cluster.order(new AdminRequest.CreateToken(SUCCESSOR));
        ControllerState both = cluster.state;
        cluster.order(new AdminRequest.RevokeToken("root"));
        ControllerBackup backup = backUp();
        cluster.state = both;
        cluster.order(new AdminRequest.RevokeToken("successor"));
        assertThatThrownBy(() -> restore(backup)).hasMessageContaining("Create another first");
    }

    @Test
    void aTokenWhoseNameIsTakenWorksUnderAnotherUntilThatIsRevoked() {
        Token old = Token.of("fleet", Role.INGEST, "old");
        Token fresh = Token.of("fleet", Role.INGEST, "fresh");
        cluster.order(new AdminRequest.CreateToken(old));
        ControllerBackup backup = backUp();
        recreateAtNoonOf(4);
        cluster.order(new AdminRequest.CreateToken(fresh));
        restore(backup);
        assertThat(cluster.state.topology().tokens()).map(Token::sha256).contains(old.sha256(), fresh.sha256());

        cluster.order(
                new AdminRequest.RevokeToken(backup.renamedIn(cluster.state).get("fleet")));
        cluster.order(new AdminRequest.RevokeToken("fleet"));
        restore(backup);
        assertThat(cluster.state.topology().tokens()).isEqualTo(firstTokens);
    }

    @Test
    void theSuccessorOfTheTokenThatRestoresKeepsItsName() {
        Token rotated = Token.of("root", Role.OPERATOR, "rotated");
        replaceFirstToken();
        cluster.order(new AdminRequest.CreateToken(rotated));
        ControllerBackup backup = backUp();
        recreateAtNoonOf(4);
        cluster.commit(backup.restoreInto(cluster.state, now, firstTokens.getFirst()));
        restore(backup);
        assertThat(cluster.state.topology().tokens()).containsExactly(SUCCESSOR, rotated);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatWasLostWithTheClusterIsRefusedUnlessItWasOnlyForgotten(boolean rolledBack) {
        ControllerState first = cluster.state;
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(3, 0)));
        ControllerBackup backup = backUp();
        cluster.state = rolledBack
                ? Calendar.noticeRollback(first, PaperCluster.FIRST_MINUTE, 0).orElseThrow()
                : first;
        restore(backup);
        assertThat(cluster.state.policy().removed()).isEqualTo(rolledBack ? List.of() : List.of("n4"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplacedFirstNodeStaysRevokedThroughEveryLossUntilItHasLeftAgain(boolean hadLeft) {
        ControllerState first = cluster.state;
        replaceFirstNode(3);
        if (hadLeft) {
            cluster.settle();
        }
        for (int loss = 0; loss < 2; loss++) {
            ControllerBackup backup = backUp();
            cluster.state = first;
            restore(backup);
            assertThat(backup.returnedIn(cluster.state)).containsExactly("n1");
        }
        cluster.settle();
        assertThat(diagnosis().nodes()).map(Status.NodeStatus::state).containsExactly("revoked", "up", "up");
        assertThat(diagnosis().problems()).anyMatch(problem -> problem.contains("admin replace n1"));

        replaceFirstNode(4);
        cluster.settle();
        assertThat(cluster.state.policy().removed()).contains("n1");
        assertThat(diagnosis().problems()).isEmpty();
    }

    @Test
    void aRemovedNodeThatTheClusterCanDoWithoutIsDrainedByTheRestore() {
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(3, 0)));
        cluster.settle();
        ControllerState ofFour = cluster.state;
        cluster.order(new AdminRequest.Drain("n1"));
        cluster.settle();
        ControllerBackup backup = backUp();
        cluster.state = ofFour;
        restore(backup);
        cluster.settle();
        assertThat(cluster.state.policy().removed()).containsExactly("n1");
    }

    @Test
    void soIsAReplacedOneAsLongAsThreeNodesStay() {
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(3, 0)));
        cluster.settle();
        ControllerState ofFour = cluster.state;
        replaceFirstNode(4);
        cluster.settle();
        ControllerBackup backup = backUp();
        cluster.state = ofFour;
        restore(backup);
        cluster.settle();
        assertThat(cluster.state.policy().removed()).contains("n1");
    }

    @Test
    void aReplacedFirstNodeIsRefusedFromTheRestoreOn() {
        ControllerState first = cluster.state;
        replaceFirstNode(3);
        cluster.settle();
        ControllerBackup backup = backUp();
        cluster.state = first;
        restore(backup);
        assertThat(backup.revokedCertificatesIn(cluster.state))
                .map(NodeAddress::id)
                .containsExactly("n1");

        cluster.order(new AdminRequest.RetireCertificates("n1", PaperCluster.START));
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(5, 0)));
        cluster.settle();
        assertThat(cluster.state.topology().roster().certifiedFrom()).isEqualTo(Map.of("n1", PaperCluster.START));
        assertThat(backup.revokedCertificatesIn(cluster.state)).isEmpty();
    }

    private void replaceFirstNode(int newcomer) {
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(newcomer, 0)));
        cluster.order(new AdminRequest.Drain("n1"));
    }

    private Diagnosis diagnosis() {
        return new Diagnosis(cluster.state, cluster.nodeReports);
    }

    @Test
    void anOrderThatChangesNothingStillOutranksAnOlderBackup() {
        cluster.order(new AdminRequest.ApplyConfig(epsilon(8)));
        ControllerBackup backup = backUp();
        recreateAtNoonOf(4);
        cluster.order(new AdminRequest.ApplyConfig(Settings.DEFAULT), now, false);
        restore(backup);
        assertThat(cluster.state.policy().settings()).isEqualTo(Settings.DEFAULT);
    }

    @Test
    void aCatalogueThatIsStoredAgainOutranksOneFromInBetween() {
        store("same", null);
        now = noonOf(4);
        store("same", null);
        store("backed up", Instant.ofEpochMilli(noonOf(2)));
        assertThat(cluster.state.schedule().catalogue().file()).isEqualTo("same");
    }

    @ParameterizedTest
    @ValueSource(doubles = {2, 1})
    void aRestoreInTheLastHourEndsTomorrowOnlyIfItsPlanSpendsTooMuch(double restored) {
        cluster.order(new AdminRequest.ApplyConfig(epsilon(restored)));
        ControllerBackup backup = backUp();
        cluster.state = Calendar.create(genesis(), now);
        cluster.freeze(now);
        restore(backup);
        assertThat(cluster.state.progress().halted()).isTrue();
        assertThat(Calendar.lastDayToAbandon(cluster.state, now)).isEqualTo(restored == 2 ? DAY : DAY + 1);
    }

    @Test
    void aDayThatNeedsAFieldWhichProducersNoLongerSendEndsAndTheNextIsPlannedAtOnce() {
        cluster.order(new AdminRequest.ApplyConfig(SettingsToml.parse("key = ['track', 'country']")));
        ControllerBackup backup = backUp();
        recreateAtNoonOf(4);
        restore(backup);
        assertThat(cluster.state.progress().halted()).isTrue();

        cluster.freeze(now);
        abandon();
        Day next = cluster.state.schedule().days().getLast();
        assertThat(next.number()).isEqualTo(DAY + 5);
        assertThat(next.closed()).isFalse();
        assertThat(next.spending().parameters().fields()).containsExactly("track", "country");
    }

    @Test
    void emptiedDisksThatKeptANewerRosterDoNotCallTheirBudgetComplete() {
        recreateAtNoonOf(2);
        Roster roster = cluster.state.topology().roster();
        cluster.commit(Calendar.rescue(cluster.state, roster.withVersion(roster.version() + 1)));
        abandon();
        assertThat(unrecordedDays()).containsExactly(2);
        assertThat(budget(DAY + 1, DAY + 2)).containsEntry("unrecorded_days", List.of("2026-03-06", "2026-03-07"));
    }

    @Test
    void aClusterFromCopiesPlansNothingUntilItIsToldToBegin() {
        cluster.order(new AdminRequest.ApplyConfig(epsilon(1)));
        ControllerBackup backup = backUp();
        recreateFromCopiesAtNoonOf(8);
        restore(backup);
        cluster.freeze(now);
        assertThat(cluster.state.schedule().days()).isEmpty();
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).withheld().remedy())
                .contains("admin begin");

        cluster.order(new AdminRequest.Begin());
        cluster.freeze(now);
        assertThat(cluster.state.progress().halted()).isFalse();
        assertThat(epsilonsThrough(8).subList(8, 9)).containsExactly(1.0);
    }

    @Test
    void aClusterFromCopiesCannotBeginADayOnWhichTheLostOneWasBackedUp() {
        runUntilNoonOf(8);
        ControllerBackup backup = backUp();
        recreateFromCopiesAtNoonOf(8);
        restore(backup);
        assertThatThrownBy(() -> cluster.order(new AdminRequest.Begin())).hasMessageContaining("another reason");
        abandon();
        assertThat(cluster.state.progress().nextMinute()).isEqualTo(Minutes.firstOf(DAY + 9));
        assertThat(cluster.state.progress().halted()).isFalse();
    }

    @Test
    void aClusterThatIsLostInItsFirstWeekDoesNotSpendThatDayTwice() {
        ControllerBackup yesterdays = backUp();
        runUntilNoonOf(1);
        recreateFromCopiesAtNoonOf(1);
        restore(yesterdays);
        assertThat(cluster.state.progress().halted())
                .as("a successor on a day that the lost cluster had begun")
                .isTrue();
    }

    @Test
    void theBudgetHasTheDayThatARecoveryAbandoned() {
        runUntilNoonOf(1);
        ControllerBackup backup = backUp();
        Object spent = budget(DAY, DAY + 1).get("epsilon");
        recreateFromCopiesAtNoonOf(1);
        restore(backup);
        abandon();
        assertThat(budget(null, null)).containsEntry("epsilon", spent).isEqualTo(budget(null, DAY + 1));
    }

    @Test
    void withoutABackupTheBudgetListsTheAbandonedDayAsUnrecorded() {
        recreateFromCopiesAtNoonOf(1);
        cluster.order(new AdminRequest.Claim(""));
        abandon();
        assertThat(budget(null, null))
                .containsEntry("epsilon", 0.0)
                .containsEntry("unrecorded_days", List.of("2026-03-06"));
    }

    @Test
    void afterALossTheDaysBeforeTheFirstOnRecordMayHaveBeenImported() {
        assertThat(budget(DAY - 2, DAY)).containsEntry("days", 1).containsEntry("complete", true);
        ControllerBackup backup = backUp();
        recreateFromCopiesAtNoonOf(0);
        cluster.order(new AdminRequest.Claim(""));
        restore(backup);
        abandon();
        assertThat(budget(DAY - 2, DAY))
                .containsEntry("complete", false)
                .containsEntry("unrecorded_days", List.of("2026-03-03", "2026-03-04"));
        assertThat(budget(DAY - 1, DAY - 1)).containsEntry("complete", false);
    }

    @Test
    void norIsTheTotalSoFarCompleteThen() {
        assertThat(budget(null, null)).containsEntry("complete", true);
        ControllerBackup backup = backUp();
        recreateFromCopiesAtNoonOf(0);
        restore(backup);
        abandon();
        assertThat(budget(null, null)).containsEntry("complete", false);
        assertThat(budget(DAY, DAY)).containsEntry("complete", true);
    }

    @ParameterizedTest
    @ValueSource(strings = {"begin", "declare-moved", "skip-store-check", "abandon-day", "declare-controller-lost"})
    void aDayThatRestsOnAnOperatorsWordIsNamedAlsoAfterATotalLoss(String order) {
        switch (order) {
            case "begin" -> {
                recreateFromCopiesAtNoonOf(1);
                cluster.order(new AdminRequest.Claim(""));
                cluster.order(new AdminRequest.Begin(), now, true);
            }
            case "abandon-day" -> {
                recreateFromCopiesAtNoonOf(0);
                cluster.order(new AdminRequest.Claim(""));
                now = noonOf(1);
                abandonNaming(0);
            }
            case "declare-controller-lost" -> {
                recreateAtNoonOf(0);
                ControllerState halted =
                        Calendar.rescue(cluster.state, cluster.state.topology().roster());
                cluster.commit(halted.withAudit(List.of(new AuditEntry(Instant.ofEpochMilli(now), "n1", order))));
                abandonNaming(0);
            }
            case "declare-moved" -> {
                recreateAtNoonOf(1);
                cluster.commit(cluster.state.with(cluster.state.progress().with(Progress.Hold.COPIED)));
                cluster.order(new AdminRequest.DeclareMoved(), now, true);
            }
            default -> {
                recreateAtNoonOf(1);
                cluster.order(new AdminRequest.SkipStoreCheck(), now, true);
            }
        }
        runUntilNoonOf(2);
        assertThat(budget(DAY + 1, DAY + 2))
                .containsEntry("complete", false)
                .containsEntry("days_on_operators_word", List.of("2026-03-06"));
        assertThat(budget(DAY + 2, DAY + 2)).containsEntry("complete", true);

        ControllerBackup backup = backUp();
        recreateAtNoonOf(3);
        restore(backup);
        assertThat(budget(DAY + 1, DAY + 2)).containsEntry("days_on_operators_word", List.of("2026-03-06"));
    }

    @Test
    void nothingIsSaidOfWhatFollowsTheLastReleaseWhileTheStoreIsAwaited() {
        awaitsStore = true;
        assertThatThrownBy(() -> budget(null, null)).hasMessageContaining("cannot tell");
        assertThatThrownBy(() -> budget(null, DAY + 2)).hasMessageContaining("cannot tell");
        assertThat(budget(null, DAY)).containsEntry("complete", true);
    }

    private Map<String, Object> budget(Integer from, Integer to) {
        LaggingViews views = new LaggingViews(cluster.state.view(), cluster.state.view()) {
            @Override
            public boolean hasCheckedStart() {
                return !awaitsStore;
            }
        };
        return new PrivacyReport(views.releases()).ofDays(from, to, now);
    }

    private void store(String catalogue, Instant restoredFrom) {
        cluster.commit(new Administration(cluster.state, cluster.nodeReports, now, false, (_, _) -> Optional.empty())
                .store(new Protocol.NewCatalogue("root", catalogue, restoredFrom, null, false))
                .next());
    }

    private void replaceFirstToken() {
        cluster.order(new AdminRequest.CreateToken(SUCCESSOR));
        cluster.order(new AdminRequest.RevokeToken("root"));
    }

    private ControllerBackup backUp() {
        return Json.read(Json.write(ControllerBackup.of(cluster.state, genesis(), now)), ControllerBackup.class);
    }

    private void recreateAtNoonOf(int day) {
        now = noonOf(day);
        cluster.state = Calendar.create(genesis(), now);
        cluster.freeze(now);
    }

    private void recreateFromCopiesAtNoonOf(int day) {
        now = noonOf(day);
        cluster.state = Founding.inDoubt(Calendar.create(genesis(), now));
        cluster.freeze(now);
    }

    private Genesis genesis() {
        return Genesis.create(cluster.state.topology().roster().nodes(), Settings.DEFAULT, firstTokens, now);
    }

    private void abandon() {
        cluster.commit(Calendar.abandon(
                cluster.state,
                Calendar.lastDayToAbandon(cluster.state, now),
                cluster.state.topology().roster().nodes()));
    }

    private void abandonNaming(int day) {
        cluster.waitOutARestart();
        cluster.order(new AdminRequest.AbandonDay(LocalDate.ofEpochDay(DAY + day)), now, true);
    }

    private void runUntilNoonOf(int day) {
        now = noonOf(day);
        while (Calendar.firstUnfrozenDay(cluster.state) <= DAY + day) {
            cluster.freeze(now);
        }
    }

    private static long noonOf(int day) {
        return Instant.parse("2026-03-05T12:00:00Z").plus(Duration.ofDays(day)).toEpochMilli();
    }

    private List<Integer> unrecordedDays() {
        return cluster.state.schedule().unrecordedDays().stream()
                .map(day -> day - DAY)
                .toList();
    }

    /** Also shows that a repeat changes nothing. */
    private void restore(ControllerBackup backup) {
        cluster.commit(backup.restoreInto(cluster.state, now, null));
        assertThat(backup.restoreInto(cluster.state, now, null)).isEqualTo(cluster.state);
    }

    private List<Double> epsilonsThrough(int day) {
        return cluster.state.schedule().spent().charges(DAY, DAY + day).stream()
                .map(Parameters::epsilon)
                .toList();
    }

    private static Settings epsilon(double epsilon) {
        Settings first = Settings.DEFAULT;
        return new Settings(first.privacy().withEpsilon(epsilon), first.lateness(), first.earliness(), 0);
    }
}
