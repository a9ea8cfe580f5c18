package hushcount.cli.admin;

import hushcount.cli.api.Failure;
import hushcount.cli.api.LocalPaths;
import hushcount.cli.replay.PastEvents;
import hushcount.cli.send.FileSource;
import hushcount.server.bucket.Bucket;
import hushcount.server.settings.StoreAddress;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.TypeConversionException;

/** The files and objects of an import. It cannot be taken back, so they are refused unless they can be the whole of their table. */
final class ImportInput implements PastEvents.Input {
    private static final Pattern DAYS_PARTITION = Pattern.compile(".+=\\d{4}-?\\d\\d-?\\d\\d");

    private final Predicate<String> isLeftOut;
    private final List<FileSource> files = new ArrayList<>();
    private final Map<String, BucketFiles> objects = new LinkedHashMap<>();

    /** @param leftOut patterns of files that are neither read nor missed */
    ImportInput(List<String> sources, List<String> leftOut, Bucket.Opener buckets) throws IOException {
        isLeftOut = leftOut.stream().map(LakeLayout::partsMatcherOf).reduce(_ -> false, Predicate::or);
        Set<String> named = new TreeSet<>();
        Set<String> meant = new TreeSet<>();
        for (String source : sources) {
            if (StoreAddress.isMeantBy(source)) {
                BucketFiles found = BucketFiles.find(source, buckets);
                List<String> names =
                        found.names().stream().filter(isLeftOut.negate()).toList();
                names.forEach(name -> objects.put(name, found));
                requireNoTable(names, found.place(), found::holds);
                meant.addAll(found.passedOver());
            } else if (!isLeftOut.test(source)) {
                files.add(readable(source));
            }
        }
        // Not standard input or a pipe, which lie in no folder of their own.
        List<Path> onDisk = files.stream()
                .map(FileSource::file)
                .filter(Files::isRegularFile)
                .map(file -> file.toAbsolutePath().normalize())
                .toList();
        onDisk.forEach(file -> named.add(file.toString()));
        requireNoTable(List.copyOf(named), "/", ImportInput::holds);
        for (Path partition : onDisk.stream()
                .flatMap(file -> partitionOf(file).stream())
                .distinct()
                .toList()) {
            meant.addAll(dataIn(partition));
        }
        named.addAll(objects.keySet());
        requireNone(meant.stream()
                .filter(name -> !named.contains(name) && !isLeftOut.test(name))
                .toList());
    }

    private static FileSource readable(String source) {
        try {
            FileSource file = new FileSource(LocalPaths.parse(source));
            file.requireReadable();
            return file;
        } catch (TypeConversionException e) {
            throw Failure.misuse(String.valueOf(e.getMessage()));
        }
    }

    private static void requireNoTable(List<String> names, String root, LakeLayout.Folders folders) throws IOException {
        Set<String> above = new TreeSet<>();
        for (String name : names) {
            for (int slash = root.length() - 1; slash >= 0; slash = name.indexOf('/', slash + 1)) {
                above.add(name.substring(0, slash + 1));
            }
        }
        for (String folder : above) {
            Optional<String> table = LakeLayout.tableIn(folder, folders);
            if (table.isPresent()) {
                throw new Failure(
                        "nothing was imported: %s is %s, whose files also hold rows that have been deleted or replaced."
                                        .formatted(folder, table.get())
                                + " Export the table to plain files in another folder, and import those.");
            }
        }
    }

    private static boolean holds(String folder, Predicate<String> isSought) {
        String[] names = Path.of(folder).toFile().list();
        return names != null && Stream.of(names).anyMatch(isSought);
    }

    /** The shell has put files in a pattern's place, so only their folders, such as {@code dt=2026-03-04}, show what was meant. */
    private static Optional<Path> partitionOf(Path file) {
        List<Path> folders = Stream.iterate(
                        file.getParent(), folder -> folder != null && folder.getFileName() != null, Path::getParent)
                .toList();
        return Stream.concat(
                        folders.stream()
                                .filter(folder -> DAYS_PARTITION.matcher(nameOf(folder)).matches()),
                        folders.stream().limit(1).filter(folder -> nameOf(folder).contains("=")))
                .findFirst();
    }

    private static String nameOf(Path folder) {
        return String.valueOf(folder.getFileName());
    }

    private static List<String> dataIn(Path partition) throws IOException {
        try (Stream<Path> found = Files.find(
                partition,
                Integer.MAX_VALUE,
                (file, about) -> about.isRegularFile()
                        && about.size() > 0
                        && LakeLayout.isData(partition.relativize(file).toString()),
                FileVisitOption.FOLLOW_LINKS)) {
            return found.map(Path::toString).toList();
        }
    }

    private static void requireNone(List<String> passedOver) {
        if (!passedOver.isEmpty()) {
            throw new Failure("nothing was imported: the input leaves out %s%s. Name them too, or give --leave-out if they hold no events for it."
                    .formatted(
                            passedOver.getFirst(),
                            passedOver.size() == 1 ? "" : " and " + (passedOver.size() - 1) + " more files"));
        }
    }

    List<FileSource> files() {
        return files;
    }

    @Override
    public void forEach(Consumer<FileSource> reader) throws IOException {
        files.forEach(reader);
        for (Map.Entry<String, BucketFiles> object : objects.entrySet()) {
            object.getValue().read(object.getKey(), reader);
        }
    }
}
