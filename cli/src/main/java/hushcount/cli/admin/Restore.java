package hushcount.cli.admin;

import static hushcount.cli.admin.DayFolder.nameOf;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.server.admin.DayBackups;
import hushcount.server.admin.DayBackups.RestoredController;
import hushcount.server.identity.NodeAddress;
import hushcount.server.settings.StoreAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Puts a folder of backups back. */
record Restore(BackupPlace place, BackupFolder backups, Uploads uploads) {
    private record Merged(Path file, RestoredController answer) {}

    /**
     * With no day chosen, takes every day that is here.
     *
     * @param histories the operator's choices for the days of which the store has several
     */
    void run(List<LocalDate> chosen, List<String> histories) throws IOException {
        Parts parts = new Parts("restored");
        runAround(parts, () -> {
            // The newest first, since an expired day that is back puts the erased ones after it in doubt.
            Set<LocalDate> remaining = new TreeSet<>(chosen.isEmpty() ? place.days() : chosen).descendingSet();
            remaining.removeAll(new CheckpointRestore(place, uploads, parts).run(chosen, histories));
            for (LocalDate day : remaining) {
                parts.attemptIfNeeded(day, () -> restore(place.checkOut(day), !chosen.isEmpty()));
            }
        });
    }

    void runWithoutDays() throws IOException {
        runAround(new Parts("restored"), () -> {});
    }

    /** Sends the controller's files until the operator's own token is known, and follows the settings to another store for it. */
    void bringBackTokenOf(Api operator) throws IOException {
        StoreAddress storeBefore = backups.contents(uploads.api()).store();
        for (Path file : backups.controllerFiles()) {
            try {
                merge(file, false);
            } catch (Failure e) {
                System.err.println(e.getMessage());
            }
            if (!AuthorityKey.isUnknown(operator)) {
                noteStoreOtherThan(storeBefore);
                return;
            }
        }
        StoreAddress other = noteStoreOtherThan(storeBefore)
                .orElseThrow(() -> new Failure(
                        "the cluster does not know your token, and %s did not bring it back. Restore a newer backup. If none has the token, run 'hushcount admin token create NAME --role operator', which takes admin/ca.key, and restore with that token."
                                .formatted(place)));
        try (BackupPlace next = new BackupBucket(other)) {
            new Restore(next, next.open(), uploads).bringBackTokenOf(operator);
        }
    }

    /** Tells of a further store, if the restored settings name one. */
    private Optional<StoreAddress> noteStoreOtherThan(@Nullable StoreAddress before) {
        Optional<StoreAddress> other = Optional.ofNullable(
                        BackupFolder.contentsOf(uploads.api()).store())
                .filter(store -> !store.equals(before))
                .filter(store -> !(place instanceof BackupBucket bucket
                        && bucket.address().equals(store)));
        other.ifPresent(store -> System.out.println(
                "The restored settings name the store '" + store + "', which may hold more. Restore from it too."));
        return other;
    }

    private void runAround(Parts parts, Parts.Work days) throws IOException {
        StoreAddress storeBefore = backups.contents(uploads.api()).store();
        List<Path> controllerFiles = backups.controllerFiles();
        if (place.days().isEmpty()
                && controllerFiles.isEmpty()
                && place.checkpoints().isEmpty()) {
            throw new Failure(place + " holds no backup. Give the folder that 'admin backup' was given.");
        }
        // Revoked tokens and a larger budget must end first, since days take long.
        List<Merged> merged = new ArrayList<>();
        for (Path file : controllerFiles) {
            parts.attempt(nameOf(file), () -> merged.add(merge(file, true)));
        }
        for (NodeAddress node : merged.stream()
                .flatMap(part -> part.answer().revokedCertificates().stream())
                .distinct()
                .toList()) {
            parts.attempt(
                    "the revocation of " + node.id() + "'s certificate",
                    () -> new CertificateSwap(uploads.api(), uploads.requireKey()).swap(node));
        }
        CatalogueRestore catalogues = new CatalogueRestore(place, uploads, parts);
        catalogues.restoreNewest();
        days.run();
        catalogues.restoreEditions();
        noteStoreOtherThan(storeBefore);
        finish(merged);
        parts.requireAll();
    }

