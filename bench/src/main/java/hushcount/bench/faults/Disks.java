package hushcount.bench.faults;

import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalNode;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;

/** Copies, restores and damages the data directories of local nodes. */
final class Disks {
    private final Path shelf;

    Disks(Path shelf) throws IOException {
        this.shelf = Files.createDirectories(shelf);
    }

    /** The node must be stopped or paused. */
    void save(LocalNode node) throws IOException {
        Directories.deleteTree(copyOf(node));
        copy(node.directory().data(), copyOf(node));
    }

    boolean hasCopyOf(LocalNode node) {
        return Files.exists(copyOf(node));
    }

    void restore(LocalNode node) throws IOException {
        Directories.deleteTree(node.directory().data());
        copy(copyOf(node), node.directory().data());
    }

    /** Flips a bit in one file or cuts the file short, and says which. */
    static String damage(LocalNode node, Random random) throws IOException {
        // A walk down random folders, or the many small files of one kind would take nearly every hit.
        Path path = node.directory().data();
        while (Files.isDirectory(path) || Files.size(path) == 0) {
            List<Path> inside = Files.isDirectory(path) ? Directories.list(path) : List.of();
            path = inside.isEmpty() ? node.directory().data() : inside.get(random.nextInt(inside.size()));
        }
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            // Mostly near the start, since a log's file may be largely unused.
            long position = (long) (file.length() * Math.pow(random.nextDouble(), 4));
            if (random.nextInt(3) == 0) {
                file.setLength(position);
                return "cut " + path + " at " + position;
            }
            file.seek(position);
            int flipped = file.read() ^ (1 << random.nextInt(8));
            file.seek(position);
            file.write(flipped);
            return "flipped a bit of " + path + " at " + position;
        }
    }

    private Path copyOf(LocalNode node) {
        return shelf.resolve(node.id());
    }

    private static void copy(Path from, Path to) throws IOException {
        Process copying = new ProcessBuilder("cp", "-a", from.toString(), to.toString()).start();
        if (copying.onExit().join().exitValue() != 0) {
            throw new Failure("could not copy " + from + " to " + to);
        }
    }
}
