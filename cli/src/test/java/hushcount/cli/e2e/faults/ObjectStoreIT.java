package hushcount.cli.e2e.faults;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.e2e.Cli;
import hushcount.cli.e2e.Drill;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Lengthy;
import hushcount.fixtures.LoopDisk;
import hushcount.formats.Minutes;
import hushcount.server.admin.Status;
import hushcount.server.backup.continuous.Checkpoint;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that backs itself up into a real object store, and what that is good for. */
@Lengthy
class ObjectStoreIT {
    private static final Instant START = Instant.parse("2026-03-05T23:58:00Z");
    private static final Instant MIDNIGHT = Instant.parse("2026-03-06T00:00:00Z");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    private ObjectStore store;

    @BeforeEach
    void startStore() throws IOException {
        store = new ObjectStore(work);
    }

    @AfterEach
    void stopStore() {
        Optional.ofNullable(store).ifPresent(ObjectStore::close);
    }

    @Test
    void theMorningOutlivesEveryMachine() throws IOException {
        try (Drill drill = start(3, "")) {
            for (int minute = 0; minute < 4; minute++) {
                drill.playMinute();
                awaitBackup(drill);
            }
            drill.await("the closed day", () -> store.names("days/").toString().contains("closed.plan"));
            store.bucket.delete(archiveInStore(7).orElseThrow());
            drill.playMinute();
            drill.await("the deleted archive's return", () -> archiveInStore(7).isPresent());
            drill.node("n1").kill();
            drill.playMinute();
            awaitBackup(drill);
            Instant lost = drill.now();
            store.pause();
            playMinuteWithoutTheStore(drill);

            loseEveryMachine(drill);
            store.resume();
            assertThat(operator(drill, "restore", store.url).ok())
                    .contains("2026-03-05 is restored", "2026-03-06 is left out");
            drill.assertUnchanged(START, MIDNIGHT.minus(ofMinutes(1)));
            drill.run("admin", "abandon-day").ok();
            assertThat(drill.readStatus(MIDNIGHT))
                    .as("a minute that may yet be restored")
                    .isEqualTo(503);
            assertThat(operator(drill, "restore", store.url).ok()).contains("up to " + lost.minus(ofMinutes(1)));
            drill.assertUnchanged(START, lost.minus(ofMinutes(1)));
            drill.run("admin", "give-up-days").ok();
            drill.await("the answer that it is lost", () -> drill.readStatus(lost) == 404);
            drill.assertTakesNoEvents();
            assertThat(drill.awaitStatus("the other writer", status -> status.otherStoreWriter() != null)
                            .settled())
                    .isFalse();
            assertThat(store.names("days/2026-03-06"))
                    .as("before the takeover")
                    .noneMatch(name -> name.contains("closed"));
            drill.run("admin", "take-over-store").ok();

            drill.setClock(MIDNIGHT.plus(ofDays(1)));
            drill.playMinute();
            awaitBackup(drill);
            drill.await(
                    "archives in place of the old logs",
                    () -> store.names("counts/").stream()
                            .noneMatch(name -> name.contains("/logs/") && !name.contains("2026-03-07")));
            drill.assertUnchanged(START, lost.minus(ofMinutes(1)));
        }
    }

    @Test
    void aRevocationReachesTheStoreWhileTheCataloguesUploadIsStuck() throws IOException {
        try (Drill drill = start(1, "")) {
            drill.playMinute();
            awaitBackup(drill);
            // The upload goes through this file, and opening a pipe that nobody reads never returns.
            LoopDisk.run("mkfifo " + drill.node("n1").directory().data().resolve("store-upload"));
            Path catalogue = Files.writeString(work.resolve("catalogue.csv"), "track,title\ntrk,One\n");

            orderAndAwaitTheControllersFile(drill, "admin", "catalogue", "store", catalogue);
            orderAndAwaitTheControllersFile(drill, "admin", "token", "revoke", "ingest");
            orderAndAwaitTheControllersFile(drill, "admin", "token", "revoke", "analyst");
            assertThat(store.names("2")).noneMatch(name -> name.endsWith(".catalogue"));
            drill.node("n1").kill();
        }
    }

