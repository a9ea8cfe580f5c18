package hushcount.server.ledger.files;

import hushcount.privacy.Calibration;
import hushcount.server.ledger.slot.ImageIndex;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.DayKey;
import hushcount.server.store.DayKeys;
import hushcount.server.store.DirectInput;
import hushcount.server.store.Directories;
import hushcount.server.store.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The folder {@code day-N}, with a day's key and files. A snapshot has one of the same name, with links to them. */
final class DayFolder {
    private final int day;
    private final Path path;
    private final DayKey key;
    private final SecureRandom random;
    private final Traffic traffic;
    /** Of the images that excerpts have been read from. */
    private final Map<StoredFile, ImageIndex> imageIndexes = new ConcurrentHashMap<>();

    private volatile boolean exists;
    private volatile @Nullable Boolean bypassesCache;

    private DayFolder(Path parent, int day, DayKey key, SecureRandom random, Traffic traffic) {
        this.day = day;
        this.path = DayKeys.folderIn(parent, day);
        this.key = key;
        this.random = random;
        this.traffic = traffic;
    }

    /** Leaves the disk alone until {@link #create}. */
    static DayFolder planned(Path parent, int day, SecureRandom random, Traffic traffic) {
        return new DayFolder(parent, day, DayKey.draw(random), random, traffic);
    }

    /** Makes the folder with a link to a snapshot's key. Empty if that key has been destroyed. */
    static Optional<DayFolder> linkedTo(Path snapshot, Path parent, int day, SecureRandom random, Traffic traffic)
            throws IOException {
        Path keyFile = DayKeys.keyIn(DayKeys.folderIn(snapshot, day));
        DayKey key = DayKey.readFrom(keyFile).orElse(null);
        if (key == null) {
            return Optional.empty();
        }
        var folder = new DayFolder(parent, day, key, random, traffic);
        Files.createLink(DayKeys.keyIn(Files.createDirectories(folder.path)), keyFile);
        folder.exists = true;
        return Optional.of(folder);
    }

    int day() {
        return day;
    }

    /** Does nothing the second time. The key goes into no snapshot before it is on the disk. */
    void create() throws IOException {
        if (!exists) {
            key.writeTo(DayKeys.keyIn(Directories.create(path)));
            exists = true;
        }
    }

    BlockWriter write(StoredFile.Kind kind) throws IOException {
        return new BlockWriter(path, key, kind, random.nextLong(), bypassesCache(), traffic);
    }

    BlockReader read(StoredFile file) throws IOException {
        return new BlockReader(path.resolve(file.name()), file, key, bypassesCache(), traffic);
    }

    /** The first call for an image reads all of it. */
    ImageIndex indexOf(StoredFile image, Calibration calibration, BlockReader reader) throws IOException {
        ImageIndex index = imageIndexes.get(image);
        if (index == null) {
            var _ = reader.readIndex();
            index = ImageIndex.of(calibration, image.bodyBytes(), reader::read);
            imageIndexes.put(image, index);
        }
        return index;
    }

    void delete(StoredFile file) throws IOException {
        imageIndexes.remove(file);
        Files.deleteIfExists(path.resolve(file.name()));
    }

    /** Links the key and the files into a snapshot, whose sealing then need not read them. */
    void linkInto(Path snapshot, Collection<StoredFile> files) throws IOException {
        Path target = Files.createDirectories(DayKeys.folderIn(snapshot, day));
        link(DayKeys.keyIn(target), DayKeys.keyIn(path));
        Map<String, Integer> checksums = new LinkedHashMap<>();
        for (StoredFile file : files) {
            link(target.resolve(file.name()), path.resolve(file.name()));
            checksums.put(file.name(), file.checksum());
        }
        Manifest.vouchForAll(target, checksums);
    }

    void linkFrom(Path snapshot, StoredFile file) throws IOException {
        Path source = DayKeys.folderIn(snapshot, day).resolve(file.name());
        link(path.resolve(file.name()), source);
        if (Files.size(source) != file.diskBytes()) {
            throw new DamagedFileException(source, "its size differs from the manifest's");
        }
    }

    private boolean bypassesCache() {
        Boolean known = bypassesCache;
        if (known == null) {
            known = DirectInput.worksFor(DayKeys.keyIn(path));
            bypassesCache = known;
        }
        return known;
    }

    private static void link(Path link, Path existing) throws IOException {
        try {
            Files.createLink(link, existing);
        } catch (NoSuchFileException e) {
            throw Files.exists(existing) ? e : new DamagedFileException(existing, "it is missing");
        }
    }
}
