package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.server.admin.DayBackups;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Map;

/**
 * Carries a backup's files from one cluster to another that hashes keys alike.
 *
 * @param sourceKey the ca.key for which the source seals them
 * @param scratch holds one file at a time
 */
record DayTransfer(Api source, Path sourceKey, Api target, Path scratch) {
    /** A day that has only just closed is still being written to its archives. */
    private static final Duration FOR_ARCHIVE = Duration.ofHours(1);

    void copyCatalogue() throws IOException {
        String name = BackupFolder.contentsOf(source).catalogue();
        if (name != null) {
            send(name, Map.of()).require();
        }
    }

    void restore(LocalDate day) throws IOException {
        send(day + ".plan", Map.of()).require();
        copyShards(day);
    }

    /** The target keeps the day from its readers until it has every shard. */
    void importDay(LocalDate day, String inputDigest) throws IOException {
        Map<String, String> asImport = Map.of(DayBackups.IMPORT_HEADER, inputDigest);
        Api.Response answer = send(day + ".plan", asImport);
        if (answer.status() == DayBackups.SHARDS_FIRST) {
            copyShards(day);
            answer = send(day + ".plan", asImport);
        }
        answer.require();
    }

    private void copyShards(LocalDate day) throws IOException {
        int shards = BackupFolder.contentsOf(source).counterShardsOf(day);
        for (int shard = 0; shard < shards; shard++) {
            send(day + "." + shard, Map.of()).require();
        }
    }

    private Api.Response send(String name, Map<String, String> options) throws IOException {
        try {
            fetch(name);
            return new Uploads(target, sourceKey).send(name, scratch, options);
        } finally {
            Files.deleteIfExists(scratch);
        }
    }

    private void fetch(String name) throws IOException {
        Deadline deadline = Deadline.after(FOR_ARCHIVE);
        while (true) {
            try (OutputStream out = Files.newOutputStream(scratch)) {
                source.copy(BackupFolder.PATH + "/" + name, out);
                return;
            } catch (Failure e) {
                if (!e.mayPass() || deadline.passed()) {
                    throw e;
                }
                Deadline.sleep(AdminCommand.POLL_PAUSE);
            }
        }
    }
}
