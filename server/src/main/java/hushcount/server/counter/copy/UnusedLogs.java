package hushcount.server.counter.copy;

import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.DayContents;
import hushcount.server.store.Directories;
import hushcount.server.store.DiskSpace;
import hushcount.server.store.FileChannels;
import hushcount.server.view.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;

/**
 * A shard's logs that could not be read to their end when they were wanted. The fault may pass, and may have struck every copy, so such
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
        if (day.saved() == null && day.hasUnsavedRelease(view)) {
            makeWay(number);
        }
        day.save(view);
        deleteIfReplaced(day, view);
    }

    /** To be called before a day's first checkpoint, which replaces any file in its place. */
    void makeWay(int day) throws IOException {
        if (mayHoldLog(day)) {
            setAside(day);
        }
    }

    /** Deletes the log that was set aside once the day's own holds all that is published. */
    void deleteIfReplaced(LiveDay day, View view) throws IOException {
        int number = day.identity().day();
        if (setAside.contains(number) && day.compare(view) == Match.SAME && !day.hasUnsavedRelease(view)) {
            Files.deleteIfExists(directory.logSetAside(number));
            setAside.remove(number);
        }
    }

    /**
     * The next checkpoint cuts off whatever follows the part of a log that could be read. If that may be published minutes,
     * this sets the log aside, and puts a copy of the part in its place. The file itself must stay, since a copy of the rest
     * would be misread too.
     *
     * @return whether it did
     */
    boolean spareUnreadEnd(DayContents read, View view) throws IOException {
        int day = read.commit().identity().day();
        long bytes = read.file().byteSize();
        boolean lacksRelease = view.newestOf(day)
                .filter(published -> published.proof().minute() > read.commit().lastSinceEpoch())
                .isPresent();
        if (!lacksRelease || Files.size(directory.log(day)) == bytes) {
            return false;
        }
        if (new DiskSpace(directory.root()).usableBytes() < 2 * bytes) {
            throw new IOException("its disk has no room to set " + directory.log(day) + " aside");
        }
        Path draft = directory.scratch("part");
        try {
            FileChannels.copyPart(directory.log(day), draft, 0, bytes);
            setAside(day);
            Directories.move(draft, directory.log(day));
            return true;
        } finally {
            Files.deleteIfExists(draft);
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

    private void setAside(int day) throws IOException {
        directory.setLogAside(day);
        setAside.add(day);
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
