package hushcount.bench.slots;

import hushcount.bench.Figures;
import hushcount.formats.Minutes;
import hushcount.generator.Shape;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.SelfSetting;
import hushcount.privacy.Tree;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Ledger;
import hushcount.server.settings.Settings;
import hushcount.server.store.Scratch;
import hushcount.server.view.Origin;
import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Generated listeners' whole day through slots, and batch by batch through the ledger of 3.0.0 as well. All times are
 * CPU time for each offered event. The older ledger's include reading batches, hashing keys and making rows.
 */
@Command(name = "slots", description = "Time and memory of a ledger's slots through a whole day, and what they refuse.")
public final class SlotsBenchmark implements Callable<Integer> {
    private static final int DAY = 20_517;
    private static final int EVENTS_PER_BATCH = 5_000;
    private static final long SLOT_BYTES = 16 << 20;

    /** One listener in so many is also judged exactly. */
    private static final int SAMPLE = 8;

    private static final List<KeySpec> ROLLUPS = List.of(
            new KeySpec(List.of("track"), 0.15),
            new KeySpec(List.of("track", "type"), 0.15),
            new KeySpec(List.of("track", "region", "type"), 0.15));

    /** @param mostEach only so many of a listener's events are taken */
    private record Kind(Shape shape, int mostEach, Caps caps, List<KeySpec> rollups) {}

    private static final Map<String, Kind> KINDS = Map.of(
            "single", new Kind(Shape.REALISTIC, 1, Caps.DEFAULT, List.of()),
            "light", new Kind(Shape.REALISTIC, Integer.MAX_VALUE, Caps.DEFAULT, List.of()),
            "heavy", heavy(paced(8_700, 31, Repeats.SPACED), List.of()),
            "heavy_fixed", heavy(new Caps(8_000, 8, 0, Repeats.SPACED), List.of()),
            "heavy_once", heavy(new Caps(4_000, 1, 0), List.of()),
            "heavy_exact", heavy(paced(16_000, 100, Repeats.EXACT), List.of()),
            "rollups", heavy(paced(8_700, 31, Repeats.SPACED), ROLLUPS),
            "rollups_exact", heavy(paced(16_000, 100, Repeats.EXACT), ROLLUPS));

    @Option(names = "--events", description = "Events in the day of each kind. `single` takes a tenth.")
    private long events = 60_000_000;

    @Option(names = "--kinds", split = ",", description = "The kinds of listener and caps.")
    private List<String> kinds = KINDS.keySet().stream().sorted().toList();

    @Option(
            names = "--tail",
            description = "A checkpoint is due once a slot's new effects have this share of its bytes.")
    private double tailShare = 0.5;

    @Option(
            names = "--compare",
            negatable = true,
            defaultValue = "true",
            fallbackValue = "true",
            description = "Also run the ledger of 3.0.0.")
    private boolean compare;

    private static Kind heavy(Caps caps, List<KeySpec> rollups) {
        return new Kind(Shape.TIDEWELL, Integer.MAX_VALUE, caps, rollups);
    }

    private static Caps paced(int points, int perKey, Repeats repeats) {
        return new Caps(points, perKey, 0, repeats, SelfSetting.WITHOUT_HINTS);
    }

    @Override
    public Integer call() throws IOException {
        Figures figures = new Figures();
        for (String name : kinds) {
            figures.put(name, measure(Objects.requireNonNull(KINDS.get(name), name)));
        }
        figures.print();
        return 0;
    }

    private Figures measure(Kind kind) throws IOException {
        GeneratedDay day = new GeneratedDay(kind.shape(), kind.mostEach() == 1 ? events / 10 : events, kind.mostEach());
        Calibration calibration = Calibration.of(
                Parameters.of(2, 1e-9, Lookups.ANY, kind.caps(), List.of("track", "region"), kind.rollups())
                        .withEstimation(Parameters.DEFAULT.estimation()));
        // A first pass warms the compiler, and tells how large the filters and how many the slots must be.
        long ids;
        long bytes;
        try (SlotLedger trial = new SlotLedger(calibration, 8, 0, 1, EVENTS_PER_BATCH)) {
            play(day, calibration, trial, (_, _, _, _, _) -> {});
            ids = trial.effects;
            bytes = trial.finish() + 2 * ids;
        }
        Figures figures = new Figures()
                .put("listeners", day.listeners)
                .put("events_each", (double) day.events / day.listeners)
                .put("effects_each", (double) ids / day.listeners);
        int slots = (int) Math.ceilDiv(bytes, SLOT_BYTES);
        try (SlotLedger ledger = new SlotLedger(calibration, slots, ids, tailShare, EVENTS_PER_BATCH)) {
            figures.putAll(time(day, calibration, ledger, compare && kind.caps().repeats() != Repeats.EXACT));
        }
        try (SlotLedger ledger = new SlotLedger(calibration, slots, 0, 1, EVENTS_PER_BATCH)) {
            return figures.put("lost_share_by_key", lostShares(day, calibration, ledger));
        }
    }

