package hushcount.cli.e2e.faults;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.e2e.Cli;
import hushcount.cli.e2e.Drill;
import hushcount.cli.e2e.Play;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.identity.Role;
import hushcount.server.tls.Certificates;
import hushcount.server.tls.OwnersProof;
import hushcount.server.view.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code admin recover} finds the order that each loss needs, and gives none unasked. */
@Lengthy
class RecoverIT {
    private static final Instant START = Instant.parse("2026-03-05T23:59:00Z");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void movedFoldersGoOnOnlyAtTheOperatorsTypedWord() throws IOException {
        try (Drill drill = new Drill(work, 1, Drill.EXACT, START)) {
            drill.playMinute();
            assertThat(recover(drill, "abandon-day").ok()).contains("No release is withheld");

            drill.restartAll(node -> {
                drill.saveFolder(node);
                drill.putFolderBack(node);
            });
            drill.awaitWithheld("are copies");
            Cli.Run unsure = answer(drill, "yes\n");
            unsure.failsWith("none is given");
            assertThat(unsure.out())
                    .containsSubsequence(
                            "are copies", "abandon-day", "midnight UTC", "declare-moved", "second privacy budget");
            drill.assertTakesNoEvents();

            answer(drill, "declare-moved\n").ok();
            drill.playMinute();
            drill.assertUnchanged();
        }
    }

    @Test
    void emptiedDisksAreRestoredAbandonedAndRestoredAgain() throws IOException {
        try (Drill drill = new Drill(work, 1, Drill.NOISY, START)) {
            drill.playMinute();
            drill.playMinute();
            drill.run("admin", "backup", "backups").ok();
            drill.restartAll(LocalNode::wipe);
            drill.awaitWithheld("emptied");

            recover(drill, "restore,no-backup").isMisuse("--backup");
            assertThat(drill.run(
                                    "admin",
                                    "recover",
                                    "--backup",
                                    "backups",
                                    "--confirm",
                                    "restore,abandon-day,give-up-days")
                            .ok())
                    .containsSubsequence("the order restore", "the order abandon-day", "2026-03-05 is restored");
            drill.assertUnchanged(START, START);
        }
    }

    @Test
    void aPowerCutThatOneNodeDoesNotSurviveNeedsNoControllerAndNoToken() throws IOException {
        try (Drill drill = new Drill(work, 3, Drill.EXACT, START)) {
            drill.playMinute();
            drill.awaitSettled();
            assertThatBadCertificatesAreNotTakenForDeaths(drill);
            drill.running().forEach(LocalNode::kill);
            Path folder = drill.node("n1").directory().root();
            Cli.Run alone = Cli.in(work).run("admin", "recover", "--node", folder, "--confirm", "declare-dead");
            alone.failsWith("none is given");
            assertThat(alone.out()).contains("declare-controller-lost");

            drill.node("n1").start();
            drill.node("n2").start();
            drill.await(
                    "the wait for n3",
                    () -> drill.api(Role.OPERATOR).get("/v1/status").body().contains("waiting to hear from n3"));
            Cli.in(work)
                    .run("admin", "recover", "--node", folder, "--confirm", "declare-dead")
                    .ok();
            drill.playMinute();
            drill.assertUnchanged();
        }
    }

    @Test
    void eachLedgerGoesOnFromItsLastCopy() throws IOException {
        try (Drill drill = new Drill(work, 5, Drill.EXACT, START.minus(ofMinutes(30)))) {
            List<Play> counted = drill.playMinute();
            drill.awaitEveryCopy();
            drill.node("n1").kill();
            drill.node("n2").kill();
            drill.pushClock(drill.now().plus(ofMinutes(1)));
            drill.awaitStatus(
                    "two silent nodes",
                    status -> status.problems().containsAll(List.of("n1 is not answering", "n2 is not answering")));
            drill.run("admin", "drain", "n1", "n2").ok();

            // Whether it also sees the releases catch up before it returns depends on the machine.
            assertThat(recover(drill, "declare-lost,abandon-day").out())
                    .contains("the order declare-lost")
                    .doesNotContain("the order abandon-day");
            drill.publishUntil(drill.now());
            assertThat(drill.tally.post(drill.api(Role.INGEST), counted)).containsOnly("duplicate");
        }
    }

