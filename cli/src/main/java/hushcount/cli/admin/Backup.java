package hushcount.cli.admin;

import static hushcount.cli.admin.DayFolder.nameOf;

import hushcount.cli.admin.DayFolder.Checksum;
import hushcount.cli.admin.DayFolder.Manifest;
import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.setup.PrivateFiles;
import hushcount.server.admin.DayBackups;
import hushcount.server.admin.EditionNote;
import hushcount.server.store.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** Brings a folder of backups up to date. If it succeeds, all that the cluster has to back up is whole in the folder. */
record Backup(BackupPlace place, BackupFolder backups, Api api) {
    private static final String DRAFT = ".partial";
    private static final int MOST_CATALOGUES = 10;

    interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    /** With no day chosen, takes every closed day, and checks those that only the folder still has. */
    void run(List<LocalDate> chosen) throws IOException {
        try (Closeable _ = backups.lock()) {
            DayBackups.Contents contents = backups.contents(api);
            PrivateFiles.write(backups.label(), contents.cluster() + "\n");
            Parts parts = new Parts("backed up");
            // First, so that it is never older than a day here.
            String controller = contents.controller();
            if (controller == null) {
                parts.fail("The controller's file", "the cluster is halted, so its settings and tokens may be old");
            } else {
                parts.attempt(controller, () -> replaceController(controller));
            }
            backUpCatalogue(parts);
            boolean changed = false;
            Set<LocalDate> all = new LinkedHashSet<>(contents.days());
            all.addAll(place.days());
            for (LocalDate day : chosen.isEmpty() ? all : chosen) {
                changed |= parts.attemptIfNeeded(day, () -> update(day, contents, !chosen.isEmpty()));
            }
            parts.requireAll();
            if (!changed) {
                System.out.println(contents.days().isEmpty() ? "No day is closed yet." : place + " is up to date.");
            }
        }
    }

    /** The cluster serves only its present catalogue, and an update gives that another name. */
    private void backUpCatalogue(Parts parts) {
        DayBackups.Contents contents = BackupFolder.contentsOf(api);
        for (int tried = 1; contents.catalogue() != null; tried++) {
            String file = contents.catalogue();
            try {
                replaceCatalogue(file, contents);
                parts.succeed(file);
                return;
            } catch (Failure | IOException e) {
                contents = BackupFolder.contentsOf(api);
                if (file.equals(contents.catalogue()) || tried == MOST_CATALOGUES) {
                    parts.fail(file, Failure.describe(e));
                    return;
                }
            }
        }
    }

    private void replaceCatalogue(String file, DayBackups.Contents contents) throws IOException {
        Optional<EditionNote> note = BackupFolder.noteOf(file, api);
        fetch(pathOf(file, DayBackups.CATALOGUE_SUFFIX));
        place.checkIn();
        if (note.isPresent()) {
            Set<LocalDate> days = new HashSet<>(place.days());
            days.addAll(contents.days());
            place.checkpoints().forEach(stored -> days.add(LocalDate.ofEpochDay(stored.day())));
            place.catalogues().note(file, note.get());
            place.catalogues().tidyUp(file, days);
        }
    }

    private void replaceController(String name) throws IOException {
        Path file = pathOf(name, DayBackups.CONTROLLER_SUFFIX);
        new ControllerFileKeeper(file, place, api).replaceBy(() -> fetch(file));
    }

    private Path pathOf(String file, String suffix) {
        if (!file.matches("[-T\\d]+\\" + suffix)) {
            throw new Failure("that is not the name of a backup's file");
        }
        return backups.root().resolve(file);
    }

    /** Returns whether the day lacked anything. */
    private boolean update(LocalDate day, DayBackups.Contents contents, boolean named) throws IOException {
        String releases = contents.releasesByDay().get(day);
        if (releases == null) {
            return checkLastCopy(day, named);
        }
        if (!named && place.seemsToHold(day, contents)) {
            return false;
        }
        DayFolder folder = place.checkOut(day);
        boolean unchecked = Files.exists(folder.path()) && folder.manifest().isEmpty();
        boolean changed = update(unchecked ? folder.secondCopy() : folder, contents, releases);
        place.checkIn();
        return changed;
    }

    private boolean checkLastCopy(LocalDate day, boolean named) throws IOException {
        if (!place.days().contains(day)) {
            throw new Failure("it is not a closed day of this cluster");
        }
        if (!named && place.seemsWhole(day)) {
            return false;
        }
        boolean mended = place.checkOut(day).mendFromParity();
        place.checkIn();
        return mended;
    }

