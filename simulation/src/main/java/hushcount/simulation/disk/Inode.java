package hushcount.simulation.disk;

import java.util.NavigableMap;
import java.util.TreeMap;

/** What a name on the disk stands for. */
sealed interface Inode permits Inode.Directory, FileContent {
    final class Directory implements Inode {
        final NavigableMap<String, Inode> entries = new TreeMap<>();
    }
}
