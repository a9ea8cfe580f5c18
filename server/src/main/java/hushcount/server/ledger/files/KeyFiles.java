package hushcount.server.ledger.files;

import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Finds the days' folders by their names, so that erasure needs no manifest, no memory and no room on the disk. */
final class KeyFiles {
    private KeyFiles() {}

    /** Destroys the keys of earlier days, at any depth under the directory. */
    static void destroyBefore(Path directory, int day) throws IOException {
        for (Path key : keysBefore(directory, day)) {
            DayKey.destroy(key);
        }
    }

    static void deleteFoldersBefore(Path directory, int day) throws IOException {
        for (Path folder : foldersBefore(directory, day)) {
            Directories.deleteTree(folder);
        }
    }

    /** Deletes the directory. A key that has no other link is destroyed first, since no later erasure could find it. */
    static void discard(Path directory) throws IOException {
        for (Path key : keysBefore(directory, Integer.MAX_VALUE)) {
            if ((int) Files.getAttribute(key, "unix:nlink") == 1) {
                DayKey.destroy(key);
            }
        }
        Directories.deleteTree(directory);
    }

    private static List<Path> keysBefore(Path directory, int day) throws IOException {
        return foldersBefore(directory, day).stream()
                .map(DayFolder::keyIn)
                .filter(Files::exists)
                .toList();
    }

    private static List<Path> foldersBefore(Path directory, int day) throws IOException {
        List<Path> folders = new ArrayList<>();
        for (Path entry : Directories.list(directory)) {
            if (DayFolder.dayOf(entry).isEmpty()) {
                folders.addAll(foldersBefore(entry, day));
            } else if (DayFolder.dayOf(entry).getAsInt() < day) {
                folders.add(entry);
            }
        }
        return folders;
    }
}
