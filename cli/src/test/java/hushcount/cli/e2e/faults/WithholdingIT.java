package hushcount.cli.e2e.faults;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.cli.api.Api;
import hushcount.cli.e2e.Drill;
import hushcount.cli.local.LocalNode;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.admin.DayBackups;
import hushcount.server.admin.Status;
import hushcount.server.control.link.RosterKeeper;
import hushcount.server.identity.Role;
import hushcount.server.store.BackupCipher;
import hushcount.server.store.Directories;
import hushcount.server.tls.Certificates;
import hushcount.server.view.Progress;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes with real noise lose what no replication can bring back, and the operator follows the remedy. */
@Execution(ExecutionMode.CONCURRENT)
@Lengthy
class WithholdingIT {
    private static final Instant START = Instant.parse("2026-03-05T23:58:00Z");
    private static final Instant MIDNIGHT = Instant.parse("2026-03-06T00:00:00Z");
    private static final String ROLLED_BACK = "rolled back";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    private Drill drill;

    @BeforeEach
    void publishADayAndAMinute() throws IOException {
        drill = new Drill(work, 3, Drill.NOISY, START);
        for (int minute = 0; minute < 3; minute++) {
            drill.playMinute();
        }
    }

    @AfterEach
    void stop() {
        drill.close();
    }

    @Test
    void everyDiskRolledBackThenEmptiedCostsADayEachAndBackupsBringTheOthersBack() throws IOException {
        drill.run("admin", "abandon-day", "2026-03-06").failsWith("No release is being withheld");
        drill.restartAll(drill::saveDisk);
        drill.awaitSettled();
        drill.playMinute();
        Instant lost = MIDNIGHT.plus(ofMinutes(1));

        drill.restartAll(node -> drill.rollBack(node, ""));
        assertHalted(lost);
        drill.assertTakesNoEvents();
        assertThat(drill.run("status").ok()).contains("WITHHELD", ROLLED_BACK, "admin abandon-day");
        drill.assertUnchanged(START, MIDNIGHT);
        drill.abandonToday();
        assertThat(drill.readStatus(lost)).isEqualTo(404);
        drill.assertUnchanged(START, MIDNIGHT);

        Path backups = work.resolve("backups");
        assertThat(drill.run("admin", "backup", backups).ok())
                .contains("2026-03-05 is backed up", "2026-03-06 is backed up");
        for (Path file : Directories.filesUnder(backups)) {
            assertThat(Files.readString(file, StandardCharsets.ISO_8859_1)).doesNotContain("secret", "t0\002US");
        }

        Instant newest = drill.latest().orElseThrow();
        drill.restartAll(LocalNode::wipe);
        assertHalted(newest);
        assertThat(drill.api(Role.ANALYST).get("/v1/privacy").status()).isEqualTo(503);
        drill.run("admin", "abandon-day").failsWith("has not been restored");
        drill.run("admin", "restore", backups).failsWith("abandoned first");
        assertThatThrownBy(() -> upload(backups, "2026-03-05.plan", "2026-03-05.plan"))
                .hasMessageContaining("halted");
        drill.abandonToday();
        assertThat(drill.readStatus(START)).isEqualTo(503);
        assertThat(drill.run("status").ok()).contains("admin restore", "admin give-up-days");
        assertThatThrownBy(() -> upload(backups, "2026-03-05.plan", "2026-03-06.plan"))
                .hasMessageContaining("renamed");
        drill.run("admin", "restore", backups).ok();
        drill.assertUnchanged(START, MIDNIGHT);
        assertThat(drill.readStatus(START.minus(ofMinutes(1)))).isEqualTo(404);
        assertThat(drill.readStatus(lost)).isEqualTo(503);
        drill.run("admin", "give-up-days").ok();
        drill.await("the lost minute to be given up", () -> drill.readStatus(lost) == 404);
        drill.playMinute();
    }