    private void finish(List<Merged> merged) throws IOException {
        if (merged.isEmpty()) {
            System.err.println(
                    "No settings or tokens were restored. If the cluster has lost its own, apply the settings"
                            + " and revoke the tokens again now.");
            return;
        }
        merged.stream()
                .map(part -> part.answer().taken())
                .sorted()
                .forEach(taken ->
                        System.out.println("The cluster has the settings, tokens and audit log of " + taken + "."));
        merged.stream()
                .flatMap(part -> part.answer().renamedTokens().entrySet().stream())
                .distinct()
                .forEach(name -> System.out.printf(
                        "The backup's token %s works as %s, since its name was taken.%n",
                        name.getKey(), name.getValue()));
        merged.stream()
                .flatMap(part -> part.answer().returnedNodes().stream())
                .distinct()
                .forEach(node -> System.out.printf(
                        "%s is a member again. Unless 'hushcount status' shows it draining,"
                                + " run 'hushcount admin replace %s HOST'.%n",
                        node, node));
        System.out.println("Repeat any later change that 'hushcount admin audit' does not show.");
        if (merged.getLast().answer().halted()) {
            System.out.println("Releases are withheld. 'hushcount status' says why, and what to do.");
        }
        Optional<Merged> revoking =
                merged.stream().filter(part -> part.answer().ownTokenRevoked()).findFirst();
        if (revoking.isPresent()) {
            merge(revoking.get().file(), false);
            System.out.println("The token that this command used had been revoked, and is again. Set HUSHCOUNT_TOKEN to"
                    + " its successor.");
        }
    }

    private Merged merge(Path file, boolean keepOwnToken) throws IOException {
        JsonNode answer = uploads.send(
                        ControllerFileKeeper.usualNameOf(file),
                        file,
                        Map.of(DayBackups.KEEP_TOKEN_HEADER, Boolean.toString(keepOwnToken)))
                .require();
        return new Merged(file, Json.MAPPER.treeToValue(answer, RestoredController.class));
    }

    /** Sends every sound file of a day. Returns false if the day is left out. */
    private boolean restore(DayFolder folder, boolean named) throws IOException {
        Api.Response plan = null;
        try {
            plan = send(folder, folder.plan());
        } catch (Failure e) {
            // A cluster that has kept the plan can still take the shards.
            if (!backups.contents(uploads.api()).days().contains(folder.day())) {
                throw e;
            }
            System.err.println(e.getMessage());
        }
        if (plan != null && uploads.leavesOut(plan, folder.day(), named)) {
            return false;
        }
        boolean shardsFirst = plan != null && plan.status() == DayBackups.SHARDS_FIRST;
        if (plan != null && !shardsFirst) {
            plan.require();
        }
        // Only the cluster can read from the plan how many shards the day has.
        DayBackups.Contents contents = backups.contents(uploads.api());
        int shards = contents.counterShardsOf(folder.day());
        int failed = 0;
        for (int shard = 0; shard < shards; shard++) {
            Path file = folder.shard(shard);
            try {
                send(folder, file).require();
            } catch (Failure e) {
                if (!e.mayPass()
                        && !Files.exists(file)
                        && contents.givenUpShardsOf(folder.day()).contains(shard)) {
                    System.err.println(nameOf(file) + " was given up, and is not in this backup.");
                } else {
                    System.err.println(e.getMessage());
                    failed++;
                }
            }
        }
        if (failed > 0) {
            throw new Failure(failed + " of its " + shards + " counter shards failed, "
                    + (shardsFirst
                            ? "so the day keeps the earlier end that it had, or stays expired"
                            : "and the others are restored"));
        }
        if (shardsFirst) {
            send(folder, folder.plan()).require();
        }
        return true;
    }

    /** The cluster's answer to a file of a day, which is replaced or rebuilt if it is damaged. Fails if that does not help. */
    private Api.Response send(DayFolder folder, Path file) throws IOException {
        try {
            return sendSound(nameOf(file), file);
        } catch (Failure damage) {
            if (damage.mayPass()) {
                throw damage;
            }
            DayFolder second = folder.secondCopy();
            if (Files.exists(second.path())) {
                System.err.println(damage.getMessage() + " Taking the file in " + second.path() + ".");
                return send(second, second.path().resolve(nameOf(file)));
            }
            Path rebuilt = Files.createTempFile("hushcount-restore", "");
            try {
                if (folder.rebuild(file, rebuilt)) {
                    Api.Response answer = sendSound(nameOf(file), rebuilt);
                    System.err.println(file + " is damaged or missing, and was rebuilt. Back up again to replace it.");
                    return answer;
                }
            } catch (Failure | IOException othersToo) {
                damage.addSuppressed(othersToo);
            } finally {
                Files.delete(rebuilt);
            }
            throw damage;
        }
    }

    private Api.Response sendSound(String name, Path file) {
        try {
            Api.Response answer = uploads.send(name, file, Map.of());
            if (answer.status() == DayBackups.DAMAGED) {
                throw answer.refusal();
            }
            return answer;
        } catch (IOException e) {
            throw new Failure(file + " cannot be read", e);
        }
    }
}
