package hushcount.bench;

import hushcount.cli.generate.Amounts;
import hushcount.generator.Event;
import hushcount.generator.EventText;
import hushcount.generator.ListenerDay;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Quirks;
import hushcount.generator.Shape;
import hushcount.generator.Traffic;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "generator", description = "The generator's speed on one core, and the statistics of a shape's day.")
final class GeneratorBenchmark implements Runnable {
    private static final int TIMED_EVENTS = 50_000_000;
    /** Keys are counted on one track in this many. */
    private static final int TRACK_SAMPLING = 61;

    @Option(
            names = "--shape",
            converter = Amounts.ShapeName.class,
            defaultValue = "realistic",
            description = "A shape of 'hushcount generate'.")
    private Shape shape = Shape.REALISTIC;

    @Option(names = "--listeners", description = "Listeners in the day.")
    private int listeners = 4_000_000;

    /** Keeps the timed work from being optimized away. */
    private long checksum;

    @Override
    public void run() {
        Model model = new Model(shape.withListeners(listeners), 1);
        Traffic traffic = new Traffic(model, Pace.steady(1_500_000, Duration.ofMinutes(5)), Quirks.USUAL, 0);
        Figures figures = new Figures()
                .put("numbers_per_s", perSecond(() -> readNumbers(traffic)))
                .put("bytes_per_s", perSecond(() -> readBytes(traffic)));
        figures.put("listener_days_events_per_s", perSecond(() -> describeDay(model, figures)))
                .put("checksum", checksum)
                .print();
    }

    private static double perSecond(LongSupplier work) {
        long start = System.nanoTime();
        return work.getAsLong() * 1e9 / (System.nanoTime() - start);
    }

    private long readNumbers(Traffic traffic) {
        Event event = new Event();
        for (int index = 0; index < TIMED_EVENTS; index++) {
            traffic.read(index, event);
            checksum += event.track();
        }
        return TIMED_EVENTS;
    }

    private long readBytes(Traffic traffic) {
        Event event = new Event();
        EventText text = new EventText(traffic.model());
        for (int index = 0; index < TIMED_EVENTS; index++) {
            traffic.read(index, event);
            checksum += text.spell(event)[index % EventText.LENGTH];
        }
        return TIMED_EVENTS;
    }

    private long describeDay(Model model, Figures figures) {
        ListenerDay day = new ListenerDay(model);
        int[] sizes = new int[listeners];
        BitSet sampledKeys = new BitSet();
        for (int listener = 0; listener < listeners; listener++) {
            sizes[listener] = day.load(listener);
            for (int event = 0; event < sizes[listener]; event++) {
                if (day.track(event) % TRACK_SAMPLING == 0) {
                    sampledKeys.set(
                            day.track(event) / TRACK_SAMPLING * model.shape().regions() + day.region());
                }
            }
        }
        Arrays.sort(sizes);
        long events = Arrays.stream(sizes).asLongStream().sum();
        figures.put("events", events)
                .put("keys", (long) sampledKeys.cardinality() * TRACK_SAMPLING)
                .put("events_per_listener_p50", sizes[listeners / 2])
                .put("events_per_listener_p90", sizes[(int) (listeners * 0.9)])
                .put("events_per_listener_p99", sizes[(int) (listeners * 0.99)])
                .put("events_per_listener_max", sizes[listeners - 1]);
        return events;
    }
}
