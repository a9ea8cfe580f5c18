package hushcount.server.http;

import hushcount.server.admin.Ticket;
import hushcount.server.catalogue.CatalogueStore;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.view.StoredCatalogue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Keeps catalogues in a folder, and has the staged controller name the newest. */
final class StagedCatalogue implements CatalogueStore {
    private final Map<String, CheckedFile> files = new ConcurrentHashMap<>();
    private final AtomicBoolean isLate = new AtomicBoolean();
    private final StagedController controller;
    private final Path directory;

    StagedCatalogue(StagedController controller, Path directory) {
        this.controller = controller;
        this.directory = directory;
    }

    @Override
    public Optional<CheckedFile> content(String id) {
        return isLate.getAndSet(false) ? Optional.empty() : Optional.ofNullable(files.get(id));
    }

    /** The next look finds no copy. */
    void arriveLate() {
        isLate.set(true);
    }

    @Override
    public void share(byte[] content) {
        throw new UnsupportedOperationException("no day has prices here");
    }

    @Override
    public Path scratch() {
        return directory.resolve("scratch");
    }

    @Override
    public void requireRoom(long bytes) {}

    @Override
    public void store(String operator, Instant restoredFrom, Supplier<Ticket> ticket, Draft draft) throws IOException {
        Path file = Files.createTempFile(directory, "catalogue", "");
        draft.writeTo(file);
        files.put(file.toString(), CheckedFile.open(file, () -> {}));
        name(file.toString());
    }

    void name(String id) {
        controller.catalogue = new StoredCatalogue(id, Instant.EPOCH);
        controller.announce();
    }
}