    private void orderAndAwaitTheControllersFile(Drill drill, Object... command) {
        Set<String> before = store.names("2");
        drill.run(command).ok();
        drill.await("the controller's next file", () -> !before.containsAll(store.names("2")));
    }

    @Test
    void oldDaysLeaveTheNodesAndReadTheSame() throws IOException {
        store.turnVersioningOn();
        // All that 4.0.0 leaves of an expired day.
        String remnant = "days/2026-03-01.0123456789ab.2359.closed.plan";
        store.bucket.put(remnant, new byte[1]);
        store.hide(remnant);
        try (Drill drill = start(3, "store.local_days = 1\n")) {
            drill.playMinute();
            drill.playMinute();
            awaitBackup(drill);
            // The day must not leave the nodes until this has been sent again.
            store.bucket.delete(store.names("counts/").stream()
                    .filter(name -> name.contains("/archives/"))
                    .findFirst()
                    .orElseThrow());
            drill.publishUntil(MIDNIGHT.plus(ofDays(1)));
            drill.playUntil("the first day has left", _ -> archivesOfFirstDay(drill) == 0);
            apply(drill, "").failsWith("Only the object store has");
            apply(drill, store.settings().replace("/prod", "/other")).failsWith("lacks 2026-03-05");
            apply(drill, store.settings().replace("//backups", "//mistyped")).failsWith("must answer");

            drill.assertUnchanged();
            assertThat(archivesOfFirstDay(drill)).isPositive();
            drill.restartAll(_ -> {});
            drill.await("an empty cache", () -> archivesOfFirstDay(drill) == 0);
            drill.awaitSettled();
            drill.node("n3").kill();
            drill.assertUnchanged();
            drill.node("n3").start();

            apply(drill, store.settings()).ok();
            drill.await("the day is back", () -> archivesOfFirstDay(drill) == 3 * 48);

            apply(drill, store.settings() + "retention.days = 2\n").ok();
            drill.publishUntil(MIDNIGHT.plus(ofDays(2)));
            drill.playUntil(
                    "the expired day is deleted",
                    _ -> !store.hasVersionOf("counts/2026-03-05") && !store.hasVersionOf("days/2026-03-05"));
            assertThat(store.names("days/2026-03-06")).hasSize(2);
            assertThat(store.hasDataOf(remnant)).isFalse();
            drill.await("the end of the remnant's marker", () -> !store.hasVersionOf(remnant));
            drill.await(
                    "no marker that listings must step over",
                    () -> !store.hasDeleteMarkerIn("witness/") && !store.hasDeleteMarkerIn("days/"));
        }
    }

    @Test
    void aDayThatHasLeftTheNodesIsBackedUpByHandAndRestoredWithoutTheStore() throws IOException {
        try (Drill drill = start(1, "store.local_days = 1\n")) {
            drill.playMinute();
            drill.publishUntil(MIDNIGHT.plus(ofDays(1)));
            drill.playUntil("the first day has left", _ -> archivesOfFirstDay(drill) == 0);
            drill.run("admin", "backup", "by-hand", "--day", "2026-03-05").ok();

            store.pause();
            drill.run("admin", "restore", "by-hand").ok();
            drill.restartAll(_ -> {});
            drill.awaitSettled();
            drill.assertUnchanged();
            apply(drill, "").ok();
        }
    }

    @Test
    void aStoreThatIsOneReleaseBehindGivesBackTheRestOfALostShard() throws IOException {
        try (Drill drill = start(1, "")) {
            drill.playMinute();
            drill.publishUntil(MIDNIGHT);
            drill.playMinute();
            drill.playMinute();
            awaitBackup(drill);
            Instant lost = drill.now();
            Files.delete(drill.node("n1").directory().storeCredentials());
            playMinuteWithoutTheStore(drill);
            drill.restartAll(node -> {
                drill.saveFolder(node);
                drill.putFolderBack(node);
            });
            drill.awaitWithheld("are copies");
            drill.run("admin", "abandon-day").ok();
            Path shard = drill.node("n1").directory().data().resolve("counter/7/2026-03-06.archive");
            drill.await("the day's archive", () -> Files.exists(shard));
            drill.restartAll(node -> {
                Directories.deleteTree(shard.getParent());
                ObjectStore.giveCredentials(node);
            });
            drill.awaitStatus("the loss", status -> status.problems().toString().contains("no node that is up holds"));

            assertThat(operator(drill, "restore", store.url).ok())
                    .contains("up to " + lost.minus(ofMinutes(1)) + ", is restored");
            drill.assertUnchanged(START, lost.minus(ofMinutes(1)));
            assertThat(drill.readStatus(lost)).isEqualTo(503);
        }
    }