    private boolean update(DayFolder folder, DayBackups.Contents contents, String releases) throws IOException {
        if (!Files.exists(folder.path())) {
            add(folder, contents, releases);
            return true;
        }
        Manifest manifest = folder.manifest()
                .orElseThrow(
                        () -> new Failure(folder.path() + " has no manifest. Move it elsewhere, and back up again."));
        if (releases.equals(manifest.wholeReleases())) {
            lengthen(folder, contents, releases);
            return true;
        }
        if (!releases.equals(manifest.releases())) {
            throw new Failure(folder.path() + " holds other releases than the cluster has. Restore the day if the"
                    + " cluster has lost its end. Otherwise move that folder elsewhere, and back up again.");
        }
        return mend(folder, contents, manifest);
    }

    /** The longer shards hold the shorter day too, so with the plan last the folder can be restored at any moment. */
    private void lengthen(DayFolder folder, DayBackups.Contents contents, String releases) throws IOException {
        Map<String, Checksum> fetched = new TreeMap<>();
        for (int shard = 0; shard < contents.counterShardsOf(folder.day()); shard++) {
            if (!contents.givenUpShardsOf(folder.day()).contains(shard)) {
                fetched.put(nameOf(folder.shard(shard)), fetch(folder.shard(shard)));
            }
        }
        mend(folder, contents, new Manifest(Manifest.VERSION, releases, null, fetched));
    }

    private void add(DayFolder folder, DayBackups.Contents contents, String releases) throws IOException {
        DayFolder draft = new DayFolder(folder.day(), draftOf(folder.path()));
        Directories.deleteTree(draft.path());
        PrivateFiles.createDirectories(draft.path());
        try {
            mend(
                    draft,
                    contents,
                    new Manifest(
                            Manifest.VERSION,
                            releases,
                            contents.wholeReleasesByDay().get(folder.day()),
                            Map.of()));
            Directories.move(draft.path(), folder.path());
        } finally {
            Directories.deleteTree(draft.path());
        }
    }

    private boolean mend(DayFolder folder, DayBackups.Contents contents, Manifest manifest) throws IOException {
        int shards = contents.counterShardsOf(folder.day());
        List<Integer> lost = contents.givenUpShardsOf(folder.day()).stream()
                .filter(shard -> !manifest.files().containsKey(nameOf(folder.shard(shard))))
                .toList();
        List<Path> files = Stream.concat(
                        Stream.of(folder.plan()),
                        IntStream.range(0, shards)
                                .filter(shard -> !lost.contains(shard))
                                .mapToObj(folder::shard))
                .toList();
        List<Path> unsound =
                files.stream().filter(file -> !manifest.vouchesFor(file)).toList();
        if (unsound.isEmpty() && manifest.vouchesFor(folder.parity())) {
            return false;
        }
        Map<String, Checksum> checksums = new TreeMap<>(manifest.files());
        for (Path file : unsound) {
            if (checksums.put(nameOf(file), fetch(file)) != null) {
                System.err.println(file + " was damaged or missing, and is replaced.");
            }
        }
        long longest = 0;
        for (Path file : files) {
            longest = Math.max(longest, Files.size(file));
        }
        long parityBytes = longest;
        checksums.put(nameOf(folder.parity()), write(folder.parity(), out -> Parity.write(files, parityBytes, out)));
        folder.write(new Manifest(Manifest.VERSION, manifest.releases(), manifest.wholeReleases(), checksums));
        if (!lost.isEmpty()) {
            System.err.println(folder.day() + " lacks the counter shards " + lost + ", which were given up.");
        }
        return true;
    }

    private Checksum fetch(Path file) throws IOException {
        return write(file, out -> api.copy(BackupFolder.PATH + "/" + nameOf(file), out));
    }

    /** The file appears whole or not at all. */
    static Checksum write(Path to, Content content) throws IOException {
        Path draft = draftOf(to);
        CRC32C checksum = new CRC32C();
        try {
            try (var out = new CheckedOutputStream(Files.newOutputStream(draft), checksum)) {
                content.writeTo(out);
            }
            Directories.sync(draft);
            Directories.move(draft, to);
        } finally {
            Files.deleteIfExists(draft);
        }
        return new Checksum(Files.size(to), checksum.getValue());
    }

    private static Path draftOf(Path path) {
        return path.resolveSibling(path.getFileName() + DRAFT);
    }
}
