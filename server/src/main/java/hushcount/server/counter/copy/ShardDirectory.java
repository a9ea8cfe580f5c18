package hushcount.server.counter.copy;

import hushcount.formats.Minutes;
import hushcount.server.store.Directories;
import hushcount.server.store.FileChannels;
import hushcount.server.view.Schedule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One shard's files: {@code 2026-03-06.log} while a day is open, then {@code 2026-03-06.archive}. */
public record ShardDirectory(Path root) {
    private static final Pattern NAME = Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)\\.(log|archive|aside)");

    Path log(int day) {
        return root.resolve(Minutes.formatDay(day) + ".log");
    }

    Path logSetAside(int day) {
        return root.resolve(Minutes.formatDay(day) + ".aside");
    }

    /** Of two logs that could not be used, the longer stays. A kill while one is being mapped leaves it padded. */
    void setLogAside(int day) throws IOException {
        if (Files.notExists(logSetAside(day))
                || FileChannels.unpaddedSize(logSetAside(day)) < FileChannels.unpaddedSize(log(day))) {
            Directories.move(log(day), logSetAside(day));
        }
    }

    Path archive(int day) {
        return root.resolve(Minutes.formatDay(day) + ".archive");
    }

    /** A place for something unfinished. Each purpose has one user at a time. */
    Path scratch(String purpose) {
        return root.resolve("scratch-" + purpose);
    }

    void deleteScratch() throws IOException {
        for (Path path : Directories.list(root)) {
            if (path.getFileName().toString().startsWith("scratch-")) {
                Directories.deleteTree(path);
            }
        }
    }

    NavigableSet<Integer> logs() throws IOException {
        return days("log");
    }

    NavigableSet<Integer> logsSetAside() throws IOException {
        return days("aside");
    }

    NavigableSet<Integer> archives() throws IOException {
        return days("archive");
    }

    /** Puts a synced archive in place of anything else of its day. */
    void installArchive(Path file, int day) throws IOException {
        Directories.move(file, archive(day));
        deleteLogs(day);
    }

    void deleteDay(int day) throws IOException {
        deleteLogs(day);
        Directories.deleteTree(archive(day));
    }

    private void deleteLogs(int day) throws IOException {
        Files.deleteIfExists(logSetAside(day));
        Files.deleteIfExists(log(day));
    }

    /**
     * For a shard that has moved away. No successor has a day that the controller has no record of. If that is here, all retained
     * days stay, since the operator may yet go on from the controller that knew them.
     */
    public void deleteAfterMove(Schedule schedule) throws IOException {
        deleteExpired(schedule);
        if (allDays().stream().noneMatch(day -> isUnknown(day, schedule))) {
            Directories.deleteTree(root);
        }
    }

    /** The day on which a cluster was created again stays unrecorded for the budget, but its files are that cluster's own. */
    private static boolean isUnknown(int day, Schedule schedule) {
        boolean own =
                schedule.day(day).filter(known -> known.state().isArchived()).isPresent()
                        && !schedule.lost().contains(day);
        return schedule.unrecordedDays().contains(day) && !own;
    }

    public void deleteExpired(Schedule schedule) throws IOException {
        for (int expired : allDays().headSet(schedule.firstRetainedDay())) {
            deleteDay(expired);
        }
    }

    private NavigableSet<Integer> allDays() throws IOException {
        NavigableSet<Integer> days = archives();
        days.addAll(logs());
        days.addAll(logsSetAside());
        return days;
    }

    private NavigableSet<Integer> days(String kind) throws IOException {
        NavigableSet<Integer> days = new TreeSet<>();
        for (Path path : Directories.list(root)) {
            Matcher name = NAME.matcher(path.getFileName().toString());
            if (name.matches() && name.group(2).equals(kind)) {
                days.add(Math.toIntExact(LocalDate.parse(name.group(1)).toEpochDay()));
            }
        }
        return days;
    }
}