    @Test
    void aWholeDayThatWasSavedByHandIsRestoredBesideTheStoresPartOfIt() throws IOException {
        try (Drill drill = start(1, "")) {
            drill.playMinute();
            awaitBackup(drill);
            Files.delete(drill.node("n1").directory().storeCredentials());
            playMinuteWithoutTheStore(drill);
            drill.await(
                    "the backup by hand",
                    () -> operator(drill, "backup", store.url).out().contains("2026-03-05 is backed up"));

            loseEveryMachine(drill);
            ObjectStore.giveCredentials(drill.node("n1"));
            assertThat(operator(drill, "restore", store.url).ok())
                    .contains("up to " + START + ", is restored", "2026-03-05 is restored");
            drill.assertUnchanged();
        }
    }

    @Test
    void aSecondLossRestoresTheAbandonedDayAndChoosesNoHistoryUnasked() throws IOException {
        try (Drill drill = start(1, "")) {
            String confirm = "--confirm=restore,abandon-day,give-up-days,take-over-store";
            drill.playMinute();
            awaitBackup(drill);
            loseEveryMachine(drill);
            operator(drill, "recover", confirm).ok();
            drill.await(
                    "the closed day alone",
                    () -> store.names("days/").stream().allMatch(name -> name.contains("closed")));
            loseEveryMachine(drill);
            operator(drill, "recover", confirm).ok();
            drill.assertUnchanged();

            Checkpoint own = Checkpoint.listIn(store.bucket).last();
            store.bucket.put(new Checkpoint(own.minute() + 1, "0123456789ab", true).planName(), new byte[1]);
            Cli.Run unasked = operator(drill, "restore", store.url);
            unasked.failsWith("parts failed");
            assertThat(unasked.err()).contains(own.history(), "0123456789ab", "--history");
            operator(drill, "restore", store.url, "--history", own.history()).ok();
        }
    }

    @Test
    void aReplicaThatLacksAPieceOfItsNewestReleaseGivesBackTheOneBefore() throws IOException {
        try (Drill drill = start(1, "")) {
            drill.playMinute();
            awaitBackup(drill);
            Path copy = work.resolve("copy");
            List<String> earlier = Stream.of("days/", "counts/")
                    .flatMap(part -> store.names(part).stream())
                    .toList();
            for (String name : earlier) {
                try (InputStream object = store.bucket.get(name)) {
                    Files.createDirectories(copy.resolve(name).getParent());
                    Files.copy(object, copy.resolve(name));
                }
            }
            Cli.Run fromFolder = operator(drill, "restore", copy.toString());
            fromFolder.failsWith("parts failed");
            assertThat(fromFolder.err()).contains("2026-03-05 is not restored", "into a bucket");

            drill.playMinute();
            awaitBackup(drill);
            loseEveryMachine(drill);
            for (String name : earlier) {
                store.bucket.put(name, copy.resolve(name));
            }
            store.bucket.delete(archiveInStore(7).orElseThrow());
            Cli.Run restore = operator(drill, "restore", store.url);
            restore.failsWith("parts failed");
            assertThat(restore.err()).contains("Counter shard 7");
            drill.assertUnchanged(START, START);
        }
    }

