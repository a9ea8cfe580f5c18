package hushcount.cli.admin;

import hushcount.server.admin.CatalogueShelf;
import hushcount.server.admin.DayBackups;
import hushcount.server.backup.continuous.Checkpoint;
import hushcount.server.bucket.Bucket;
import hushcount.server.bucket.S3Bucket;
import hushcount.server.bucket.StoreCredentials;
import hushcount.server.settings.StoreAddress;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Backups in an object store, under the names that they have in a folder. So the store's own tools can copy one into the other. */
final class BackupBucket implements BackupPlace {
    /** Marks the files of the working copy that the store has too. */
    private static final FileTime UNCHANGED = FileTime.fromMillis(0);

    private final StoreAddress address;
    private final Bucket bucket;

    private NavigableMap<String, Long> sizes = new TreeMap<>();
    private @Nullable Path workingCopy;

    BackupBucket(StoreAddress address) {
        this.address = address;
        bucket = new S3Bucket(address, new StoreCredentials(System::getenv, null));
    }

    StoreAddress address() {
        return address;
    }

    boolean isEmpty() throws IOException {
        return DayBackups.namesIn(bucket).isEmpty() && checkpoints().isEmpty();
    }

    @Override
    public String argument() {
        return "'" + address + "'";
    }

    @Override
    public BackupFolder open() throws IOException {
        close();
        sizes = DayBackups.namesIn(bucket);
        workingCopy = Files.createTempDirectory("hushcount-backup");
        if (bucket.has(DayBackups.LABEL)) {
            download(DayBackups.LABEL);
        }
        for (String name : sizes.keySet()) {
            if (name.contains(DayBackups.CONTROLLER_SUFFIX)) {
                download(name);
            }
        }
        return folder();
    }

    @Override
    public List<LocalDate> days() {
        return DayBackups.daysAmong(sizes.keySet()).stream()
                .filter(this::isFinished)
                .toList();
    }

    @Override
    public boolean seemsToHold(LocalDate day, DayBackups.Contents contents) throws IOException {
        return manifestOfWhole(day)
                .filter(manifest ->
                        manifest.releases().equals(contents.releasesByDay().get(day))
                                && IntStream.range(0, contents.counterShardsOf(day))
                                        .allMatch(shard -> manifest.files().containsKey(day + "." + shard)
                                                || contents.givenUpShardsOf(day).contains(shard)))
                .isPresent();
    }

    @Override
    public boolean seemsWhole(LocalDate day) throws IOException {
        return manifestOfWhole(day).isPresent();
    }

    /** By the sizes alone. The store checks its own objects, and reading them all each night would cost more than the backup. */
    private Optional<DayFolder.Manifest> manifestOfWhole(LocalDate day) throws IOException {
        if (!sizes.containsKey(day + "/" + DayFolder.MANIFEST)) {
            return Optional.empty();
        }
        download(day + "/" + DayFolder.MANIFEST);
        return folder().folder(day)
                .manifest()
                .filter(manifest -> manifest.files().entrySet().stream()
                        .allMatch(file -> sizes.getOrDefault(day + "/" + file.getKey(), -1L)
                                == file.getValue().bytes()));
    }

    @Override
    public DayFolder checkOut(LocalDate day) throws IOException {
        for (LocalDate earlier : folder().days()) {
            Directories.deleteTree(folder().folder(earlier).path());
        }
        if (isFinished(day)) {
            for (String name : sizes.keySet()) {
                if (name.startsWith(day + "/")) {
                    download(name);
                }
            }
        }
        return folder().folder(day);
    }

    /** A day's manifest and then its plan go last, so that a day which has either is known to have had all its shards. */
    @Override
    public void checkIn() throws IOException {
        Path root = folder().root();
        List<String> present = Directories.filesUnder(root).stream()
                .map(file -> root.relativize(file).toString())
                .filter(name -> !name.equals(BackupFolder.LOCK))
                .sorted(Comparator.comparing((String name) -> name.endsWith(".plan"))
                        .thenComparing(name -> name.endsWith(DayFolder.MANIFEST)))
                .toList();
        for (String name : present) {
            if (!Files.getLastModifiedTime(root.resolve(name)).equals(UNCHANGED)) {
                bucket.put(name, root.resolve(name));
                Files.setLastModifiedTime(root.resolve(name), UNCHANGED);
            }
        }
    }

    @Override
    public CatalogueShelf catalogues() {
        return CatalogueShelf.in(bucket);
    }

    @Override
    public Path checkOutCatalogue(String file) throws IOException {
        return download(file);
    }

    @Override
    public NavigableSet<Checkpoint> checkpoints() throws IOException {
        return Checkpoint.listIn(bucket);
    }

    /** A running cluster may have put a later one in its place since it was listed. */
    Checkpoint orSuccessor(Checkpoint listed) throws IOException {
        return Objects.requireNonNullElse(
                Checkpoint.listIn(bucket, listed.dayName()).ceiling(listed), listed);
    }

    Path download(String name) throws IOException {
        Path file = folder().root().resolve(name);
        Files.createDirectories(file.getParent());
        try (InputStream in = bucket.get(name)) {
            Files.copy(in, file, StandardCopyOption.REPLACE_EXISTING);
        }
        return Files.setLastModifiedTime(file, UNCHANGED);
    }

    @Override
    public void close() throws IOException {
        if (workingCopy != null) {
            Directories.deleteTree(workingCopy);
        }
    }

    @Override
    public String toString() {
        return "s3://" + address.bucket() + "/" + address.folder();
    }

    private boolean isFinished(LocalDate day) {
        return sizes.containsKey(day + "/" + DayFolder.MANIFEST) || sizes.containsKey(day + "/" + day + ".plan");
    }

    private BackupFolder folder() {
        return new BackupFolder(Objects.requireNonNull(workingCopy), toString());
    }
}
