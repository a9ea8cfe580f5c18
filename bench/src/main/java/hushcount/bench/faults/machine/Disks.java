package hushcount.bench.faults.machine;

import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalNode;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Copies, restores and damages the data directories of local nodes. */
public final class Disks {
    private static final int KINDS_DAMAGED = 4;
    private static final int FILES_OF_A_KIND = 30;

    private final Path shelf;

    public Disks(Path shelf) throws IOException {
        this.shelf = Files.createDirectories(shelf);
    }

    /** The node must be stopped or paused. */
    public void save(LocalNode node) throws IOException {
        Directories.deleteTree(copyOf(node));
        copy(node.directory().data(), copyOf(node));
    }

    public boolean hasCopyOf(LocalNode node) {
        return Files.exists(copyOf(node));
    }

    public void restore(LocalNode node) throws IOException {
        Directories.deleteTree(node.directory().data());
        copy(copyOf(node), node.directory().data());
    }

    /** Damages some files of a few kinds, and names the kinds. Only a stopped node's files may be cut short. */
    public static String damage(LocalNode node, Random random) throws IOException {
        Path data = node.directory().data();
        // By kind, or the counters' many files would take nearly every hit.
        Map<String, List<Path>> files = Directories.filesUnder(data).stream()
                .map(data::resolve)
                .filter(file -> file.toFile().length() > 0)
                .sorted()
                .collect(Collectors.groupingBy(
                        file -> data.relativize(file).toString().replaceAll("[0-9][-0-9a-f]*", "N"),
                        TreeMap::new,
                        Collectors.toList()));
        List<String> kinds = some(files.keySet(), KINDS_DAMAGED, random);
        for (String kind : kinds) {
            for (Path file : some(files.getOrDefault(kind, List.of()), FILES_OF_A_KIND, random)) {
                damage(file, !node.isAlive() && random.nextInt(3) == 0, random);
            }
        }
        return "damaged " + kinds;
    }

    private static void damage(Path path, boolean cutShort, Random random) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            // Mostly near the start, since a log's file may be largely unused.
            long position = (long) (file.length() * Math.pow(random.nextDouble(), 2));
            if (cutShort) {
                file.setLength(position);
            } else {
                file.seek(position);
                int flipped = file.read() ^ (1 << random.nextInt(Byte.SIZE));
                file.seek(position);
                file.write(flipped);
            }
        }
    }

    private static <T> List<T> some(Collection<T> all, int most, Random random) {
        List<T> shuffled = new ArrayList<>(all);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, Math.min(most, shuffled.size()));
    }

    private Path copyOf(LocalNode node) {
        return shelf.resolve(node.id());
    }

    private static void copy(Path from, Path to) throws IOException {
        run("cp", "-a", from, to);
    }

    static void run(Object... words) throws IOException {
        List<String> command = Stream.of(words).map(Object::toString).toList();
        Process process = new ProcessBuilder(command)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.INHERIT)
                .start();
        if (process.onExit().join().exitValue() != 0) {
            throw new Failure("could not " + String.join(" ", command));
        }
    }
}
