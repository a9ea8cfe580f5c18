package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.formats.Minutes;
import hushcount.server.admin.DayBackups;
import hushcount.server.backup.continuous.Checkpoint;
import hushcount.server.settings.StoreAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Restores the days that a cluster has stored by itself. It sends only their plans, and waits until the nodes have fetched the rest. */
record CheckpointRestore(BackupPlace place, Uploads uploads, Parts parts) {
    private static final String NOT_THEIR_STORE =
            "the nodes fetch it themselves, and their settings do not name this store. Apply settings with it as store.url, and restore again.";

    /** Takes the newest day first. Returns the days for which a backup by hand in the same place is of no use. */
    Set<LocalDate> run(List<LocalDate> chosen, List<String> histories) throws IOException {
        NavigableMap<LocalDate, List<Checkpoint>> byDay = place.checkpoints().reversed().stream()
                .collect(Collectors.groupingBy(
                        stored -> LocalDate.ofEpochDay(stored.day()), TreeMap::new, Collectors.toList()));
        byDay.keySet().removeIf(day -> !chosen.isEmpty() && !chosen.contains(day));
        List<LocalDate> byHand = place.days();
        Set<LocalDate> settled = new HashSet<>();
        for (Map.Entry<LocalDate, List<Checkpoint>> stored : byDay.reversed().entrySet()) {
            LocalDate day = stored.getKey();
            if (place instanceof BackupBucket bucket) {
                List<Checkpoint> ofOne = ofOneHistory(day, stored.getValue(), histories);
                boolean restored = restoreEach(bucket, ofOne, !chosen.isEmpty());
                if (ofOne.isEmpty() || !byHand.contains(day) || (restored && place.seemsToHold(day, contents()))) {
                    settled.add(day);
                }
            } else if (!byHand.contains(day)) {
                parts.fail(
                        day,
                        "the nodes fetch it themselves, so copy this folder into a bucket, and restore from there.");
                settled.add(day);
            }
        }
        return settled;
    }

    /** None if the operator has yet to choose, since nothing here shows which history the readers saw. */
    private List<Checkpoint> ofOneHistory(LocalDate day, List<Checkpoint> newestFirst, List<String> histories) {
        Map<String, String> ends = new TreeMap<>();
        newestFirst.forEach(stored ->
                ends.putIfAbsent(stored.history(), stored.history() + " up to " + Minutes.format(stored.minute())));
        List<String> wanted = ends.keySet().stream()
                .filter(history -> ends.size() == 1 || histories.contains(history))
                .toList();
        if (wanted.size() != 1) {
            parts.fail(
                    day,
                    "several clusters have published it (" + String.join(", ", ends.values())
                            + "). Name the one that your readers saw with --history.");
            return List.of();
        }
        return newestFirst.stream()
                .filter(stored -> wanted.contains(stored.history()))
                .toList();
    }

    /** An earlier checkpoint may have a shard that the later ones lack. The cluster takes it only then. Returns whether one is in whole. */
    private boolean restoreEach(BackupBucket bucket, List<Checkpoint> newestFirst, boolean named) {
        for (Checkpoint checkpoint : newestFirst) {
            String name = Minutes.formatDay(checkpoint.day())
                    + (checkpoint.minute() == Minutes.lastOf(checkpoint.day())
                            ? ""
                            : ", up to " + Minutes.format(checkpoint.minute()) + ",");
            if (parts.attemptIfNeeded(name, () -> restore(bucket, checkpoint, named))
                    && contents()
                            .givenUpShardsOf(LocalDate.ofEpochDay(checkpoint.day()))
                            .isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private boolean restore(BackupBucket bucket, Checkpoint checkpoint, boolean named) throws IOException {
        StoreAddress ofNodes = contents().store();
        if (ofNodes == null) {
            throw new Failure(NOT_THEIR_STORE);
        }
        try {
            return send(bucket, checkpoint, named);
        } catch (Failure e) {
            // Another folder serves as well if it has the day, as after a move.
            throw ofNodes.namesSameFolderAs(bucket.address())
                    ? e
                    : new Failure(e.getMessage() + " Note that " + NOT_THEIR_STORE);
        }
    }

    private boolean send(BackupBucket bucket, Checkpoint checkpoint, boolean named) throws IOException {
        LocalDate day = LocalDate.ofEpochDay(checkpoint.day());
        Path plan = bucket.download(bucket.orSuccessor(checkpoint).planName());
        Map<String, String> options =
                Map.of(DayBackups.IN_STORE_HEADER, "true", DayBackups.DAY_NAMED_HEADER, Boolean.toString(named));
        Api.Response answer = uploads.send(day + ".plan", plan, options);
        while (answer.status() == DayBackups.SHARDS_FIRST) {
            Deadline.sleep(AdminCommand.POLL_PAUSE);
            answer = uploads.send(day + ".plan", plan, options);
        }
        if (uploads.leavesOut(answer, day, named)) {
            return false;
        }
        answer.require();
        return true;
    }

    private DayBackups.Contents contents() {
        return BackupFolder.contentsOf(uploads.api());
    }
}
