package hushcount.server.counter.copy;

import hushcount.server.counter.file.DamageException;
import hushcount.server.view.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;

/**
 * A shard's logs that could not be read when they were wanted. The fault may pass, and may have struck every copy, so such
 * a log stays until its day has been saved again. Its {@link ShardStore} guards it.
 */
final class UnusedLogs {
    private final ShardDirectory directory;
    private final NavigableSet<Integer> setAside;

    UnusedLogs(ShardDirectory directory) throws IOException {
        this.directory = directory;
        setAside = directory.logsSetAside();
    }

    /** Saves a day, without harm to a log that it was not loaded from. */
    void save(LiveDay day, View view) throws IOException {
        int number = day.identity().day();
        if (day.saved() == null && day.hasUnsavedRelease(view) && mayHoldLog(number)) {
            directory.setLogAside(number);
            setAside.add(number);
        }
        day.save(view);
        if (setAside.contains(number) && day.compare(view) == Match.SAME && !day.hasUnsavedRelease(view)) {
            Files.deleteIfExists(directory.logSetAside(number));
            setAside.remove(number);
        }
    }

    NavigableSet<Integer> days() throws IOException {
        NavigableSet<Integer> days = directory.logs();
        days.addAll(directory.logsSetAside());
        return days;
    }

    /** One of the day's that is sound by now, and reaches past a minute. */
    Optional<Path> sound(ShardStore store, View view, int day, int pastMinute) {
        List<Path> files = new ArrayList<>(List.of(directory.logSetAside(day)));
        LiveDay live = store.live(day);
        if (live == null || live.saved() == null) {
            files.add(directory.log(day));
        }
        return files.stream()
                .filter(file -> reachesPast(file, store, view, day, pastMinute))
                .findFirst();
    }

    /** True too if the disk does not say. */
    private boolean mayHoldLog(int day) {
        return !Files.notExists(directory.log(day)) && !Files.isDirectory(directory.log(day));
    }

    private static boolean reachesPast(Path file, ShardStore store, View view, int day, int minute) {
        try {
            return FileChecks.checkLog(file, store, view, minute).identity().day() == day;
        } catch (IOException | DamageException | InternalError stillUnusable) {
            return false;
        }
    }
}
