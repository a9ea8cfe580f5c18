package hushcount.cli.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.setup.PrivateFiles;
import hushcount.formats.Json;
import hushcount.server.admin.CatalogueShelf;
import hushcount.server.admin.DayBackups;
import hushcount.server.admin.EditionNote;
import hushcount.server.backup.continuous.Checkpoint;
import hushcount.server.store.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A folder of backups: {@code cluster} names their cluster, each day has a folder that appears only when whole, and the
 * files of the controller and the catalogue lie beside them.
 *
 * @param name what messages call it
 */
record BackupFolder(Path root, String name) implements BackupPlace {
    static final String LOCK = "lock";
    static final String PATH = "/v1/backups";

    BackupFolder(Path root) {
        this(root, root.toString());
    }

    @Override
    public BackupFolder open() {
        return this;
    }

    @Override
    public DayFolder checkOut(LocalDate day) {
        return folder(day);
    }

    @Override
    public Path checkOutCatalogue(String file) {
        return root.resolve(file);
    }

    @Override
    public CatalogueShelf catalogues() {
        return new CatalogueShelf() {
            @Override
            protected Collection<String> names() throws IOException {
                return BackupFolder.this.names().toList();
            }

            @Override
            protected InputStream open(String file) throws IOException {
                return Files.newInputStream(root.resolve(file));
            }

            @Override
            protected void write(String file, byte[] content) throws IOException {
                PrivateFiles.write(root.resolve(file), new String(content, UTF_8));
            }

            @Override
            protected void delete(String file) throws IOException {
                Files.deleteIfExists(root.resolve(file));
            }
        };
    }

    @Override
    public String toString() {
        return name;
    }

    /** What the cluster has to back up. Fails if this folder is another cluster's. */
    DayBackups.Contents contents(Api api) throws IOException {
        DayBackups.Contents contents = contentsOf(api);
        if (Files.exists(label())
                && !Files.readString(label(), ISO_8859_1).strip().equals(contents.cluster())) {
            throw new Failure(name + " holds backups of another cluster than " + contents.cluster()
                    + ", which answered. Name another folder. Only if it is this cluster's after all, and its file '"
                    + DayBackups.LABEL + "' is damaged, delete it.");
        }
        return contents;
    }

    static DayBackups.Contents contentsOf(Api api) {
        return Json.MAPPER.treeToValue(api.read(PATH).require(), DayBackups.Contents.class);
    }

    /** Empty if the catalogue has just been replaced, or a node of 4.0.0 answers. */
    static Optional<EditionNote> noteOf(String catalogue, Api api) {
        Api.Response answer = api.read(PATH + "/" + EditionNote.nameBeside(catalogue));
        return answer.status() == 404
                ? Optional.empty()
                : Optional.of(Json.MAPPER.treeToValue(answer.require(), EditionNote.class));
    }

    Path label() {
        return root.resolve(DayBackups.LABEL);
    }

    /** Waits until no other backup writes here. The lock ends with the process at the latest. */
    Closeable lock() throws IOException {
        FileChannel file = FileChannel.open(PrivateFiles.createDirectories(root).resolve(LOCK), CREATE, WRITE);
        if (file.tryLock() == null) {
            System.err.println("Waiting for another backup into " + root + " to end.");
            file.lock();
        }
        return file;
    }

    DayFolder folder(LocalDate day) {
        return new DayFolder(day, root.resolve(day.toString()));
    }

    @Override
    public List<LocalDate> days() throws IOException {
        return names().filter(name -> name.matches("\\d{4}-\\d\\d-\\d\\d"))
                .map(LocalDate::parse)
                .toList();
    }

    /** A copy of a store's folder has some. */
    @Override
    public NavigableSet<Checkpoint> checkpoints() throws IOException {
        return Checkpoint.among(Directories.list(root.resolve(Checkpoint.FOLDER)).stream()
                .map(file -> Checkpoint.FOLDER + file.getFileName())
                .toList());
    }

    /** The newest first, since the days after the first are charged at its settings. */
    List<Path> controllerFiles() throws IOException {
        return names().filter(name -> name.matches("\\d.*")
                        && (name.endsWith(DayBackups.CONTROLLER_SUFFIX)
                                || name.endsWith(ControllerFileKeeper.KEPT_SUFFIX)))
                .sorted(Comparator.comparing(name -> name.endsWith(DayBackups.CONTROLLER_SUFFIX)))
                .map(root::resolve)
                .toList()
                .reversed();
    }

    private Stream<String> names() throws IOException {
        return Directories.list(root).stream().map(path -> String.valueOf(path.getFileName()));
    }
}
