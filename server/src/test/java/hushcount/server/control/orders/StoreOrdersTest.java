package hushcount.server.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Agreement;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.release.CutOffEnds;
import hushcount.server.control.release.Retention;
import hushcount.server.control.state.ControllerState;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.settings.SettingsToml;
import hushcount.server.view.Day;
import hushcount.server.view.Level;
import hushcount.server.view.Progress;
import hushcount.server.view.StoreWriter;
import hushcount.server.view.View;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

class StoreOrdersTest {
    private static final int FIRST = PaperCluster.FIRST_MINUTE;
    private static final int DAY = Minutes.day(FIRST);
    private static final String STORE = "store.url = \"s3://counts?region=north\"\n";

    private final PaperCluster cluster = new PaperCluster(3, 0, SettingsToml.parse(STORE + "store.local_days = 1"));

    @Test
    void aDayEndsWithTheStoresCheckpointOnlyIfNoNodeCanHaveMoreOfSomeShard() {
        publish(2);
        ClosedDay stored = checkpoint();
        publish(1);
        ClosedDay whole = checkpoint();
        abandon();
        cluster.report((_, _) -> List.of());
        assertThatThrownBy(() -> restore(stored)).hasMessageContaining("may have more");

        cluster.lacking.add(5);
        cluster.down.add("n3");
        cluster.waitUntilGone();
        assertThatThrownBy(() -> restore(stored)).hasMessageContaining("Bring the silent ones back");

        cluster.down.clear();
        cluster.report((_, _) -> List.of());
        restore(stored);
        assertThat(cluster.state.view().standing(FIRST + 1))
                .isEqualTo(new View.Published(stored.day().withCutOff(whole.closing()), stored.closing()));
        assertThat(cluster.state.view().standing(FIRST + 2)).isEqualTo(View.Unreadable.UNKNOWN);
        assertThat(cluster.state.view().latestKnown()).isFalse();
        assertThat(cluster.state.progress().halted()).isFalse();

        restore(whole);
        assertThat(cluster.state.view().standing(FIRST + 2)).isInstanceOf(View.Published.class);
    }

    @Test
    void theStoreGoesOnlyOnceTheNodesHaveReportedItsDaysBack() {
        publish(60);
        cluster.commit(
                orders().offload(new Protocol.Offload(cluster.state.schedule().version(), Set.of(DAY)))
                        .next());
        cluster.plan();
        assertThatThrownBy(() -> apply("")).hasMessageContaining("store.local_days");

        apply(STORE);
        assertThat(cluster.state.schedule().days())
                .as("without a word from the store")
                .noneMatch(Day::offloaded);
        assertThatThrownBy(() -> apply("")).hasMessageContaining("Ask again");
        cluster.lacking.add(5);
        cluster.report((_, _) -> List.of());
        assertThatThrownBy(() -> apply("")).hasMessageContaining("may have all of 2026-03-05");

        cluster.lacking.clear();
        cluster.report((_, _) -> List.of());
        apply("");
        assertThat(cluster.state.schedule().store()).isNull();
    }

    @Test
    void anotherStoreMustHaveADayUntilTheNodesHaveReportedItBack() {
        publish(60);
        cluster.commit(
                orders().offload(new Protocol.Offload(cluster.state.schedule().version(), Set.of(DAY)))
                        .next());
        apply(STORE);
        assertThatThrownBy(this::daysThatAMoveRequires).hasMessageContaining("Ask again");
        cluster.lacking.add(5);
        cluster.report((_, _) -> List.of());
        assertThat(daysThatAMoveRequires()).containsExactly(DAY);

        cluster.lacking.clear();
        cluster.report((_, _) -> List.of());
        assertThat(daysThatAMoveRequires()).isEmpty();
    }

    private List<Integer> daysThatAMoveRequires() {
        List<Day> required = new ArrayList<>();
        orders().requireFitStore(
                        SettingsToml.parse(STORE.replace("counts", "other")), (_, days) -> required.addAll(days));
        return required.stream().map(Day::number).toList();
    }

    @Test
    void givingUpDaysThatOnlyTheStoreHasIsRefusedWithTheStepsThatWork() {
        publish(1);
        abandon();
        new StoreOrders(cluster.state, cluster.nodeReports).requireNoDayIsOffloaded();
        cluster.commit(cluster.state.with(cluster.state
                .schedule()
                .with(cluster.state.schedule().day(DAY).orElseThrow().withOffloaded(true))));
        assertThatThrownBy(new StoreOrders(cluster.state, cluster.nodeReports)::requireNoDayIsOffloaded)
                .hasMessageContaining("lack store.local_days");

        cluster.lacking.add(5);
        apply(STORE);
        cluster.report((_, _) -> List.of());
        cluster.order(new AdminRequest.GiveUpDays());
        assertThat(cluster.state.schedule().day(DAY).orElseThrow().givenUpShards())
                .contains(5);
    }

    @Test
    void restoredSettingsThatNameNoStoreKeepThePresentOne() {
        publish(60);
        cluster.commit(
                orders().offload(new Protocol.Offload(cluster.state.schedule().version(), Set.of(DAY)))
                        .next());
        assertThat(afterRestoring("privacy.epsilon = 3").policy().settings())
                .isEqualTo(SettingsToml.parse(STORE + "store.local_days = 1\nprivacy.epsilon = 3"));
    }

    @Test
    void butOnlyWhileADayHasLeftTheNodes() {
        publish(60);
        assertThat(afterRestoring("privacy.epsilon = 3").schedule().store()).isNull();
    }

