package hushcount.cli.admin;

import hushcount.cli.api.LocalPaths;
import hushcount.server.admin.CatalogueShelf;
import hushcount.server.admin.DayBackups;
import hushcount.server.backup.continuous.Checkpoint;
import hushcount.server.settings.StoreAddress;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.NavigableSet;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Where backups are kept. Backing up and restoring work on a local folder. For a place elsewhere that is a working copy, into which
 * one day at a time is checked out.
 */
interface BackupPlace extends Closeable {
    String HELP =
            "The folder of backups, or one in an object store: 's3://BUCKET/FOLDER?region=REGION' or '...?endpoint=URL'. A store's keys come from $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY.";

    /** Touches neither the disk nor the network. */
    final class Converter implements ITypeConverter<BackupPlace> {
        @Override
        public BackupPlace convert(String text) {
            try {
                return StoreAddress.isMeantBy(text)
                        ? new BackupBucket(StoreAddress.parse(text))
                        : new BackupFolder(LocalPaths.parse(text));
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }

    /** The folder to work on, with the controller's files. */
    BackupFolder open() throws IOException;

    /** As a command is given it. */
    default String argument() {
        return toString();
    }

    /** Those that {@code admin backup} has saved. */
    List<LocalDate> days() throws IOException;

    /** What a cluster has stored here by itself, the oldest first. */
    NavigableSet<Checkpoint> checkpoints() throws IOException;

    /** Whether the day is known to be here with those releases, without checking it out. */
    default boolean seemsToHold(LocalDate day, DayBackups.Contents contents) throws IOException {
        return false;
    }

    /** Whether it is known to have every file that its manifest names, without checking it out. */
    default boolean seemsWhole(LocalDate day) throws IOException {
        return false;
    }

    /** The folder of the day that was checked out before may be gone afterwards. */
    DayFolder checkOut(LocalDate day) throws IOException;

    CatalogueShelf catalogues();

    Path checkOutCatalogue(String file) throws IOException;

    /** Saves what has changed in the folder. */
    default void checkIn() throws IOException {}

    @Override
    default void close() throws IOException {}
}