    @Test
    void aSilentStoreHoldsReleasesBackButNoEvents() throws IOException {
        try (Drill drill = start(3, "")) {
            drill.playMinute();
            store.pause();
            drill.send(100);
            drill.setClock(drill.now().plus(ofMinutes(1)));
            assertThat(drill.awaitWithheld("only the object store").halted()).isFalse();
            assertThat(drill.latest()).contains(START);
            drill.send(100);
            drill.restart(List.of(drill.node("n2")), _ -> {});
            store.resume();
            drill.playMinute();
            drill.awaitSettled();
            store.pause();

            drill.restartAll(_ -> {});
            drill.awaitSettled();
            drill.setClock(drill.now().plus(ofMinutes(1)));
            assertThat(drill.awaitWithheld("only the object store").halted()).isFalse();
            assertThat(drill.latest())
                    .as("the latest minute of disks that may have been put back")
                    .isEmpty();
            assertThat(drill.readStatus(drill.now().minus(ofMinutes(1))))
                    .as("a minute that such disks may have lost")
                    .isEqualTo(503);
            drill.send(100);
            drill.run("admin", "recover", "--confirm", "skip-store-check").ok();
            drill.playMinute();
            drill.run("admin", "skip-store-check").failsWith("No release waits");
            assertThat(drill.run("admin", "audit").ok()).contains("skip-store-check");
            drill.awaitStatus(
                    "the store's problem",
                    status -> status.problems().toString().contains("object store is not up to date"));

            drill.restartAll(_ -> {});
            store.resume();
            drill.awaitSettled();
            drill.playMinute();
            awaitBackup(drill);
            drill.assertUnchanged();
        }
    }

    @Test
    void aLeaderWithoutTheKeysHandsOverToANodeThatHasThem() throws IOException {
        try (Drill drill = start(3, "")) {
            drill.playMinute();
            String leader = drill.awaitStatus("a leader", _ -> true).controller();
            Files.delete(drill.node(leader).directory().storeCredentials());
            drill.playMinute();
            awaitBackup(drill);
            drill.assertUnchanged();
        }
    }

    @Test
    void aClusterWhoseFolderIsTakenOverHaltsUntilItTakesItBack() throws IOException {
        try (Drill drill = start(1, "")) {
            drill.playMinute();
            store.bucket.put("writers/000000001.0123456789abcdef", new byte[0]);
            drill.setClock(drill.now().plus(ofMinutes(1)));
            drill.awaitWithheld("has been replaced");
            drill.awaitStatus(
                    "the halt",
                    status -> status.withheld() != null && status.withheld().halted());
            drill.assertTakesNoEvents();
            operator(drill, "recover", "--confirm=restore,abandon-day,give-up-days,take-over-store")
                    .failsWith("has been replaced");

            drill.run("admin", "take-over-store").ok();
            drill.playMinute();
            awaitBackup(drill);
            drill.assertUnchanged();
        }
    }

    @Test
    void aDiskImageThatIsPutBackHaltsTheCluster() throws IOException {
        Path image = work.resolve("image");
        try (LoopDisk disk = new LoopDisk(work, "xfs");
                Drill drill = start(1, "")) {
            drill.restartAll(node -> LoopDisk.run(
                    "mv \"$1\" \"$2/n1\" && ln -s \"$2/n1\" \"$1\"",
                    node.directory().root(),
                    disk.root()));
            drill.awaitWithheld("are copies");
            drill.run("admin", "declare-moved").ok();
            drill.playMinute();
            drill.publishUntil(MIDNIGHT);
            drill.playMinute();
            drill.restartAll(_ -> disk.saveImage(image));
            drill.awaitSettled();
            drill.run("admin", "token", "create", "late", "--role", "analyst").ok();
            drill.playMinute();
            drill.playMinute();
            assertThat(store.names("witness/").toString())
                    .as("the marks, once a release can be read")
                    .contains((Minutes.of(drill.now().toEpochMilli()) - 1) + ".");
            awaitBackup(drill);

            drill.restartAll(_ -> disk.putImageBack(image));
            drill.awaitWithheld("rolled back");
            drill.assertTakesNoEvents();
            operator(drill, "recover", "--confirm=abandon-day,restore,give-up-days,take-over-store")
                    .ok();
            drill.awaitSettled();
            drill.assertUnchanged();
            assertThat(drill.run("admin", "token", "list").ok()).contains("late");
        }
    }

