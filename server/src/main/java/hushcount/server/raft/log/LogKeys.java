package hushcount.server.raft.log;

import hushcount.server.store.DamagedFileException;
import hushcount.server.store.DayKey;
import hushcount.server.store.DayKeys;
import hushcount.server.store.Directories;
import hushcount.server.store.UnreadableFileException;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One log's key for each day. The file is read for each entry, which costs microseconds and lets anyone
 * erase by destroying it. A destroyed key stands for all earlier days too, so their folders can go.
 */
final class LogKeys {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogKeys.class);

    private final Path directory;
    private final SecureRandom random;
    /** Weak, so that a key stays in memory no longer than other garbage. */
    private volatile WeakReference<@Nullable DayKey> lastUsed = new WeakReference<>(null);

    LogKeys(Path directory, SecureRandom random) {
        this.directory = directory;
        this.random = random;
    }

    /** Empty if the day has been erased. */
    Optional<DayKey> toRead(int day) throws IOException {
        try {
            return DayKey.readFrom(fileOf(day));
        } catch (DamagedFileException e) {
            if (day <= lastErasedDay()) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** The same, but a day without a sound key gets a new one. Entries under a lost key then read as damaged. */
    Optional<DayKey> toWrite(int day) throws IOException {
        try {
            return toRead(day).map(this::withSpareCiphers);
        } catch (UnreadableFileException mayPass) {
            throw mayPass;
        } catch (DamagedFileException e) {
            if (Files.exists(fileOf(day))) {
                LOGGER.error("{}, and is replaced", e.getMessage());
            }
            return Optional.of(create(day));
        }
    }

    /** The same key as the last one comes with its ciphers, which cost more to make than an entry does to encrypt. */
    private DayKey withSpareCiphers(DayKey read) {
        DayKey last = lastUsed.get();
        if (last != null && last.isSameAs(read)) {
            return last;
        }
        lastUsed = new WeakReference<>(read);
        return read;
    }

    Path fileOf(int day) {
        return DayKeys.keyIn(DayKeys.folderIn(directory, day));
    }

    private DayKey create(int day) throws IOException {
        int erased = lastErasedDay();
        DayKeys.destroyBefore(directory, erased);
        DayKeys.deleteFoldersBefore(directory, erased);
        DayKey key = DayKey.draw(random);
        // In one step, or an erasure could find half a key, and the rest would then be written over its work.
        Path draft = Directories.create(DayKeys.folderIn(directory, day)).resolve("draft");
        key.writeTo(draft);
        Directories.move(draft, fileOf(day));
        return key;
    }

    private int lastErasedDay() throws IOException {
        return Directories.list(directory).stream()
                .filter(folder -> DayKey.isDestroyed(DayKeys.keyIn(folder)))
                .flatMapToInt(folder -> DayKeys.dayOf(folder).stream())
                .max()
                .orElse(Integer.MIN_VALUE);
    }
}