    @Test
    void aLateRecoveryThatFailsAtFirstStillBringsTheSettingsBackAndSparesTomorrow() throws IOException {
        Instant midnight = START.plus(ofMinutes(1));
        try (Drill drill = new Drill(work, 1, Drill.NOISY, midnight.minus(ofHours(5)))) {
            drill.playMinute();
            drill.restartAll(drill::saveFolder);
            drill.awaitSettled();
            drill.run("admin", "token", "revoke", "analyst").ok();
            drill.run("admin", "config", "apply", Files.writeString(work.resolve("less.toml"), "privacy.epsilon = 1"))
                    .ok();
            drill.run("admin", "backup", "backups").ok();
            drill.restartAll(drill::putFolderBack);
            drill.awaitWithheld("are copies");
            drill.pushClock(midnight.minus(ofMinutes(5)));

            Files.createDirectory(work.resolve("unmounted"));
            recoverFrom(drill, "unmounted", "abandon-day").failsWith("holds no backup");
            drill.awaitWithheld("are copies");

            assertThat(recoverFrom(drill, "backups", "abandon-day").ok())
                    .containsOnlyOnce("is abandoned")
                    .contains("Counting resumes at " + midnight);
            assertThat(drill.api(Role.ANALYST).read("/v1/top").status()).isEqualTo(401);
        }
    }

    @Test
    void aNamedBackupIsRestoredAlsoAfterAnAbandonmentByHand() throws IOException {
        try (Drill drill = new Drill(work, 1, Drill.NOISY, START.minus(ofHours(5)))) {
            drill.playMinute();
            drill.restartAll(drill::saveFolder);
            drill.awaitSettled();
            drill.run("admin", "token", "revoke", "analyst").ok();
            drill.run("admin", "backup", "backups").ok();
            drill.restartAll(drill::putFolderBack);
            drill.awaitWithheld("are copies");
            drill.run("admin", "abandon-day").ok();

            recoverFrom(drill, "backups", "abandon-day").ok();
            assertThat(drill.api(Role.ANALYST).read("/v1/top").status()).isEqualTo(401);
        }
    }

    @Test
    void aBackupBetweenTheAbandonmentAndTheRestoreLosesNoRevocation() throws IOException {
        try (Drill drill = new Drill(work, 1, Drill.NOISY, START.minus(ofHours(5)))) {
            drill.playMinute();
            drill.restartAll(drill::saveFolder);
            for (boolean revokes : List.of(true, false)) {
                drill.restartAll(drill::putFolderBack);
                drill.awaitWithheld("are copies");
                drill.run("admin", "abandon-day").ok();
                drill.run("admin", "backup", "backups").ok();
                if (revokes) {
                    drill.run("admin", "token", "revoke", "analyst").ok();
                }
                drill.run("admin", "backup", "backups").ok();
            }

            assertThat(drill.run("admin", "restore", "backups").ok()).containsOnlyOnce(".kept is restored");
            assertThat(drill.api(Role.ANALYST).read("/v1/top").status()).isEqualTo(401);
        }
    }

    @Test
    void aRecoveryAcrossMidnightCanSpareTheNewDay() throws IOException {
        try (Drill drill = new Drill(work, 1, Drill.EXACT, START.minus(ofMinutes(10)))) {
            drill.playMinute();
            drill.run("admin", "backup", "backups").ok();
            ObjectStoreIT.loseEveryMachine(drill);
            drill.run("admin", "restore", "backups").ok();
            drill.pushClock(START.plus(ofMinutes(5)));

            assertThat(recoverFrom(drill, "backups", "abandon-past-day").out())
                    .contains("Counting resumes at 2026-03-06T00:00");
            drill.playMinute();
        }
    }