    @Test
    void aRestoredShorterRetentionWaitsForItsFirstDay() {
        publish(60);
        int before = Retention.ordered(cluster.state);
        ControllerState restored = afterRestoring(STORE + "retention.days = 1");
        int first = Calendar.firstUnfrozenDay(cluster.state);

        // An abandonment leaves no open plan that could hold the longer one.
        List<NodeAddress> nodes = restored.topology().roster().nodes();
        assertThat(Retention.ordered(Calendar.abandon(restored, first - 1, nodes)))
                .isEqualTo(before)
                .isNotEqualTo(1);
        assertThat(Retention.ordered(Calendar.abandon(restored, first, nodes))).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void itAlsoWaitsIfTheBackupCouldNotNameTheFormerOne(int level) {
        cluster.state = at(Level.at(level), cluster.state);
        publish(60);
        ControllerState restored = afterRestoring(STORE + "retention.days = 1", Level.FIRST);
        int first = Calendar.firstUnfrozenDay(cluster.state);

        List<NodeAddress> nodes = restored.topology().roster().nodes();
        ControllerState early = Calendar.abandon(restored, first - 1, nodes);
        assertThat(List.of(early, Retention.recordFormer(early, at(Level.at(5), early))))
                .extracting(state -> Retention.admits(state, DAY - 10))
                .as("an old day, before and after finalizing")
                .containsOnly(true);
        assertThat(Retention.ordered(Calendar.abandon(restored, first, nodes))).isEqualTo(1);
    }

    @Test
    void anEndThatComesBackIsTheNewestReleaseAgain() {
        publish(2);
        ClosedDay stored = checkpoint();
        publish(1);
        ClosedDay whole = checkpoint();
        abandon();
        cluster.lacking.add(5);
        cluster.report((_, _) -> List.of());
        restore(stored);

        CutOffEnds ends = new CutOffEnds((_, _, _) -> CompletableFuture.completedFuture(true));
        assertThat(ends.bringBack(cluster.state, 0)).isEmpty();
        assertThat(ends.bringBack(cluster.state, 0).orElseThrow().progress().published())
                .as("the newest release")
                .isEqualTo(whole.closing());
    }

    private static ControllerState at(Level level, ControllerState state) {
        return state.withNext(state.topology().roster().with(level));
    }

    private ControllerState afterRestoring(String newerSettings) {
        return afterRestoring(newerSettings, cluster.state.topology().roster().level());
    }

    private ControllerState afterRestoring(String newerSettings, Level ofBackup) {
        Instant later = PaperCluster.START.plusSeconds(3660);
        cluster.freeze(later.toEpochMilli());
        ControllerState copy = cluster.state;
        Genesis genesis = Genesis.create(
                copy.topology().roster().nodes(),
                copy.policy().settings(),
                copy.topology().tokens(),
                PaperCluster.START.toEpochMilli());
        ControllerState changed = copy.with(copy.policy().with(SettingsToml.parse(newerSettings), later));
        ObjectNode backup = Json.MAPPER.valueToTree(ControllerBackup.of(changed, genesis, later.toEpochMilli()));
        if (ofBackup.predatesRelease5()) {
            assertThat(backup.remove("formerRetention")).isNotNull();
        }
        return Json.read(Json.write(backup), ControllerBackup.class).restoreInto(copy, later.toEpochMilli(), null);
    }

    @Test
    void foldersThatMayBeCopiesWriteUnderANewNameUnlessTheyWereMoved() {
        nameWriter();
        ControllerState held = cluster.state.with(cluster.state.progress().with(Progress.Hold.COPIED));
        cluster.state = held;
        cluster.order(new AdminRequest.DeclareMoved());
        assertThat(cluster.state.schedule().writer())
                .isNotNull()
                .isEqualTo(held.schedule().writer());
        cluster.state = held;
        abandon();
        assertThat(cluster.state.schedule().writer()).isNull();
    }

    @Test
    void aTakeoverDoesNotReachToAnotherFolder() {
        nameWriter();
        cluster.order(new AdminRequest.TakeOverStore(3));
        apply(STORE);
        assertThat(cluster.state.schedule().writer())
                .extracting(StoreWriter::generation)
                .isEqualTo(4);
        apply(STORE.replace("counts", "other"));
        assertThat(cluster.state.schedule().writer())
                .extracting(StoreWriter::generation)
                .isEqualTo(0);
    }

    @Test
    void noWriterIsNamedBeforeTheStepFromLevel4() {
        cluster.state = cluster.state.withNext(cluster.state.topology().roster().with(Level.FIRST));
        assertThat(orders().nameWriter(Random::new)).isEmpty();
    }

    private void nameWriter() {
        cluster.commit(orders().nameWriter(Random::new).orElseThrow());
    }

    private StoreOrders orders() {
        return new StoreOrders(cluster.state, cluster.nodeReports);
    }

    private void apply(String settings) {
        cluster.order(new AdminRequest.ApplyConfig(SettingsToml.parse(settings)));
    }

    private void restore(ClosedDay backup) {
        cluster.commit(
                backup.longerIn(cluster.state.schedule()).isPresent()
                        ? orders().cutBackTo(backup).next()
                        : backup.restoreInto(cluster.state));
    }

    private ClosedDay checkpoint() {
        View.Published newest = cluster.state.view().newestOf(DAY).orElseThrow();
        return new ClosedDay(newest.day().closedWith(newest.proof()));
    }

    private void abandon() {
        cluster.commit(Calendar.abandon(
                cluster.state, DAY, cluster.state.topology().roster().nodes()));
    }

    private void publish(int minutes) {
        cluster.report((_, shard) -> Collections.nCopies(minutes, new Agreement.Claim(shard, 0, 0)));
        assertThat(cluster.publish()).isTrue();
    }
}
