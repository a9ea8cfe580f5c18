package hushcount.server.control;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Clock;
import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.control.witness.FoundingPermit;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.settings.Settings;
import hushcount.server.tls.OwnersProof;
import hushcount.server.view.Progress.Hold;
import hushcount.server.view.View.Unreadable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoundingTest {
    private static final OwnersProof.Challenge CHALLENGE = new OwnersProof.Challenge("cluster", "nonce");
    private static final long NOW = PaperCluster.START.toEpochMilli();

    private final PaperCluster cluster = new PaperCluster(1, 0);
    private final Genesis genesis = Genesis.create(
            cluster.state.topology().roster().nodes(),
            Settings.DEFAULT,
            cluster.state.topology().tokens(),
            NOW);
    private KeyPair authority;
    private NodeDirectory original;
    private NodeDirectory copy;

    @BeforeEach
    void init(@TempDir Path root) throws IOException, GeneralSecurityException {
        authority = KeyPairGenerator.getInstance("EC").generateKeyPair();
        original = new NodeDirectory(Files.createDirectory(root.resolve("original")));
        copy = new NodeDirectory(Files.createDirectory(root.resolve("copy")));
        FoundingPermit.issue(original);
    }

    @Test
    void theOriginalFolderBeginsUnaskedButOnlyOnce() throws IOException {
        Files.createLink(copy.foundingPermit(), original.foundingPermit());
        Founding first = from(original);
        assertThat(first.create(NOW).progress().halted()).isFalse();

        first.permit().spend();
        assertThat(List.of(first, from(original), from(copy)))
                .allMatch(again -> again.create(NOW).progress().halted());
    }

    @Test
    void aHardLinkedCopyWaitsAlthoughTheOriginalWasMovedAway() throws IOException {
        Files.createLink(copy.foundingPermit(), original.foundingPermit());
        Files.delete(original.foundingPermit());
        assertThat(from(copy).create(NOW).progress().halted())
                .as("the hard-linked copy waits")
                .isTrue();
    }

    @Test
    void anOriginalThatLayUnusedForOverAWeekWaits() throws IOException {
        assertThat(from(original, genesis, clockAt(weekLater()))
                        .create(NOW)
                        .progress()
                        .holds())
                .containsExactlyInAnyOrder(Hold.UNCLAIMED, Hold.UNBEGUN);
    }

    @Test
    void thePermitsAgeGoesByMostClocksAndNotByTheFounders() throws IOException {
        Genesis real = Genesis.create(genesis.nodes(), Settings.DEFAULT, genesis.tokens(), null);
        long today = System.currentTimeMillis();
        assertThat(from(original, real, clockAt(weekLater()))
                        .create(today)
                        .progress()
                        .halted())
                .isFalse();
        assertThat(from(original, real, clockAt(today))
                        .create(weekLater())
                        .progress()
                        .holds())
                .containsExactlyInAnyOrder(Hold.UNCLAIMED, Hold.UNBEGUN);
    }

    @Test
    void aFewLargeMachinesLeadSeveralLedgerShardsEachAlsoAfterAnAbandonedDay() throws IOException {
        assertThat(firstLedgers(3, null)).containsExactly(6, 6);
        assertThat(firstLedgers(5, null)).containsExactly(10, 10);
        assertThat(firstLedgers(7, null)).containsExactly(7, 7);
        assertThat(firstLedgers(3, NOW)).as("on the test clock").containsExactly(3, 3);
    }

    private List<Integer> firstLedgers(int nodes, Long testClock) throws IOException {
        var machines = new PaperCluster(nodes, 0).state.topology().roster().nodes();
        Genesis of = Genesis.create(machines, Settings.DEFAULT, genesis.tokens(), testClock);
        var created = from(original, of, Environment.SYSTEM).create(NOW);
        var abandoned = Calendar.abandon(created, Minutes.day(Minutes.of(NOW)), machines);
        return List.of(
                created.topology().ledgers().size(),
                abandoned.topology().ledgers().size());
    }

    @Test
    void aCopyPlansNoDayAndCallsNoMinuteUnpublished() throws IOException {
        startFromCopy();
        cluster.freeze(NOW);
        assertThat(cluster.state.schedule().days()).isEmpty();
        assertThat(cluster.state.view().standing(Minutes.of(NOW) - 1)).isEqualTo(Unreadable.UNKNOWN);
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).withheld().remedy())
                .contains("admin restore", "--first-start");
    }

    @Test
    void aFirstTokenGivesACopyNoOrderWithoutTheAuthoritysKey() throws IOException, GeneralSecurityException {
        Founding founding = startFromCopy();
        String strangers = claimBy(KeyPairGenerator.getInstance("EC").generateKeyPair());
        for (AdminRequest order : List.of(
                new AdminRequest.Begin(),
                new AdminRequest.AbandonDay(LocalDate.ofEpochDay(Minutes.day(Minutes.of(NOW)))),
                new AdminRequest.CreateToken(Token.of("mine", Role.OPERATOR, "mine")),
                new AdminRequest.ApplyConfig(Settings.DEFAULT),
                new AdminRequest.Claim("no proof"),
                new AdminRequest.Claim(strangers))) {
            assertThatThrownBy(() -> order(founding, order)).hasMessageMatching(".*(restored|ca.key).*");
        }

        order(founding, new AdminRequest.Claim(claimBy(authority)));
        assertThat(cluster.state.progress().halted()).isTrue();
        order(founding, new AdminRequest.Begin());
        assertThat(cluster.state.progress().halted()).isFalse();
    }

    @Test
    void emptiedDisksWhoseWitnessesRememberStillTrustNoFirstToken() throws IOException {
        Founding founding = startFromCopy();
        cluster.commit(
                Calendar.noticeRollback(cluster.state, Minutes.of(NOW), 0).orElseThrow());
        assertThat(cluster.state.progress().holds()).containsExactly(Hold.UNCLAIMED);
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).withheld().remedy())
                .contains("admin restore", "--no-backup")
                .doesNotContain("--first-start");
        var abandon = new AdminRequest.AbandonDay(LocalDate.ofEpochDay(Minutes.day(Minutes.of(NOW))));
        assertThatThrownBy(() -> order(founding, abandon)).hasMessageContaining("restored");

        order(founding, new AdminRequest.Claim(claimBy(authority)));
        assertThat(cluster.state.progress().holds()).isEmpty();
        assertThat(cluster.state.progress().rolledBack()).isTrue();
    }

    private Founding startFromCopy() throws IOException {
        Files.copy(original.foundingPermit(), copy.foundingPermit(), COPY_ATTRIBUTES);
        Founding founding = from(copy);
        cluster.state = founding.create(NOW);
        return founding;
    }

    private void order(Founding founding, AdminRequest request) {
        founding.admit(
                request,
                cluster.state.progress(),
                proof -> OwnersProof.holds(proof, authority.getPublic(), CHALLENGE, OwnersProof.Purpose.CLAIM));
        cluster.order(request);
    }

    private static String claimBy(KeyPair key) throws IOException {
        return OwnersProof.make(key.getPrivate(), CHALLENGE, OwnersProof.Purpose.CLAIM);
    }

    private Founding from(NodeDirectory folder) throws IOException {
        return from(folder, genesis, Environment.SYSTEM);
    }

    private Founding from(NodeDirectory folder, Genesis of, Clock machine) throws IOException {
        return new Founding(of, new FoundingPermit(folder), authority.getPublic(), machine, 32);
    }

    private static long weekLater() {
        return Instant.now().plus(Duration.ofDays(8)).toEpochMilli();
    }

    private static Clock clockAt(long millis) {
        return new Clock() {
            @Override
            public long nanoTime() {
                return 0;
            }

            @Override
            public long currentTimeMillis() {
                return millis;
            }
        };
    }
}
