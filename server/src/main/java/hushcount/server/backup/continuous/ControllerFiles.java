package hushcount.server.backup.continuous;

import hushcount.formats.Json;
import hushcount.server.admin.DayBackups;
import hushcount.server.backup.SealedBackups;
import hushcount.server.bucket.Bucket;
import hushcount.server.control.link.ControllerLink;
import hushcount.server.control.orders.ControllerBackup;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Keeps the settings, tokens, audit log and catalogue in the store, as the files that any backup has. For one thread. */
final class ControllerFiles {
    private final SealedBackups backups;
    private final ControllerLink controller;
    private final Path scratch;
    private List<Object> written = List.of();

    ControllerFiles(SealedBackups backups, ControllerLink controller, Path scratch) {
        this.backups = backups;
        this.controller = controller;
        this.scratch = scratch;
    }

    void bringUpToDate(Round round) throws IOException {
        DayBackups.Contents contents = backups.contents();
        String file = contents.controller();
        if (file == null) {
            return;
        }
        List<Object> now = List.of(
                round.settings().address(),
                file,
                withoutTime(controller.backUp().join()));
        if (!now.equals(written) || !round.bucket().has(file)) {
            copy(file, round.bucket());
            written = now;
        }
        String catalogue = contents.catalogue();
        if (catalogue != null && !round.bucket().has(catalogue)) {
            copy(catalogue, round.bucket());
            for (String older :
                    DayBackups.namesIn(round.bucket()).headMap(catalogue).keySet()) {
                if (older.endsWith(DayBackups.CATALOGUE_SUFFIX)) {
                    round.bucket().delete(older);
                }
            }
        }
    }

    /** A restore goes by the day on which the file was taken, and not by the time. */
    private static JsonNode withoutTime(ControllerBackup backup) {
        ObjectNode members = Json.MAPPER.valueToTree(backup);
        return members.put(
                "taken", LocalDate.ofInstant(backup.taken(), ZoneOffset.UTC).toString());
    }

    private void copy(String file, Bucket bucket) throws IOException {
        try {
            try (OutputStream out = Files.newOutputStream(scratch)) {
                backups.export(file, out);
            }
            bucket.put(file, scratch);
        } finally {
            Files.deleteIfExists(scratch);
        }
    }
}
