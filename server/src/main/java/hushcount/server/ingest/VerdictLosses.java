package hushcount.server.ingest;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hushcount.formats.Json;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The days for which this node knows verdict totals to be lacking: its own, or a former member's. For one thread. */
final class VerdictLosses {
    private static final FileFormat FORMAT = new FileFormat("VLOS", 1);
    private static final int EVER = Integer.MIN_VALUE;
    private static final String CRASHED = "stopped abruptly, and may have lost its last two seconds";
    private static final String NEW_DISK = "started with an empty disk, and has lost what it had counted before";
    private static final String OLD_DISK =
            "started with an old copy of its disk, and has lost what it had counted since";
    private static final String DAMAGED = "found its totals damaged";
    private static final String DELETED = "found its totals deleted";
    private static final String LEFT = "has left the cluster with its share";

    private record Loss(String node, String cause, int firstDay, int lastDay) {}

    /**
     * @param lastDay the latest day that this node has seen
     * @param unlessClosed what a start that finds this file has lost from that day on; null after a clean stop
     * @param members the day on which each was first seen
     * @param starts of this node; none in stored formats 1 and 2
     * @param filedDays those that have a file of totals; unknown in stored formats 1 and 2
     */
    private record Saved(
            int lastDay,
            @Nullable String unlessClosed,
            Map<String, Integer> members,
            List<Loss> losses,
            @JsonSetter(nulls = Nulls.AS_EMPTY) int starts,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Integer> filedDays) {}

    private final Path file;
    private final String self;
    private final Map<String, Integer> members = new TreeMap<>();
    private final List<Loss> losses = new ArrayList<>();
    private final Set<Integer> filedDays = new TreeSet<>();
    private int starts;
    private int lastDayBeforeStart = EVER;
    private int lastDay = EVER;
    /** A loss that ends today, while it is not yet known which day that is. */
    private @Nullable String pending;

    private @Nullable Saved saved;

    VerdictLosses(Path file, String self) throws IOException {
        this.file = file;
        this.self = self;
        try {
            if (Files.exists(file)) {
                Saved found = Json.read(AtomicFile.read(file, FORMAT), Saved.class);
                starts = found.starts;
                lastDay = found.lastDay;
                lastDayBeforeStart = lastDay;
                filedDays.addAll(found.filedDays);
                pending = found.unlessClosed;
                members.putAll(found.members);
                losses.addAll(found.losses);
            }
        } catch (DamagedFileException e) {
            pending = DAMAGED;
        }
    }

    /** @param startsBefore as they were counted off this disk */
    void noteStart(int startsBefore) {
        if (startsBefore > starts && !DAMAGED.equals(pending)) {
            pending = OLD_DISK;
        }
        starts = Math.max(starts, startsBefore) + 1;
    }

    int starts() {
        return starts;
    }

    void noteNewDisk() {
        pending = NEW_DISK;
        lastDay = EVER;
    }

    /** A peer knows of a start with that number, and this folder does not. Only once a day has been observed. */
    void noteForgottenStart(int number) {
        add(new Loss(self, lastDayBeforeStart == EVER ? NEW_DISK : OLD_DISK, lastDayBeforeStart, lastDay));
        starts = Math.max(starts, number + 1);
    }

    void noteFiled(int day) {
        filedDays.add(day);
    }

    void noteNoFile(int day) {
        if (filedDays.contains(day)) {
            add(new Loss(self, DELETED, day, day));
        }
    }

    void noteDamage(int day) {
        add(new Loss(self, DAMAGED, day, day));
    }

    private void add(Loss loss) {
        if (!losses.contains(loss)) {
            losses.add(loss);
        }
    }

    void observe(int today, List<String> nodes) {
        if (pending != null) {
            losses.add(new Loss(self, pending, lastDay, today));
            pending = null;
        }
        lastDay = today;
        int firstSeen = members.isEmpty() ? EVER : today;
        nodes.forEach(node -> members.putIfAbsent(node, firstSeen));
        if (members.size() > nodes.size()) {
            Map<String, Integer> gone = new TreeMap<>(members);
            nodes.forEach(gone::remove);
            gone.forEach((node, since) -> losses.add(new Loss(node, LEFT, since, today)));
            members.keySet().removeAll(gone.keySet());
        }
    }

    /** A sentence for each loss on that day. */
    List<String> of(int day) {
        return losses.stream()
                .filter(loss -> day >= loss.firstDay && day <= loss.lastDay)
                .map(loss -> loss.node + " " + loss.cause + ".")
                .toList();
    }

    /** @param closing whether every verdict is saved, and no more will come */
    void save(boolean closing) throws IOException {
        String unlessClosed = pending != null || closing ? pending : CRASHED;
        Saved now = new Saved(
                lastDay, unlessClosed, new TreeMap<>(members), List.copyOf(losses), starts, List.copyOf(filedDays));
        if (!now.equals(saved)) {
            AtomicFile.write(file, FORMAT, Json.write(now));
            saved = now;
        }
    }
}