    private static Figures time(GeneratedDay day, Calibration calibration, SlotLedger ledger, boolean withOlder)
            throws IOException {
        Origin.Shard shard = new Origin.Shard(1, HashRange.ALL);
        Meter olderTime = new Meter();
        long[] mostBytes = new long[2];
        try (Ledger older = Ledger.empty(
                Genesis.create(List.of(), Settings.DEFAULT, List.of(), null),
                new Scratch(Path.of(System.getProperty("java.io.tmpdir"))),
                new Origin(Minutes.firstOf(DAY), 0, List.of(shard)),
                shard)) {
            older.apply(new Entry(List.of(new DayRules(DAY, calibration, 3_600_000, 0)), 0, 0, List.of()));
            play(day, calibration, ledger, (batch, _, first, minute, _) -> {
                if (withOlder) {
                    olderTime.start();
                    older.apply(new Entry(List.of(), startMillis(minute), 0, List.of(batch)));
                    while (first == 0 && older.tidy()) {}
                    olderTime.stop();
                }
                mostBytes[0] = Math.max(mostBytes[0], ledger.openBytes());
                mostBytes[1] = Math.max(mostBytes[1], older.listenerBytes());
            });
        }
        long imageBytes = ledger.finish();
        double events = (double) day.events;
        double read = ledger.reading.nanos / 2.0;
        double checkpoint = read + ledger.replaying.nanos + ledger.repacking.nanos;
        Figures figures = new Figures()
                .put("screen_ns", ledger.screening.nanos / events)
                .put("judge_ns", ledger.judging.nanos / events)
                .put("read_ns", read / events)
                .put("replay_ns", ledger.replaying.nanos / events)
                .put("repack_ns", ledger.repacking.nanos / events)
                .put(
                        "three_copies_ns",
                        (ledger.screening.nanos + ledger.judging.nanos + read + 3 * checkpoint) / events)
                .put("slowest_batch_ms", ledger.judging.longestNanos / 1e6)
                .put("suspect_share", ledger.suspects / events)
                .put("most_bytes_each", mostBytes[0] / day.listeners)
                .put("image_bytes_each", imageBytes / day.listeners);
        return withOlder
                ? figures.put("older_two_copies_ns", 2 * olderTime.nanos / events)
                        .put("older_two_copies_bytes_each", 2 * mostBytes[1] / day.listeners)
                : figures;
    }

    /** By key index, the share of the events that exact keys and minutes count, and slots do not. */
    private static List<Float> lostShares(GeneratedDay day, Calibration calibration, SlotLedger ledger)
            throws IOException {
        ExactLedger exact = new ExactLedger(calibration);
        int keys = calibration.parameters().keys().size();
        long[] wanted = new long[keys];
        long[] got = new long[keys];
        play(day, calibration, ledger, (batch, generated, first, minute, countedKeys) -> {
            for (EventBatch.Cursor event = batch.cursor(); event.next(); ) {
                if (event.listenerTag() % SAMPLE == 0) {
                    int exactKeys = exact.judge(generated[first + event.index()], event.fingerprint(), minute);
                    for (int keyIndex = 0; keyIndex < keys; keyIndex++) {
                        wanted[keyIndex] += exactKeys >>> keyIndex & 1;
                        got[keyIndex] += countedKeys[event.index()] >>> keyIndex & 1;
                    }
                }
            }
        });
        return IntStream.range(0, keys)
                .mapToObj(keyIndex -> (float) (1 - (double) got[keyIndex] / wanted[keyIndex]))
                .toList();
    }

    private interface AfterBatch {
        void take(EventBatch batch, long[] generated, int first, int minute, int[] countedKeys);
    }

    private static void play(GeneratedDay day, Calibration calibration, SlotLedger ledger, AfterBatch after)
            throws IOException {
        List<String> fields = calibration.parameters().fields();
        SplittableRandom ids = new SplittableRandom(2);
        EventBatch.Writer writer = new EventBatch.Writer(fields);
        int[] countedKeys = new int[EVENTS_PER_BATCH];
        for (int minute = 0; minute < Tree.MINUTES; minute++) {
            long[] generated = day.eventsOf(minute);
            for (int first = 0; first < generated.length; first += EVENTS_PER_BATCH) {
                writer.clear();
                for (int event = first; event < Math.min(generated.length, first + EVENTS_PER_BATCH); event++) {
                    GeneratedDay.write(generated[event], ids.nextLong(), startMillis(minute), fields, writer);
                }
                EventBatch batch = writer.finish();
                ledger.judge(batch, generated, first, minute, countedKeys);
                after.take(batch, generated, first, minute, countedKeys);
            }
        }
    }

    private static long startMillis(int minuteOfDay) {
        return Minutes.startMillis(Minutes.firstOf(DAY) + minuteOfDay);
    }
}