    @Test
    void aMovedClusterGoesOnAtTheOperatorsWordAndACopyThatIsPutBackLosesTheDay() throws IOException {
        drill.restartAll(node -> {
            drill.saveFolder(node);
            drill.putFolderBack(node);
        });
        assertThat(drill.awaitWithheld("are copies").remedy()).contains("declare-moved");
        drill.run("admin", "declare-moved").ok();
        drill.playMinute();
        drill.assertUnchanged();

        drill.restartAll(drill::saveFolder);
        drill.awaitSettled();
        Instant lost = drill.now();
        drill.playMinute();
        drill.restartAll(drill::putFolderBack);
        drill.awaitWithheld("are copies");
        drill.assertTakesNoEvents();
        assertThat(drill.latest()).isEmpty();
        assertThat(drill.readStatus(lost)).isEqualTo(503);
        drill.abandonToday();
        assertThat(drill.readStatus(lost)).isEqualTo(404);
        drill.assertUnchanged(START, lost.minus(ofMinutes(1)));
    }

    /** The operator's mistake hides this rollback, as images of whole disks would. */
    @Test
    void aMinuteThatIsPublishedAgainAfterAnUnseenRollbackHasOtherNoise() throws IOException {
        drill.restartAll(drill::saveFolder);
        drill.awaitSettled();
        Instant forked = drill.now();
        drill.setClock(forked.plus(ofMinutes(1)));
        List<Long> first = countsOncePublished(forked);

        drill.restartAll(drill::putFolderBack);
        drill.awaitWithheld("are copies");
        drill.run("admin", "declare-moved").ok();
        drill.setClock(forked.plus(ofMinutes(1)));
        List<Long> second = countsOncePublished(forked);

        drill.assertUnchanged();
        // Nobody played in either, so only noise can differ. One key's two values agree with a chance under a tenth.
        assertThat(IntStream.range(0, first.size()).filter(key -> first.get(key).equals(second.get(key))))
                .hasSizeLessThan(first.size() / 2);
    }

    private List<Long> countsOncePublished(Instant minute) {
        drill.await("the release of " + minute, () -> drill.latest().equals(Optional.of(minute)));
        return Json.MAPPER
                .readTree(drill.lookUp(minute).text())
                .required("rows")
                .valueStream()
                .map(row -> row.required("count").asLong())
                .toList();
    }

    @Test
    void oldCopiesOfMostDataFoldersHaltTheCluster() throws IOException {
        drill.restartAll(node -> {
            drill.saveDisk(node);
            drill.rollBack(node, "");
        });
        drill.awaitWithheld("are copies");
        drill.run("admin", "declare-moved").ok();
        drill.playMinute();
        drill.awaitSettled();

        Instant lost = drill.now();
        drill.restartAll(drill::saveDisk);
        drill.awaitSettled();
        LocalNode absent = drill.node("n3");
        absent.kill();
        drill.send(200);
        drill.restartAll(node -> drill.rollBack(node, ""));
        absent.start();
        drill.awaitWithheld("are copies");
        drill.assertTakesNoEvents();
        drill.abandonToday();
        drill.assertUnchanged(START, lost.minus(ofMinutes(1)));
    }

    @Test
    void aDamagedWitnessIsWrittenAnewAndStillShowsARollback() throws IOException {
        LocalNode stricken = drill.node("n1");
        Path witness = stricken.directory().witness();
        drill.restart(List.of(stricken), node -> {
            damage(witness);
            Files.write(node.directory().roster(), new byte[0]);
        });
        drill.cluster.awaitReady();
        assertThat(Drill.hasLogged(stricken, "witness is damaged")).isTrue();
        drill.playMinute();

        drill.restartAll(drill::saveDisk);
        drill.awaitSettled();
        drill.playMinute();
        drill.assertUnchanged();

        drill.restartAll(node -> drill.rollBack(node, ""));
        assertHalted(MIDNIGHT.plus(ofMinutes(2)));
    }

    @Test
    void aBackupHoldsTheEndOfTheDayThatTheDisksWereRolledBackInto() throws IOException {
        Path backups = rollBackIntoADayThatIsBackedUp();
        drill.run("admin", "restore", backups).ok();
        drill.assertUnchanged();
    }