    @Test
    void theCommandsBackUpIntoAStoreAndRestoreFromIt() throws IOException {
        try (Drill drill = new Drill(work, 1, Drill.NOISY, START)) {
            drill.playMinute();
            drill.playMinute();
            ObjectStore.withCredentials(Cli.in(work))
                    .with("AWS_SECRET_ACCESS_KEY", "wrong")
                    .run("admin", "backup", store.url, "--dir", drill.cluster.directory())
                    .failsWith("HTTP 403");
            operator(drill, "backup", "s3://backups/prod").isMisuse("region");
            assertThat(operator(drill, "backup", store.url).ok()).contains("2026-03-05 is backed up");
            assertThat(operator(drill, "backup", store.url).ok()).contains("s3://backups/prod/ is up to date");
            store.bucket.delete("2026-03-05/2026-03-05.7");
            assertThat(operator(drill, "backup", store.url).err()).contains("2026-03-05.7 was damaged or missing");
            store.bucket.put("2026-03-05/2026-03-05.9", new byte[100]);

            loseEveryMachine(drill);
            Cli.Run restore = operator(drill, "restore", store.url);
            restore.ok();
            assertThat(restore.err()).contains("2026-03-05.9 is damaged or missing, and was rebuilt");
            drill.assertUnchanged();
        }
    }

    @Test
    void foldersFromBeforeAMoveFindTheNewStore() throws IOException {
        try (Drill drill = start(1, "")) {
            drill.playMinute();
            awaitBackup(drill);
            drill.restartAll(drill::saveFolder);
            drill.awaitSettled();
            drill.playMinute();
            awaitBackup(drill);
            Set<String> beforeTheMove = store.names("2");
            apply(drill, store.settings().replace("/prod", "/new")).ok();
            drill.await("the former store's note of it", () -> !store.names("2").equals(beforeTheMove));
            drill.playMinute();
            awaitBackup(drill);

            drill.restartAll(drill::putFolderBack);
            drill.awaitWithheld("are copies");
            drill.pushClock(drill.now());
            operator(drill, "recover", "--confirm", "restore,abandon-day,give-up-days,rehearsal")
                    .ok();
            drill.assertUnchanged();
        }
    }

    @Test
    void aTotalLossAfterAMoveIsRecoveredInOneRun() throws IOException {
        try (Drill drill = start(1, "")) {
            drill.playMinute();
            drill.playMinute();
            drill.playMinute();
            awaitBackup(drill);
            Set<String> beforeTheMove = store.names("2");
            apply(drill, store.settings().replace("/prod", "/new")).ok();
            drill.await("the former store's note of it", () -> !store.names("2").equals(beforeTheMove));
            drill.playMinute();
            awaitBackup(drill);
            assertThat(store.namesInFolder("new")).anyMatch(name -> name.endsWith("closed.plan"));

            loseEveryMachine(drill);
            operator(drill, "recover", "--confirm=restore,abandon-day,give-up-days,take-over-store")
                    .ok();
            drill.assertUnchanged();
        }
    }

    @Test
    void aRecoveryFromABackupByHandTakesTheRestFromTheStore() throws IOException {
        try (Drill drill = start(1, "")) {
            drill.run("admin", "backup", "by-hand").ok();
            drill.playMinute();
            awaitBackup(drill);

            loseEveryMachine(drill);
            String confirm = "--confirm=restore,abandon-day,give-up-days,take-over-store";
            drill.run("admin", "recover", "--backup", "by-hand", confirm).failsWith("may hold more");
            operator(drill, "recover", "--backup", "by-hand", confirm).ok();
            drill.assertUnchanged();
        }
    }