    @Test
    void theAuthoritysKeyStandsInForADiscardedFirstTokenOnlyUntilTheRestore() throws IOException {
        try (Drill drill = new Drill(work, 1, Drill.EXACT, START.minus(ofHours(5)))) {
            String successor = drill.run("admin", "token", "create", "second", "--role", "operator")
                    .ok()
                    .strip();
            drill.run("admin", "token", "revoke", "operator").ok();
            Cli operator = Cli.in(work).with("HUSHCOUNT_TOKEN", successor);
            Path folder = drill.cluster.directory();
            operator.run("admin", "backup", "backups", "--dir", folder).ok();
            ObjectStoreIT.loseEveryMachine(drill);
            Cli.in(work).run("init", "--dir", "other", "--hosts", "127.0.0.1").ok();
            assertThat(statusForOwnerOf(work.resolve("other"), drill)).isEqualTo(401);
            String proof = proofOf(folder, drill);
            assertThat(statusFor(proof, drill)).isEqualTo(200);
            assertThat(statusFor(proof, drill))
                    .as("for whoever has seen it in use")
                    .isEqualTo(401);

            operator.run(
                            "admin",
                            "recover",
                            "--backup",
                            "backups",
                            "--confirm",
                            "restore,abandon-day,give-up-days",
                            "--dir",
                            folder)
                    .ok();
            assertThat(statusFor(proof, drill)).isEqualTo(401);
            assertThat(statusForOwnerOf(folder, drill)).isEqualTo(409);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBackupThatLacksThePresentTokenLocksNobodyOut(boolean aNewerOneHasIt) throws IOException {
        try (Drill drill = new Drill(work, 1, Drill.EXACT, START.minus(ofHours(5)))) {
            drill.run("admin", "backup", "older").ok();
            Path folder = drill.cluster.directory();
            Cli operator = withNewToken(Cli.in(work), "second", folder);
            drill.run("admin", "token", "revoke", "operator").ok();
            operator.run("admin", "backup", "newer", "--dir", folder).ok();
            ObjectStoreIT.loseEveryMachine(drill);

            operator.run("admin", "restore", "older", "--dir", folder).failsWith("Restore a newer backup");
            drill.run("admin", "token", "create", "thief", "--role", "operator").failsWith(Progress.UNCLAIMED_REASON);
            Cli restorer = aNewerOneHasIt ? operator : withNewToken(operator, "third", folder);
            restorer.run(
                            "admin",
                            "recover",
                            "--backup",
                            aNewerOneHasIt ? "newer" : "older",
                            "--confirm=restore,abandon-day,give-up-days",
                            "--dir",
                            folder)
                    .ok();
            assertThat(statusForOwnerOf(folder, drill)).isEqualTo(409);
        }
    }

    private Cli withNewToken(Cli creator, String name, Path folder) {
        String secret = creator.run("admin", "token", "create", name, "--role", "operator", "--dir", folder)
                .ok();
        return Cli.in(work).with("HUSHCOUNT_TOKEN", secret.strip());
    }

    @Test
    void soItDoesWhileFoldersThatWerePutBackAreHalted() throws IOException {
        try (Drill drill = new Drill(work, 1, Drill.EXACT, START.minus(ofHours(5)))) {
            drill.restartAll(node -> {
                drill.saveFolder(node);
                drill.putFolderBack(node);
            });
            drill.awaitWithheld("are copies");
            assertThat(statusForOwnerOf(drill.cluster.directory(), drill)).isEqualTo(200);
            drill.run("admin", "token", "create", "second", "--role", "operator")
                    .ok();
            assertThat(drill.run("admin", "audit").ok()).containsPattern("ca.key.*create-token second");
            String proof = proofOf(drill.cluster.directory(), drill);

            drill.run("admin", "abandon-day").ok();
            drill.awaitSettled();
            drill.api(Role.OPERATOR).read("/v1/backups").require();
            assertThat(statusFor(proof, drill)).isEqualTo(401);
            assertThat(statusForOwnerOf(drill.cluster.directory(), drill)).isEqualTo(409);
        }
    }

    /** The challenge's own status, if the cluster offers none. */
    private static int statusForOwnerOf(Path folder, Drill drill) throws IOException {
        Api.Response offer = drill.cluster.api(drill.node("n1"), "none").read(OwnersProof.CHALLENGE_PATH);
        return offer.status() == 200 ? statusFor(proofOf(folder, drill), drill) : offer.status();
    }

    private static String proofOf(Path folder, Drill drill) throws IOException {
        return OwnersProof.make(
                Certificates.readKey(folder.resolve("admin/ca.key")),
                Json.MAPPER.treeToValue(
                        drill.cluster
                                .api(drill.node("n1"), "none")
                                .read(OwnersProof.CHALLENGE_PATH)
                                .require(),
                        OwnersProof.Challenge.class),
                OwnersProof.Purpose.STAND_IN);
    }

    private static int statusFor(String proof, Drill drill) throws IOException {
        return drill.cluster
                .api(drill.node("n1"), OwnersProof.AS_TOKEN + proof)
                .read("/v1/backups")
                .status();
    }

    private static Cli.Run recoverFrom(Drill drill, String backup, String abandonment) {
        return drill.run("admin", "recover", "--backup", backup, "--confirm", "restore,give-up-days," + abandonment);
    }

    private void assertThatBadCertificatesAreNotTakenForDeaths(Drill drill) throws IOException {
        Cli.in(work).run("init", "--dir", "other", "--hosts", "127.0.0.1").ok();
        NodeDirectory mixedUp = new NodeDirectory(work.resolve("other/nodes/n1"));
        Files.copy(drill.node("n1").directory().config(), mixedUp.config(), StandardCopyOption.REPLACE_EXISTING);
        Cli.in(work)
                .run("admin", "recover", "--node", mixedUp.root(), "--confirm", "declare-controller-lost")
                .failsWith("run, but cannot be asked");
    }

    private static Cli.Run recover(Drill drill, String confirmed) {
        return drill.run("admin", "recover", "--confirm", confirmed);
    }

    private Cli.Run answer(Drill drill, String typed) throws IOException {
        Cli.Run run = Cli.in(work).start("admin", "recover", "--dir", drill.cluster.directory());
        run.write(typed);
        return run.finish();
    }
}
