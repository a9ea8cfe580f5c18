package hushcount.bench.audit;

import hushcount.bench.Figures;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.tally.History;
import hushcount.wire.EventBatch;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;

/** One large counter shard's own look-up, with no deadline and no network: the difference that the deadline must hide. */
final class BareTiming {
    private static final int STEPS = 200;
    private static final int MINUTES_PER_STEP = 7;
    private static final int KEYS_PER_STEP = 10_000;
    private static final int[] MINUTE = {(STEPS - 1) * MINUTES_PER_STEP - 1};
    private static final int WARM_SAMPLES = 200_000;
    private static final int COLD_SAMPLES = 500;

    private final SplittableRandom random = new SplittableRandom(1);

    void measure(Figures figures) throws IOException {
        try (Pipeline day = new Pipeline(Calibration.of(Parameters.DEFAULT), Bug.NONE, 1)) {
            for (int step = 0; step < STEPS - 1; step++) {
                play(day, step);
            }
            day.save();
            History earlier = day.history();
            play(day, STEPS - 1);
            DayContents file = day.save();
            History history = day.history();

            Contrast warm = new Contrast();
            for (int sample = 0; sample < WARM_SAMPLES; sample++) {
                int number = drawKey();
                List<byte[]> key = key(number);
                warm.time(isPlayed(number), () -> day.lookUp(history, key, MINUTE));
            }
            warm.report("bare_warm", figures);

            Contrast cold = new Contrast();
            Contrast again = new Contrast();
            Contrast late = new Contrast();
            Contrast beside = new Contrast();
            for (int sample = 0; sample < COLD_SAMPLES; sample++) {
                int number = drawKey();
                List<byte[]> key = key(number);
                evict(day, file);
                cold.time(isPlayed(number), () -> day.lookUp(earlier, key, MINUTE));
                again.time(isPlayed(number), () -> day.lookUp(history, key, MINUTE));

                // The analyst first looks up a key that it played itself, which brings its pages into the cache.
                evict(day, file);
                day.lookUp(history, key(2 * STEPS * KEYS_PER_STEP - 2), MINUTE);
                List<byte[]> newKey = key(2 * (STEPS - 1) * KEYS_PER_STEP + number % KEYS_PER_STEP);
                late.time(isPlayed(number), () -> day.lookUp(history, newKey, MINUTE));

                evict(day, file);
                day.lookUp(history, key(number / 2 * 2 + 2), MINUTE);
                beside.time(isPlayed(number), () -> day.lookUp(history, key, MINUTE));
            }
            cold.report("bare_cold", figures);
            again.report("bare_cold_asked_again", figures);
            late.report("bare_cold_new_key", figures);
            beside.report("bare_cold_neighbour", figures);
        }
    }

    private static void evict(Pipeline day, DayContents contents) throws IOException {
        contents.file().unload();
        PageCache.evict(day.file());
    }

    private int drawKey() {
        return random.nextInt(2 * (STEPS - 1) * KEYS_PER_STEP);
    }

    private static boolean isPlayed(int number) {
        return number % 2 == 0;
    }

    private static List<byte[]> key(int number) {
        return List.of(KeyCodec.encode(0, List.of(Integer.toString(number), "US")));
    }

    private void play(Pipeline day, int step) {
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
