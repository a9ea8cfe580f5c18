package hushcount.cli.admin;

import static hushcount.cli.admin.DayFolder.nameOf;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.server.admin.DayBackups;
import hushcount.server.admin.Status;
import hushcount.server.store.AuthenticatedStream;
import hushcount.server.store.BackupCipher;
import hushcount.server.tls.Certificates;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a backup's files to the cluster. The nodes are given each file's own key, and never the key that opens them all.
 *
 * @param keyFile the authority's; backups of stored format 1 need none
 */
record Uploads(Api api, @Nullable Path keyFile) {
    private static final int CONFLICT = 409;
    private static final int PAST_RETENTION = 410;

    /**
     * Whether the answer to a plan leaves it out without that being a failure, which it then says. The cluster may have more of the day. Or
     * the day was not named, and has expired or is not over yet.
     */
    boolean leavesOut(Api.Response answer, LocalDate day, boolean named) {
        if (answer.status() == PAST_RETENTION && !named) {
            System.out.println(day + " is past the retention, and left out.");
        } else if (answer.status() == CONFLICT && !named && isNotOver(day)) {
            System.out.println(
                    day + " is left out: " + answer.json().path("detail").asString(""));
        } else if (answer.status() == 200 && answer.json().has(DayBackups.LEFT_OUT)) {
            System.out.println("A copy of " + day + " is left out: "
                    + answer.json().path(DayBackups.LEFT_OUT).asString(""));
        } else {
            return false;
        }
        return true;
    }

    /** By the clock, or because the cluster waits on that day. */
    private boolean isNotOver(LocalDate day) {
        Status status = api.status();
        return !BackupFolder.contentsOf(api).days().contains(day)
                && Stream.concat(
                                Stream.ofNullable(status.clock()),
                                Stream.ofNullable(status.withheld()).map(Status.Withheld::minute))
                        .anyMatch(time ->
                                LocalDate.ofInstant(time, ZoneOffset.UTC).equals(day));
    }

    Api.Response send(Path file, Map<String, String> options) throws IOException {
        return send(nameOf(file), file, options);
    }

    Api.Response send(String name, Path file, Map<String, String> options) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new Failure(file + " is missing");
        }
        Map<String, String> headers = new HashMap<>(options);
        fileKey(file)
                .ifPresent(
                        key -> headers.put(DayBackups.KEY_HEADER, HexFormat.of().formatHex(key)));
        return api.offer(BackupFolder.PATH + "/" + name, file, headers);
    }

    Path requireKey() {
        if (keyFile == null) {
            throw new Failure("it takes the cluster's admin/ca.key: give --dir or --key");
        }
        return keyFile;
    }

    private Optional<byte[]> fileKey(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            Optional<byte[]> encapsulation = BackupCipher.encapsulation(in);
            if (encapsulation.isEmpty()) {
                return Optional.empty();
            }
            return Optional.of(BackupCipher.fileKey(encapsulation.get(), Certificates.readKey(requireKey())));
        } catch (AuthenticatedStream.BrokenSealException e) {
            throw new Failure(file + " cannot be opened with " + keyFile, e);
        }
    }
}