    @Test
    void noRecoveryAndNoRevocationEndsWellWhileNothingIsBackedUp() throws IOException {
        try (Drill drill = start(1, "")) {
            drill.playMinute();
            awaitBackup(drill);
            loseEveryMachine(drill);

            operator(drill, "recover", "--confirm=restore,abandon-day,give-up-days")
                    .failsWith("none is given");
            drill.assertUnchanged();
            drill.run("admin", "token", "revoke", "analyst").failsWith("take-over-store");
            assertThat(drill.readStatus(START)).isEqualTo(401);
            Instant midnight = drill.now().truncatedTo(ChronoUnit.DAYS).plus(ofDays(1));
            drill.setClock(midnight.plus(ofMinutes(1)));
            drill.awaitWithheld("belongs to another run");
            operator(drill, "recover", "--confirm=rehearsal").ok();
            drill.awaitStatus("a release without a mark", status -> midnight.equals(status.publishedMinute()));
            assertThat(store.names("writers/")).hasSize(1);

            operator(drill, "recover", "--confirm=take-over-store").ok();
            assertThat(drill.run("status").out()).doesNotContain("take-over-store");
            drill.run("admin", "token", "revoke", "ingest").ok();
        }
    }

    @Test
    void aRevokedTokenEndsAgainWithoutARestore() throws IOException {
        try (Drill drill = start(1, "")) {
            drill.playMinute();
            drill.restartAll(drill::saveFolder);
            drill.awaitSettled();
            drill.run("admin", "token", "revoke", "analyst").ok();
            drill.run("admin", "new-join-secret").ok();
            drill.await("the store's marks", () -> store.names("revoked/").size() == 2);

            drill.restartAll(drill::putFolderBack);
            drill.awaitWithheld("are copies");
            drill.await("the refusal", () -> drill.readStatus(START) == 401);
            assertThat(drill.run("admin", "token", "list").ok()).contains("ingest");
            drill.await(
                    "the retirement",
                    () -> drill.run("admin", "audit").ok().contains("retire-certificates join secrets"));

            // These folders may as well be a rehearsal's, beside originals that obey the store's marks.
            Set<String> marks = store.names("revoked/");
            drill.run("admin", "token", "revoke", "ingest").failsWith("until the halt ends");
            drill.run("admin", "abandon-day").ok();
            drill.awaitStatus("the first look at the folder", Status::needsStoreTakeover);
            assertThat(store.names("revoked/")).isEqualTo(marks);
        }
    }

    private Drill start(int nodes, String moreSettings) throws IOException {
        Drill drill = new Drill(work, nodes, Drill.NOISY + store.settings() + moreSettings, START);
        for (LocalNode node : drill.running()) {
            ObjectStore.giveCredentials(node);
        }
        return drill;
    }

    static void loseEveryMachine(Drill drill) throws IOException {
        drill.restart(drill.cluster.nodes(), node -> {
            TotalLossIT.makeUnused(node);
            TotalLossIT.changeGenesis(
                    node.directory().config(), "testClockMillis", drill.now().toEpochMilli());
        });
        drill.awaitWithheld("an earlier cluster");
    }

    private static void playMinuteWithoutTheStore(Drill drill) {
        drill.send(1500);
        drill.setClock(drill.now().plus(ofMinutes(1)));
        drill.awaitWithheld("only the object store");
        drill.run("admin", "skip-store-check").ok();
        drill.publishUntil(drill.now());
    }

    private static void awaitBackup(Drill drill) {
        Instant newest = drill.now().minus(ofMinutes(1));
        drill.awaitStatus("the backup of " + newest, status -> newest.equals(status.backedUpMinute()));
    }

    private Optional<String> archiveInStore(int shard) {
        return store.names("counts/").stream()
                .filter(name -> name.contains("/archives/" + shard + "."))
                .findFirst();
    }

    private static long archivesOfFirstDay(Drill drill) {
        return drill.running().stream()
                .flatMap(node -> IntStream.range(0, 48)
                        .mapToObj(shard -> node.directory().data().resolve("counter/" + shard + "/2026-03-05.archive")))
                .filter(Files::exists)
                .count();
    }

    private Cli.Run apply(Drill drill, String moreSettings) throws IOException {
        return drill.run(
                "admin",
                "config",
                "apply",
                Files.writeString(work.resolve("settings.toml"), Drill.NOISY + moreSettings));
    }

    private Cli.Run operator(Drill drill, String... command) {
        return ObjectStore.withCredentials(Cli.in(work))
                .run(Stream.of(List.of("admin"), List.of(command), List.of("--dir", drill.cluster.directory()))
                        .flatMap(List::stream)
                        .toArray());
    }
}
