package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.server.admin.DayBackups;
import hushcount.server.admin.DayBackups.RestoredController;
import hushcount.server.store.AuthenticatedStream;
import hushcount.server.store.BackupCipher;
import hushcount.server.tls.Certificates;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Puts a folder of backups back. The nodes are given each file's own key, and never the key that opens them all.
 *
 * @param keyFile the authority's; backups of stored format 1 need none
 */
record Restore(BackupFolder backups, Api api, @Nullable Path keyFile) {
    private record Merged(Path file, RestoredController answer) {}

    /** With no day chosen, takes every day that is here. */
    void run(List<LocalDate> chosen) throws IOException {
        DayBackups.Contents contents = backups.contents(api);
        List<LocalDate> days = chosen.isEmpty() ? backups.days() : chosen;
        List<Path> controllerFiles = backups.files(DayBackups.CONTROLLER_SUFFIX);
        if (days.isEmpty() && controllerFiles.isEmpty()) {
            throw new Failure(backups.root() + " holds no backup. Give the folder that 'admin backup' was given.");
        }
        Parts parts = new Parts("restored");
        // Revoked tokens and a larger budget must end first, since days take long.
        List<Merged> merged = new ArrayList<>();
        for (Path file : controllerFiles) {
            parts.attempt(String.valueOf(file.getFileName()), () -> merged.add(merge(file, true)));
        }
        for (Path file : backups.files(DayBackups.CATALOGUE_SUFFIX)) {
            parts.attempt(String.valueOf(file.getFileName()), () -> upload(file, Map.of()));
        }
        for (LocalDate day : days) {
            parts.attempt(day, () -> upload(day, contents.counterShardsOf(day)));
        }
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
        JsonNode answer = upload(file, Map.of(DayBackups.KEEP_TOKEN_HEADER, Boolean.toString(keepOwnToken)));
        return new Merged(file, Json.MAPPER.treeToValue(answer, RestoredController.class));
    }

    private void upload(LocalDate day, int fewestShards) throws IOException {
        upload(filesOf(day, fewestShards).getFirst(), Map.of());
        // Only the cluster can read from the plan how many shards the day has.
        List<Path> files = filesOf(day, backups.contents(api).counterShardsOf(day));
        for (Path file : files.subList(1, files.size())) {
            upload(file, Map.of());
        }
    }

    /** Fails if one is missing. */
    private List<Path> filesOf(LocalDate day, int counterShards) {
        List<Path> files = BackupFolder.files(day, counterShards).stream()
                .map(backups.folder(day)::resolve)
                .toList();
        for (Path file : files) {
            if (!Files.isRegularFile(file)) {
                throw new Failure(file + " is missing");
            }
        }
        return files;
    }

    private JsonNode upload(Path file, Map<String, String> options) throws IOException {
        Map<String, String> headers = new HashMap<>(options);
        fileKey(file)
                .ifPresent(
                        key -> headers.put(DayBackups.KEY_HEADER, HexFormat.of().formatHex(key)));
        return api.upload(BackupFolder.PATH + "/" + file.getFileName(), file, headers);
    }

    private Optional<byte[]> fileKey(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            Optional<byte[]> encapsulation = BackupCipher.encapsulation(in);
            if (encapsulation.isEmpty()) {
                return Optional.empty();
            }
            if (keyFile == null) {
                throw new Failure("it takes the cluster's admin/ca.key: give --dir or --key");
            }
            return Optional.of(BackupCipher.fileKey(encapsulation.get(), Certificates.readKey(keyFile)));
        } catch (AuthenticatedStream.BrokenSealException e) {
            throw new Failure(file + " cannot be opened with " + keyFile, e);
        }
    }
}
