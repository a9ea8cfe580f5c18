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
    private static final String CRASHED =
            "stopped abruptly, and may have lost its last two seconds, or more if its disk took no writes";
    private static final String NEW_DISK = "started with an empty disk, and has lost what it had counted before";
    private static final String OLD_DISK =
            "started with an old copy of its disk, or after a run that could save nothing, and has lost what it had counted since";
    private static final String WENT_BACK =
            "started in a cluster whose folders were put back, and may have lost what it had counted since";
    private static final String DAMAGED = "found its totals damaged";
    private static final String DELETED = "found its totals deleted";
    private static final String LEFT = "has left the cluster with its share";

    private record Loss(String node, String cause, int firstDay, int lastDay) {
        /** A wrong clock can have made the days run backwards. */
        boolean touches(int day) {
            return day >= Math.min(firstDay, lastDay) && day <= Math.max(firstDay, lastDay);
        }
    }

    /**
     * The runs in a row that ended before it was known whether their folder is an old one. They share one number, so that an old
     * folder cannot catch up with the count.
     *
     * @param sinceDay the last day that was seen before them
     */
    private record Unchecked(int sinceDay, List<Long> runs) {}

    /**
     * @param lastDay the latest day that this node has seen
     * @param unlessClosed what a start that finds this file has lost from that day on; null after a clean stop
     * @param members the day on which each was first seen
     * @param starts of this node; none in stored formats 1 and 2
     * @param filedDays those that have a file of totals; unknown in stored formats 1 and 2
     * @param lostThroughMinute as in the last view that was seen; null before the first
     */
    private record Saved(
            int lastDay,
            @Nullable String unlessClosed,
            Map<String, Integer> members,
            List<Loss> losses,
            @JsonSetter(nulls = Nulls.AS_EMPTY) int starts,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Integer> filedDays,
            @Nullable Unchecked unchecked,
            @Nullable Integer lostThroughMinute) {}

    private final Path file;
    private final String self;
    private final Map<String, Integer> members = new TreeMap<>();
    private final List<Loss> losses = new ArrayList<>();
    private final Set<Integer> filedDays = new TreeSet<>();
    /** Ends with this one. */
    private final List<Long> uncheckedRuns = new ArrayList<>();

    private @Nullable Integer lostThroughMinute;
    private boolean checked = true;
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
                lastDay = found.unchecked == null ? found.lastDay : found.unchecked.sinceDay;
                lastDayBeforeStart = lastDay;
                if (found.unchecked != null && found.unlessClosed == null) {
                    uncheckedRuns.addAll(found.unchecked.runs);
                }
                lostThroughMinute = found.lostThroughMinute;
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
    void noteStart(int startsBefore, long run) {
        if (startsBefore > starts && !DAMAGED.equals(pending)) {
            pending = OLD_DISK;
        }
        if (uncheckedRuns.isEmpty() || startsBefore > starts) {
            starts = Math.max(starts, startsBefore) + 1;
        }
        uncheckedRuns.add(run);
        checked = false;
    }

    void noteChecked() {
        if (!checked && uncheckedRuns.size() > 1) {
            // So that the start mark tells this run's disk from those of the earlier ones.
            starts++;
        }
        checked = true;
    }

    int starts() {
        return starts;
    }

    boolean isChecked() {
        return checked;
    }

    void noteNewDisk() {
        pending = NEW_DISK;
        lastDay = EVER;
    }

    /** A peer knows of another start with this one's number, or a later one. Only once a day has been observed. */
    void noteOtherStart(int number, long run) {
        if (!uncheckedRuns.contains(run)) {
            add(new Loss(self, lastDayBeforeStart == EVER ? NEW_DISK : OLD_DISK, lastDayBeforeStart, lastDay));
        }
        starts = Math.max(starts, number + 1);
    }

    /** The peers cannot show an old folder if theirs are old too, but the controller has then lost its history. */
    void noteLostThrough(int minute) {
        if (!checked && lostThroughMinute != null && minute > lostThroughMinute) {
            add(new Loss(self, WENT_BACK, lastDayBeforeStart, lastDay));
        }
        lostThroughMinute = minute;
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
                .filter(loss -> loss.touches(day))
                .map(loss -> loss.node + " " + loss.cause + ".")
                .toList();
    }

    /** @param closing whether every verdict is saved, and no more will come */
    void save(boolean closing) throws IOException {
        String unlessClosed = pending != null || closing ? pending : CRASHED;
        Saved now = new Saved(
                lastDay,
                unlessClosed,
                new TreeMap<>(members),
                List.copyOf(losses),
                starts,
                List.copyOf(filedDays),
                checked ? null : new Unchecked(lastDayBeforeStart, List.copyOf(uncheckedRuns)),
                lostThroughMinute);
        if (!now.equals(saved)) {
            AtomicFile.write(file, FORMAT, Json.write(now));
            saved = now;
        }
    }
}
