package hushcount.server.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.state.Change;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.ControllerState.AuditEntry;
import hushcount.server.control.state.Revocations;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Grant;
import hushcount.server.identity.Role;
import hushcount.server.identity.SignOn;
import hushcount.server.identity.Token;
import hushcount.server.settings.Settings;
import hushcount.server.view.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

class RevocationsTest {
    private static final long NOW = PaperCluster.START.toEpochMilli();
    private static final int MOST_ENTRY_BYTES = 4 << 20;
    private static final Grant LARGE = new Grant(Map.of("label", List.of("ハ".repeat(2000))), null, null);

    private final PaperCluster cluster = new PaperCluster(3, 0);
    private final Genesis genesis = Genesis.create(
            cluster.state.topology().roster().nodes(),
            Settings.DEFAULT,
            cluster.state.topology().tokens(),
            NOW);

    /** It begins before an upgrade is finalized. After each loss, the newest backup is restored first. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void anyBackupRestoredAtAnyLaterPointLeavesExactlyTheUnrevokedTokens(long seed) {
        Random random = new Random(seed);
        List<Token> working = new ArrayList<>(genesis.tokens());
        List<ControllerBackup> backups = new ArrayList<>();
        List<ControllerState> copies = new ArrayList<>();
        for (int step = 0; step < 80; step++) {
            setLevel(step < 30 ? 4 : 5);
            copies.add(Json.read(Json.write(cluster.state), ControllerState.class));
            if (working.size() == 1 || random.nextBoolean()) {
                working.add(create("token" + step, Grant.USUAL));
            } else {
                revoke(working.remove(1 + random.nextInt(working.size() - 1)));
            }
            backups.add(backUp());
            if (random.nextInt(8) == 0) {
                cluster.state = copies.get(random.nextInt(copies.size()));
            }
            for (ControllerBackup backup : backups.reversed()) {
                restore(backup);
                assertThat(cluster.state.topology().tokens()).containsExactlyInAnyOrderElementsOf(working);
            }
        }
    }

    @Test
    void aScopeFromAClaimIsStoredAndRestored() {
        Token labels = Token.of("labels", Role.ANALYST, "by claim")
                .forGroup(new SignOn(
                        "https://id.example", "c", SignOn.USUAL_CLAIM, null, List.of(), Map.of("label", "labels")));
        ControllerState before = cluster.state;
        cluster.order(new AdminRequest.CreateToken(labels));
        assertThat(Json.read(Json.write(cluster.state), ControllerState.class)
                        .topology()
                        .tokens())
                .contains(labels);
        ControllerBackup backup = backUp();

        cluster.state = before;
        restore(backup);
        assertThat(cluster.state.topology().tokens()).contains(labels);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void aRevokedSecretServesNoOtherTokenEvenAfterARollback(int level) {
        setLevel(level);
        revoke(create("visitor", Grant.USUAL));
        cluster.commit(Calendar.noticeRollback(cluster.state, PaperCluster.FIRST_MINUTE, 0)
                .orElseThrow());
        assertThatThrownBy(() -> create("visitor", LARGE)).hasMessageContaining("was revoked");
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void revokingFitsTheLogAfterManyLargeTokens(int level) {
        if (level == 4) {
            listAsRelease4Did(tokens(1000, LARGE));
        } else {
            cluster.state = new Revocations(cluster.state).add(tokens(1000, LARGE), List.of());
        }
        Token last = create("last", LARGE);
        ControllerState before = cluster.state;
        revoke(last);
        assertThat(Json.write(Change.between(before, cluster.state, null)).length)
                .isLessThan(MOST_ENTRY_BYTES);
    }

    @Test
    void aJoinSecretThatIsDatedBeforeTheOneInUseRetiresNothingAndSaysSo() {
        cluster.order(new AdminRequest.RetireJoinSecrets(PaperCluster.START.plusSeconds(3600), true));
        assertThatThrownBy(() -> cluster.order(new AdminRequest.RetireJoinSecrets(PaperCluster.START, true)))
                .hasMessageContaining("3600 s before");
    }

    @Test
    void workingTokensAreBoundByTheirSize() {
        cluster.commit(cluster.state.with(cluster.state.topology().withTokens(tokens(520, LARGE))));
        assertThatThrownBy(() -> create("last", LARGE)).hasMessageContaining("3 MiB");
    }

    @Test
    void moreRevocationsThanAnEntryHoldsAreRestoredInParts() {
        ControllerState first = cluster.state;
        Token leaked = create("leaked", Grant.USUAL);
        ControllerBackup old = backUp();
        revoke(leaked);
        cluster.state = new Revocations(cluster.state)
                .add(
                        List.of(),
                        IntStream.range(0, 230_000).mapToObj("%016x"::formatted).toList());
        ControllerBackup newest = backUp();

        cluster.state = first;
        restore(newest);
        restore(old);
        assertThat(cluster.state.revoked()).hasSize(230_001);
        assertThat(cluster.state.topology().tokens()).isEqualTo(genesis.tokens());
    }

    @Test
    void aBackupBringsBackNoTokenWhoseRevocationRelease4MayHaveForgotten() {
        create("leaked", Grant.USUAL);
        ControllerBackup old = backUp();
        List<AuditEntry> later = IntStream.range(0, 5000)
                .mapToObj(number -> new AuditEntry(PaperCluster.START, "root", "revoke-token " + number))
                .toList();
        cluster.state =
                cluster.state.withAudit(later).with(cluster.state.topology().withTokens(genesis.tokens()));

        restore(old);
        assertThat(cluster.state.topology().tokens()).isEqualTo(genesis.tokens());
    }

    @Test
    void aSecretThatRelease4GaveAnotherScopeOutlastsTheUpgrade() {
        setLevel(4);
        Token rescoped = create("label", LARGE);
        listAsRelease4Did(List.of(rescoped.granted(Grant.USUAL)));
        ControllerBackup backup = backUp();
        setLevel(5);
        revoke(create("other", Grant.USUAL));

        restore(backup);
        assertThat(cluster.state.topology().tokens()).contains(rescoped);
    }

    @Test
    void aSecretThatRelease4GaveAnotherNameOutlastsAnOlderBackup() {
        setLevel(4);
        revoke(create("web", Grant.USUAL));
        ControllerBackup backup = backUp();
        List<Token> working = List.of(genesis.tokens().getFirst(), Token.of("player", Role.ANALYST, "web"));
        cluster.commit(cluster.state.with(cluster.state.topology().withTokens(working)));
        setLevel(5);

        restore(backup);
        restore(backup);
        assertThat(cluster.state.topology().tokens()).isEqualTo(working);
    }

    private static List<Token> tokens(int count, Grant grant) {
        return IntStream.range(0, count)
                .mapToObj(number -> token("many" + number, grant))
                .toList();
    }

    private static Token token(String name, Grant grant) {
        return Token.of(name, Role.ANALYST, name).granted(grant);
    }

    private Token create(String name, Grant grant) {
        cluster.order(new AdminRequest.CreateToken(token(name, grant)));
        return token(name, grant);
    }

    private void revoke(Token token) {
        if (cluster.state.topology().roster().level().predatesRelease5()) {
            List<Token> left = new ArrayList<>(cluster.state.topology().tokens());
            left.remove(token);
            cluster.commit(cluster.state.with(cluster.state.topology().withTokens(left)));
            listAsRelease4Did(List.of(token));
        } else {
            cluster.order(new AdminRequest.RevokeToken(token.name()));
        }
    }

    private void listAsRelease4Did(List<Token> revoked) {
        List<Token> all = new ArrayList<>(cluster.state.policy().revokedTokens());
        all.addAll(revoked);
        cluster.state = cluster.state.with(cluster.state.policy().withRevokedTokens(all));
    }

    private void setLevel(int level) {
        cluster.commit(cluster.state.withNext(cluster.state.topology().roster().with(Level.at(level))));
    }

    private ControllerBackup backUp() {
        ObjectNode backup = Json.MAPPER.valueToTree(ControllerBackup.of(cluster.state, genesis, NOW));
        if (cluster.state.topology().roster().level().predatesRelease5()) {
            backup.set("revoked", Json.MAPPER.valueToTree(cluster.state.revoked()));
            backup.set(
                    "revokedTokens",
                    Json.MAPPER.valueToTree(cluster.state.policy().revokedTokens()));
        }
        return Json.read(Json.write(backup), ControllerBackup.class);
    }

    /** As the leader does it. */
    private void restore(ControllerBackup backup) {
        ControllerState whole = backup.restoreInto(cluster.state, NOW, null);
        Optional<ControllerState> part = Change.firstPart(cluster.state, whole);
        assertThat(Json.write(Change.between(cluster.state, part.orElse(whole), null)).length)
                .isLessThan(MOST_ENTRY_BYTES);
        cluster.commit(part.orElse(whole));
        part.ifPresent(_ -> restore(backup));
    }
}