    @Test
    void anInterruptedOrDamagedRestoreLeavesTheShorterDayReadable() throws IOException {
        Path backups = rollBackIntoADayThatIsBackedUp();
        assertThatThrownBy(() -> upload(backups, "2026-03-06.plan", "2026-03-06.plan"))
                .hasMessageContaining("keeps its shorter");
        upload(backups, "2026-03-06.0", "2026-03-06.0");
        drill.assertUnchanged(START, MIDNIGHT);

        List<Path> twoShards =
                List.of(backups.resolve("2026-03-06/2026-03-06.5"), backups.resolve("2026-03-06/2026-03-06.6"));
        for (Path file : twoShards) {
            damage(file);
        }
        drill.run("admin", "restore", backups).failsWith("2 of its 48", "keeps the earlier end");
        assertThatThrownBy(() -> upload(backups, "2026-03-06.plan", "2026-03-06.plan"))
                .hasMessageContaining("keeps its shorter");
        drill.assertUnchanged(START, MIDNIGHT);
        assertThat(drill.readStatus(MIDNIGHT.plus(ofMinutes(1)))).isEqualTo(503);

        // The same bit is flipped back, and parity rebuilds the other file.
        damage(twoShards.getFirst());
        drill.run("admin", "restore", backups).ok();
        drill.assertUnchanged();
    }

