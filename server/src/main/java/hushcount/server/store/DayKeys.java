package hushcount.server.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Every {@link DayKey} lies at {@code day-N/key} in some directory. So erasure finds them all by their names, and needs no
 * leader, no manifest, no memory and no room on the disk.
 */
public final class DayKeys {
    private static final String PREFIX = "day-";
    private static final Pattern FOLDER = Pattern.compile(PREFIX + "(\\d{1,9})");

    private DayKeys() {}

    public static Path folderIn(Path directory, int day) {
        return directory.resolve(PREFIX + day);
    }

    public static Path keyIn(Path folder) {
        return folder.resolve("key");
    }

    /** The day whose folder that is, if it is one. */
    public static OptionalInt dayOf(Path folder) {
        Matcher name = FOLDER.matcher(String.valueOf(folder.getFileName()));
        return name.matches() ? OptionalInt.of(Integer.parseInt(name.group(1))) : OptionalInt.empty();
    }

    /**
     * Destroys the keys of earlier days at any depth under the directory, whose files may be in use. A sealed snapshot stays
     * valid. It may miss a key in a folder that is being renamed or copied in, so call it again from time to time.
     */
    public static void destroyBefore(Path directory, int day) throws IOException {
        for (Path folder : foldersBefore(directory, day)) {
            DayKey.destroy(keyIn(folder));
        }
    }

    /** The keys that are not destroyed, in a day's folder or at any depth under another directory. */
    public static List<Path> liveKeysIn(Path directory) throws IOException {
        List<Path> folders =
                dayOf(directory).isPresent() ? List.of(directory) : foldersBefore(directory, Integer.MAX_VALUE);
        return folders.stream()
                .map(DayKeys::keyIn)
                .filter(key -> Files.exists(key) && !DayKey.isDestroyed(key))
                .toList();
    }

    public static void deleteFoldersBefore(Path directory, int day) throws IOException {
        for (Path folder : foldersBefore(directory, day)) {
            Directories.deleteTree(folder);
        }
    }

    /** Deletes the directory. A key that has no other link is destroyed first, since no later erasure could find it. */
    public static void discard(Path directory) throws IOException {
        for (Path folder : foldersBefore(directory, Integer.MAX_VALUE)) {
            Path key = keyIn(folder);
            if (Files.exists(key) && (int) Files.getAttribute(key, "unix:nlink") == 1) {
                DayKey.destroy(key);
            }
        }
        Directories.deleteTree(directory);
    }

    private static List<Path> foldersBefore(Path directory, int day) throws IOException {
        List<Path> folders = new ArrayList<>();
        for (Path entry : listUnlessGone(directory)) {
            OptionalInt its = dayOf(entry);
            if (its.isEmpty()) {
                folders.addAll(foldersBefore(entry, day));
            } else if (its.getAsInt() < day) {
                folders.add(entry);
            }
        }
        return folders;
    }

    private static List<Path> listUnlessGone(Path directory) throws IOException {
        try {
            return Directories.list(directory);
        } catch (NoSuchFileException deletedMeanwhile) {
            return List.of();
        } catch (UncheckedIOException e) {
            throw new IOException("cannot list " + directory, e);
        }
    }
}
