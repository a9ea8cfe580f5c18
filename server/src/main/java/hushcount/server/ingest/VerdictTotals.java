package hushcount.server.ingest;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.config.Json;
import hushcount.server.config.Minutes;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The verdicts that this node gave to producers, in a file for each day. They are exact counts, for operators only. A
 * crash loses those of the last few seconds.
 */
final class VerdictTotals implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(VerdictTotals.class);
    private static final FileFormat FORMAT = new FileFormat("VTOT", 1);
    private static final Duration SAVE_EVERY = Duration.ofSeconds(2);

    private final Environment env;
    private final Path directory;
    private final Map<Integer, Tally> unsaved = new ConcurrentHashMap<>();
    // One thread reads and writes the files, so a tally is never seen in both places or in neither.
    private final ExecutorService files;

    VerdictTotals(Environment env, Path directory) throws IOException {
        this.env = env;
        files = env.pool("verdict-totals", Urgency.BULK, 1);
        this.directory = Directories.create(directory);
        saveSoon();
    }

    private void saveSoon() {
        env.schedule(
                SAVE_EVERY,
                () -> files.execute(() -> {
                    saveSoon();
                    save();
                }));
    }

    void add(int day, Tally tally) {
        unsaved.merge(day, tally, Tally::plus);
    }

    CompletableFuture<Tally> of(int day) {
        return CompletableFuture.supplyAsync(() -> saved(day).plus(unsaved.getOrDefault(day, Tally.EMPTY)), files);
    }

    private void save() {
        for (int day : List.copyOf(unsaved.keySet())) {
            Tally fresh = Objects.requireNonNull(unsaved.remove(day));
            try {
                AtomicFile.write(file(day), FORMAT, Json.write(saved(day).plus(fresh)));
            } catch (IOException | UncheckedIOException e) {
                add(day, fresh);
                LOG.warn("Cannot save the verdict totals: {}", e.toString());
                return;
            }
        }
    }

    private Tally saved(int day) {
        try {
            return Files.exists(file(day)) ? Json.read(AtomicFile.read(file(day), FORMAT), Tally.class) : Tally.EMPTY;
        } catch (DamagedFileException e) {
            LOG.warn("This node's verdict totals of {} start again from 0: {}", Minutes.formatDay(day), e.getMessage());
            return Tally.EMPTY;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path file(int day) {
        return directory.resolve(Minutes.formatDay(day));
    }

    @Override
    public void close() {
        files.execute(this::save);
        files.close();
    }
}
