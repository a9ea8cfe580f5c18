package hushcount.bench.audit;

import hushcount.bench.Figures;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.server.counter.file.Archive;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.tally.History;
import hushcount.wire.EventBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * One large counter shard's own look-up, with no deadline and no network: the difference that the deadline must hide.
 * Keys with even numbers are played once each, in the order of their numbers.
 */
final class BareTiming {
    private static final int STEPS = 200;
    private static final int MINUTES_PER_STEP = 7;
    private static final int KEYS_PER_STEP = 10_000;
    private static final int FIRST_NEW_KEY = 2 * (STEPS - 1) * KEYS_PER_STEP;
    private static final int[] MINUTE = {(STEPS - 1) * MINUTES_PER_STEP - 1};
    private static final int WARM_SAMPLES = 200_000;
    private static final int COLD_SAMPLES = 400;

    /** On this machine the first third of the keys fills the memory, and the rest go to the scratch file. */
    private static final long SMALL_MACHINE_BYTES = 128 << 20;

    private static final int BATCH_KEYS = 100;

    /** Too few for a look-up to read whole runs ahead. */
    private static final int FEW_KEYS = 5;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Pipeline day;

    private BareTiming(Pipeline day) {
        this.day = day;
        for (int step = 0; step < STEPS; step++) {
            play(step);
        }
    }

    static void measure(Figures figures) throws IOException {
        try (Pipeline day = new Pipeline(Calibration.of(Parameters.DEFAULT), Bug.NONE, 1, SMALL_MACHINE_BYTES)) {
            new BareTiming(day).measureScratch(figures);
        }
        Path closed = Files.createTempFile("hushcount-timing-", ".archive");
        try (Pipeline day = new Pipeline(Calibration.of(Parameters.DEFAULT), Bug.NONE, 1)) {
            BareTiming timing = new BareTiming(day);
            DayContents log = day.save();
            timing.measure("bare_open", day.history(), log, day.file(), figures);
            try (Archive archive = day.archive(closed)) {
                History history = History.ofArchive(day.history().plan(), archive.contents());
                timing.measure("bare_closed", history, archive.contents(), closed, figures);
            }
        } finally {
            Files.delete(closed);
        }
    }

    private void measure(String name, History history, DayContents contents, Path file, Figures figures)
            throws IOException {
        Contrast warm = new Contrast();
        for (int sample = 0; sample < WARM_SAMPLES; sample++) {
            time(warm, history, random.nextInt(FIRST_NEW_KEY));
        }
        warm.report(name + "_warm", figures);

        Contrast cold = new Contrast();
        Contrast newKey = new Contrast();
        Contrast neighbour = new Contrast();
        Contrast fewNeighbours = new Contrast();
        Contrast neighbours = new Contrast();
        for (int sample = 0; sample < COLD_SAMPLES; sample++) {
            int number = random.nextInt(FIRST_NEW_KEY);
            evict(contents, file);
            time(cold, history, number);

            // The analyst first asks for a key that it played itself: one that is as new, or one that came just after.
            evict(contents, file);
            day.lookUp(history, key(FIRST_NEW_KEY + 2 * KEYS_PER_STEP - 2), MINUTE);
            time(newKey, history, FIRST_NEW_KEY + number % KEYS_PER_STEP);
            evict(contents, file);
            day.lookUp(history, key(number / 2 * 2 + 2), MINUTE);
            time(neighbour, history, number);
            evict(contents, file);
            timeAfterNeighbours(fewNeighbours, history, FEW_KEYS);
            evict(contents, file);
            timeAfterNeighbours(neighbours, history, BATCH_KEYS);
        }
        cold.report(name + "_cold", figures);
        newKey.report(name + "_new_key", figures);
        neighbour.report(name + "_neighbour", figures);
        fewNeighbours.report(name + "_few_neighbours", figures);
        neighbours.report(name + "_neighbours", figures);
    }

    /** The history stays in memory, so that a read of the scratch file stands out. */
    private void measureScratch(Figures figures) throws IOException {
        Contrast cold = new Contrast();
        Contrast neighbour = new Contrast();
        Contrast neighbours = new Contrast();
        for (int sample = 0; sample < COLD_SAMPLES; sample++) {
            PageCache.evictMapped(day.scratch());
            time(cold, day.history(), random.nextInt(FIRST_NEW_KEY / 2, FIRST_NEW_KEY));
            PageCache.evictMapped(day.scratch());
            timeAfterNeighbours(neighbour, day.history(), 1);
            PageCache.evictMapped(day.scratch());
            timeAfterNeighbours(neighbours, day.history(), BATCH_KEYS);
        }
        cold.report("bare_scratch_cold", figures);
        neighbour.report("bare_scratch_neighbour", figures);
        neighbours.report("bare_scratch_neighbours", figures);
    }

    private void timeAfterNeighbours(Contrast contrast, History history, int size) {
        boolean played = random.nextBoolean();
        int[] halves = random.ints(size, FIRST_NEW_KEY / 4, FIRST_NEW_KEY / 2).toArray();
        List<byte[]> targets = keys(IntStream.of(halves).map(half -> 2 * half + (played ? 0 : 1)));
        day.lookUp(history, keys(IntStream.of(halves).map(half -> 2 * half + 2)), MINUTE);
        contrast.time(played, () -> day.lookUp(history, targets, MINUTE));
    }

    private void time(Contrast contrast, History history, int number) {
        List<byte[]> key = key(number);
        contrast.time(number % 2 == 0, () -> day.lookUp(history, key, MINUTE));
    }

    private static void evict(DayContents contents, Path file) throws IOException {
        contents.file().unload();
        PageCache.evict(file);
    }

    private static List<byte[]> key(int number) {
        return keys(IntStream.of(number));
    }

    private static List<byte[]> keys(IntStream numbers) {
        return numbers.mapToObj(number -> KeyCodec.encode(0, List.of(Integer.toString(number), "US")))
                .toList();
    }

    private void play(int step) {
        int minute = step * MINUTES_PER_STEP;
        EventBatch.Writer events = new EventBatch.Writer(Parameters.DEFAULT.fields());
        for (int key = step * KEYS_PER_STEP; key < (step + 1) * KEYS_PER_STEP; key++) {
            events.add(random.nextLong(), 0, -1, Pipeline.millis(minute))
                    .value(Integer.toString(2 * key))
                    .value("US");
        }
        day.send(minute, events.finish());
        day.send(minute + MINUTES_PER_STEP);
    }
}