    private Path rollBackIntoADayThatIsBackedUp() throws IOException {
        drill.restartAll(drill::saveDisk);
        drill.awaitSettled();
        drill.playMinute();
        Instant tomorrow = MIDNIGHT.plus(Duration.ofDays(1));
        drill.publishUntil(tomorrow);
        Path backups = work.resolve("backups");
        drill.run("admin", "backup", backups).ok();

        drill.restartAll(node -> drill.rollBack(node, ""));
        assertHalted(tomorrow.minus(ofMinutes(1)));
        drill.abandonToday();
        return backups;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneSurvivorOfThreeBecomesTheControllerAndTheClusterGrowsBack(boolean oneReturns) throws IOException {
        LocalNode survivor = drill.node("n1");
        Path folder = survivor.directory().root();
        drill.node("n2").kill();
        drill.node("n3").kill();
        drill.run("status").failsWith("declare-controller-lost");
        drill.run("admin", "declare-controller-lost", folder).failsWith("in use");
        drill.restartAll(
                _ -> drill.run("admin", "declare-controller-lost", folder).ok());
        assertHalted(MIDNIGHT.plus(ofMinutes(1)));
        drill.assertUnchanged();

        if (!oneReturns) {
            drill.join("replace", "n2");
        }
        drill.join("replace", "n3");
        drill.abandonToday();
        if (oneReturns) {
            // It still holds the old controller's log.
            drill.node("n2").start();
        }
        drill.playUntilSettled(3);
        drill.awaitStatus("no problem", status -> status.problems().isEmpty());
        survivor.kill();
        drill.playMinute();
        drill.assertUnchanged();
    }

    @Test
    void emptiedDisksForgetAReplacementAndRepairFindsItAgain() throws IOException {
        drill.node("n3").kill();
        drill.join("replace", "n3");
        drill.playUntilSettled(3);
        drill.await("the roster on disk", () -> drill.running().stream().noneMatch(node -> rosterNames(node, "n3")));
        Instant newest = drill.latest().orElseThrow();
        drill.restartAll(LocalNode::wipe);
        assertHalted(newest);
        drill.run("admin", "abandon-day", "2036-03-06", "--no-backup").failsWith("Only today");
        drill.run("admin", "token", "list").failsWith(Progress.UNCLAIMED_REASON);
        drill.abandonToday("--no-backup");
        assertThat(drill.playUntilSettled(3).nodes()).allMatch(node -> node.counterCopies() == 48);
    }

    @Test
    void withTwoDisksOfThreeEmptiedTheThirdNodeRefillsThem() throws IOException {
        LocalNode survivor = drill.node("n1");
        drill.restart(List.of(drill.node("n2"), drill.node("n3")), LocalNode::wipe);
        drill.run("status").failsWith("declare-controller-lost");
        drill.await("the reason in the log", () -> Drill.hasLogged(drill.node("n2"), "too few copies are intact"));
        assertThat(drill.latest()).isEmpty();
        drill.assertUnchanged();

        drill.restart(
                List.of(drill.node("n2")),
                emptied -> drill.run(
                                "admin",
                                "declare-controller-lost",
                                emptied.directory().root())
                        .failsWith("holds no sound copy"));
        goOnFrom(survivor);
        assertHalted(MIDNIGHT.plus(ofMinutes(1)));
        drill.assertUnchanged();
        drill.abandonToday();
        drill.playUntilSettled(3);
        survivor.kill();
        drill.playMinute();
        drill.assertUnchanged();
    }

    @Test
    void aSurvivorThatLacksADayCostsNothingWhileAnotherNodeHasIt() throws IOException {
        LocalNode behind = drill.node("n2");
        LocalNode whole = drill.node("n1");
        behind.kill();
        Instant later = MIDNIGHT.plus(Duration.ofDays(2));
        drill.publishUntil(later);
        drill.playMinute();
        drill.node("n3").kill();

        drill.run("admin", "declare-controller-lost", behind.directory().root())
                .failsWith("n1 holds more of the controller than n2");
        whole.kill();
        goOnFrom(behind);
        whole.start();
        Path former = whole.directory().data().resolve("former-controller");
        drill.await("the copy to be set aside", () -> Drill.hasLogged(whole, "so that is kept in"));
        behind.kill();
        whole.kill();
        Path present = whole.directory().data().resolve("raft/0");
        Directories.deleteTree(present);
        Files.move(Directories.list(former).getFirst(), present);
        goOnFrom(whole);
        drill.awaitWithheld(ROLLED_BACK);
        drill.assertUnchanged();
    }

    private void goOnFrom(LocalNode survivor) throws IOException {
        drill.restart(
                List.of(survivor),
                _ -> drill.run(
                                "admin",
                                "declare-controller-lost",
                                survivor.directory().root())
                        .ok());
    }

    @Test
    void countsLostOnEveryNodeAreNamedAndComeBackFromABackup() throws IOException {
        Path backups = work.resolve("backups");
        drill.run("admin", "backup", backups).ok();
        // Only a snapshot lets the ledgers drop the rows from which the counters would start again.
        drill.await("the first rows to go", () -> {
            drill.publishUntil(drill.now().plus(Duration.ofDays(1)));
            drill.awaitCheckpoints();
            drill.playMinute();
            return Eventually.holdsWithin(Duration.ofSeconds(3), this::firstRowsAreGone);
        });
        drill.restartAll(node -> Directories.deleteTree(node.directory().data().resolve("counter")));
        drill.pushClock(drill.now().plus(ofMinutes(1)));
        assertThat(drill.awaitWithheld("Too few copies").remedy()).contains("abandon-day");
        assertThat(drill.readStatus(START)).isEqualTo(503);

        drill.abandonToday();
        assertThat(drill.awaitStatus("settling", Status::settled).problems())
                .anyMatch(problem -> problem.contains("admin restore"));
        drill.run("admin", "restore", backups).ok();
        drill.assertUnchanged(START, MIDNIGHT.minus(ofMinutes(1)));
        assertThat(drill.readStatus(MIDNIGHT)).isEqualTo(503);

        drill.join("replace", "n1");
        drill.awaitStatus(
                "the move", status -> status.settled() && status.nodes().size() == 3);
        drill.node("n1").kill();
        drill.playMinute();
        drill.assertUnchanged(START, MIDNIGHT.minus(ofMinutes(1)));
    }

    @Test
    void backupsSucceedOnceALostShardIsGivenUpAndTakeItWhenItReturns() throws IOException {
        Path before = work.resolve("before");
        Path after = work.resolve("after");
        drill.run("admin", "backup", before).ok();
        drill.awaitCheckpoints();
        drill.restartAll(node -> Files.deleteIfExists(node.directory().data().resolve("counter/5/2026-03-05.archive")));
        drill.awaitStatus(
                "the loss",
                status -> status.settled()
                        && status.problems().stream().anyMatch(problem -> problem.contains("accepts the loss")));
        drill.run("admin", "give-up-days").ok();
        drill.awaitStatus("no problem", status -> status.problems().isEmpty());
        assertThat(drill.run("admin", "backup", after).ok()).contains("2026-03-05 is backed up");
        Path lost = after.resolve("2026-03-05/2026-03-05.5");
        assertThat(lost).doesNotExist();
        drill.run("admin", "restore", after).ok();

        drill.run("admin", "restore", before).ok();
        drill.assertUnchanged();
        drill.await("the shard to be backed up again", () -> {
            drill.run("admin", "backup", after).ok();
            return Files.exists(lost);
        });
    }

    @Test
    void countsFromUnderAnotherSecretAreNeverServed() throws IOException {
        drill.awaitCheckpoints();
        // With the witnesses gone too, the same cluster is made again, and draws other secrets.
        drill.restartAll(node -> {
            drill.saveDisk(node);
            node.wipe();
            Files.delete(node.directory().witness());
        });
        drill.awaitWithheld("an earlier cluster");
        drill.run("admin", "begin", "--first-start").ok();
        drill.awaitSettled();
        drill.pushClock(drill.now());
        drill.await("the release", () -> drill.latest().equals(Optional.of(MIDNIGHT)));

        drill.restartAll(node -> drill.rollBack(node, "counter"));
        drill.pushClock(drill.now().plus(ofMinutes(1)));
        assertThat(drill.awaitWithheld("Too few copies").remedy()).contains("another secret");
        assertThat(drill.run("status").ok()).contains("secret that the controller does not have");
        assertThat(drill.readStatus(MIDNIGHT)).isEqualTo(503);
        assertThat(drill.readStatus(START)).isEqualTo(503);
        drill.abandonToday();
    }

    private void assertHalted(Instant lost) {
        Status.Withheld withheld = drill.awaitWithheld(ROLLED_BACK);
        assertThat(withheld.reason()).contains(lost.toString());
        for (LocalNode node : drill.running()) {
            Api analyst = drill.cluster.api(node, Role.ANALYST);
            drill.await(node.id(), () -> analyst.get("/healthz").status() == 200);
            assertThat(analyst.get("/v1/releases/latest").status()).isEqualTo(503);
        }
        assertThat(drill.readStatus(lost)).isEqualTo(503);
    }

    private static void damage(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
    }

    private boolean firstRowsAreGone() {
        try {
            return Directories.filesUnder(drill.cluster.directory()).stream()
                    .noneMatch(file -> file.endsWith("0".repeat(19) + ".chunks"));
        } catch (IOException changedMeanwhile) {
            return false;
        }
    }

    private static boolean rosterNames(LocalNode holder, String node) {
        try {
            return RosterKeeper.load(
                            ClusterDirectory.readConfig(holder.directory().config()),
                            holder.directory().roster())
                    .node(node)
                    .isPresent();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void upload(Path backups, String file, String as) throws IOException {
        Path path = backups.resolve(file.substring(0, 10)).resolve(file);
        Path authority = new ClusterDirectory(drill.cluster.directory()).admin().resolve(Certificates.AUTHORITY_KEY);
        byte[] key = BackupCipher.fileKey(
                BackupCipher.encapsulation(new ByteArrayInputStream(Files.readAllBytes(path)))
                        .orElseThrow(),
                Certificates.readKey(authority));
        drill.api(Role.OPERATOR)
                .upload(
                        "/v1/backups/" + as,
                        path,
                        Map.of(DayBackups.KEY_HEADER, HexFormat.of().formatHex(key)));
    }
}
