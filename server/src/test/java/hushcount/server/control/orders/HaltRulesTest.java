package hushcount.server.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.fixtures.KnownBug;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.orders.Administration.Decision;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.ControllerState.AuditEntry;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.settings.Settings;
import hushcount.server.settings.StoreAddress;
import hushcount.server.settings.StoreSettings;
import hushcount.server.tls.OwnersProof;
import hushcount.server.view.Incident;
import hushcount.server.view.Progress;
import hushcount.server.view.StoredCatalogue;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Operators change one thing at a time, and build each change on what the cluster shows them, as a feed of catalogue updates does. */
class HaltRulesTest {
    private final Random random = new Random(0);
    private final PaperCluster cluster = new PaperCluster(3, 0);
    private final Genesis genesis = Genesis.create(
            cluster.state.topology().roster().nodes(),
            Settings.DEFAULT,
            cluster.state.topology().tokens(),
            0L);
    private long now = PaperCluster.START.toEpochMilli();
    private boolean awaitsStore;
    private int orders;

    // What the orders that were accepted add up to.
    private Settings settings = Settings.DEFAULT;
    private String catalogue = "";
    private final Set<String> tokens = new HashSet<>(Set.of("root"));
    private final Set<Incident> incidents = new HashSet<>();

    static LongStream seeds() {
        return LongStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void afterARollbackAndARestoreEveryAcceptedOrderHolds(long seed) {
        random.setSeed(seed);
        List<ControllerState> snapshots = new ArrayList<>();
        for (int step = 0; step < 12; step++) {
            snapshots.add(cluster.state);
            orderAnything();
        }
        ControllerBackup backup =
                Json.read(Json.write(ControllerBackup.of(cluster.state, genesis, now)), ControllerBackup.class);
        StoredCatalogue saved = cluster.state.schedule().catalogue();

        putBack(snapshots.get(random.nextInt(snapshots.size())));
        for (int step = 0; step < 8; step++) {
            orderAnything();
        }
        for (int repeat = 0; repeat < 2; repeat++) {
            cluster.commit(backup.restoreInto(cluster.state, now, null));
            if (saved != null) {
                assertThat(storeCatalogue(saved.file(), saved.stored())).isTrue();
            }
            assertThat(cluster.state.policy().settings()).isEqualTo(settings);
            assertThat(presentCatalogue()).isEqualTo(catalogue);
            assertThat(cluster.state.topology().tokens()).map(Token::name).hasSameElementsAs(tokens);
            assertThat(Set.copyOf(cluster.state.schedule().incidents())).isEqualTo(incidents);
        }
    }

    @Test
    void onlyTheOwnerCreatesATokenWhileAnyMayBeARevokedOne() {
        cluster.commit(cluster.state.with(cluster.state.progress().with(Progress.Hold.COPIED)));
        var order = new AdminRequest.CreateToken(Token.of("second", Role.OPERATOR, "new"));
        assertThatThrownBy(() -> rules().decide("root", order)).hasMessageContaining("admin/ca.key");
        assertThat(give(OwnersProof.SENDER, order)).isTrue();
    }

    @Test
    void whileTheStoreIsAwaitedNobodyIsSentForTheKey() {
        awaitsStore = true;
        var order = new AdminRequest.CreateToken(Token.of("second", Role.OPERATOR, "new"));
        assertThatThrownBy(() -> rules().decide("root", order))
                .hasMessageContaining("Bring the store back")
                .hasMessageNotContaining("ca.key");
    }

    @Test
    void aRecoveryMayChangeTheStoreAndLowerTheBudget() {
        cluster.commit(cluster.state.with(cluster.state.progress().with(Progress.Hold.COPIED)));
        Settings amended = withStore(Settings.DEFAULT, 1).withEpsilonOfAtMost(1);
        assertThat(give("root", new AdminRequest.ApplyConfig(amended))).isTrue();
        assertThat(cluster.state.policy().settings()).isEqualTo(amended);
        assertThat(give("root", new AdminRequest.ApplyConfig(withStore(Settings.DEFAULT, 2))))
                .as("with a larger budget")
                .isFalse();
        assertThat(give("root", new AdminRequest.ApplyConfig(withStore(amended, 2))))
                .isTrue();
        assertThat(SettingsHistory.departuresIn(cluster.state.audit(), null))
                .map(SettingsHistory.Departure::store)
                .containsExactly(address(1));
    }

    @Test
    void aHaltAfterARestoreTakesSettingsButNoCatalogue() {
        cluster.commit(cluster.state.with(cluster.state.progress().with(Progress.Hold.RESTORED)));
        assertThat(give("root", new AdminRequest.ApplyConfig(Settings.DEFAULT.withCellSize(50))))
                .isTrue();
        assertThat(storeCatalogue("update", null)).isFalse();
    }

    /** A fix would take the ways out only from the owner of the authority's key. */
    @Test
    @KnownBug(ids = "S40", shownBy = "the order of a revoked token")
    void aRevokedTokenThatCopiesHaveBroughtBackCannotEndTheHalt() {
        give("root", new AdminRequest.CreateToken(Token.of("leaked", Role.OPERATOR, "secret")));
        ControllerState copy = cluster.state;
        give("root", new AdminRequest.RevokeToken("leaked"));
        cluster.state = copy.with(copy.progress().with(Progress.Hold.COPIED));
        assertThat(give("leaked", new AdminRequest.DeclareMoved()))
                .as("the order of a revoked token")
                .isFalse();
    }

    /** A fix would refuse the update until the restore, or until the operator says that there is no backup. */
    @Test
    @KnownBug(ids = "L2505", shownBy = "the catalogue after the restore")
    void anUpdateBetweenTheAbandonmentAndTheRestoreDropsNoEarlierOne() {
        storeCatalogue("first", null);
        ControllerState snapshot = cluster.state;
        now += 1000;
        storeCatalogue("first+embargo", null);
        Instant backedUp = Instant.ofEpochMilli(now);
        ControllerState halted =
                Calendar.noticeRollback(snapshot, PaperCluster.FIRST_MINUTE, 0).orElseThrow();
        cluster.state = Calendar.abandon(
                halted,
                Calendar.lastDayToAbandon(halted, now),
                halted.topology().roster().nodes());
        now += 1000;
        storeCatalogue(presentCatalogue() + "+update", null);
        storeCatalogue("first+embargo", backedUp);
        assertThat(presentCatalogue()).as("the catalogue after the restore").contains("embargo");
    }

    /** The cluster sees it by a witness, sees copies, or has yet to hear from the store. */
    private void putBack(ControllerState snapshot) {
        switch (random.nextInt(3)) {
            case 0 ->
                cluster.state = Calendar.noticeRollback(snapshot, PaperCluster.FIRST_MINUTE, 0)
                        .orElseThrow();
            case 1 -> cluster.state = snapshot.with(snapshot.progress().with(Progress.Hold.COPIED));
            default -> {
                cluster.state = snapshot;
                awaitsStore = true;
            }
        }
    }

    private void orderAnything() {
        now += 1000;
        int number = ++orders;
        switch (random.nextInt(8)) {
            case 0 -> change(shown -> withStore(shown, number));
            case 1 -> change(shown -> shown.withEpsilonOfAtMost(2 - number / 100.0));
            case 2 -> change(shown -> shown.withCellSize(50 + number));
            case 3 -> change(shown -> shown);
            case 4 -> {
                if (storeCatalogue(presentCatalogue() + "+" + number, null)) {
                    catalogue += "+" + number;
                }
            }
            case 5 -> {
                String operator = random.nextBoolean() ? "root" : OwnersProof.SENDER;
                if (give(operator, new AdminRequest.CreateToken(Token.of("t" + number, Role.ANALYST, "s" + number)))) {
                    tokens.add("t" + number);
                }
            }
            case 6 -> {
                String name = cluster.state.topology().tokens().getLast().name();
                if (give("root", new AdminRequest.RevokeToken(name))) {
                    tokens.remove(name);
                }
            }
            default -> addOrRemove(new Incident(random.nextInt(2), 9, Map.of()));
        }
    }

    private void change(UnaryOperator<Settings> edit) {
        if (give(
                "root",
                new AdminRequest.ApplyConfig(edit.apply(cluster.state.policy().settings())))) {
            settings = edit.apply(settings);
        }
    }

    private void addOrRemove(Incident incident) {
        if (random.nextBoolean()) {
            if (give("root", new AdminRequest.AddIncident(incident))) {
                incidents.add(incident);
            }
        } else if (give("root", new AdminRequest.RemoveIncident(incident))) {
            incidents.remove(incident);
        }
    }

    private static Settings withStore(Settings other, int number) {
        return other.withStore(new StoreSettings(address(number), null));
    }

    private static StoreAddress address(int number) {
        return StoreAddress.parse("s3://counts/" + number + "?region=north");
    }

    private String presentCatalogue() {
        return Optional.ofNullable(cluster.state.schedule().catalogue())
                .map(StoredCatalogue::file)
                .orElse("");
    }

    private boolean storeCatalogue(String file, @Nullable Instant restoredFrom) {
        return isAccepted(rules -> rules.store(new Protocol.NewCatalogue("root", file, restoredFrom, null, false)));
    }

    private boolean give(String operator, AdminRequest order) {
        return isAccepted(rules -> rules.decide(operator, order));
    }

    private boolean isAccepted(Function<HaltRules, Decision> order) {
        try {
            Decision decision = order.apply(rules());
            cluster.state = decision.action() == null
                    ? decision.next()
                    : decision.next().withAction(new AuditEntry(Instant.ofEpochMilli(now), "root", decision.action()));
            return true;
        } catch (Refusal refused) {
            return false;
        }
    }

    private HaltRules rules() {
        return new HaltRules(
                new Administration(cluster.state, cluster.nodeReports, now, false, (_, _) -> Optional.empty()),
                awaitsStore);
    }
}
