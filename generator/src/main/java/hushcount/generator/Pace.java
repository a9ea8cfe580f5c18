package hushcount.generator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** When each event of a run is due: stages of constant rate, one after another. */
public final class Pace {
    /** A stretch of time at one rate. */
    public record Stage(double eventsPerSecond, Duration length) {
        public Stage {
            if (!(eventsPerSecond > 0 && eventsPerSecond <= 1e9)) {
                throw new IllegalArgumentException(
                        "a rate must be above 0 and at most a billion events a second, not " + eventsPerSecond);
            }
            if (!length.isPositive() || length.toDays() > 3650) {
                throw new IllegalArgumentException("a duration must be above 0 and at most ten years");
            }
        }
    }

    private static final long HOUR_MILLIS = 3_600_000;
    private static final long SPIKE_MILLIS = 600_000;

    private final double[] firstEvent;
    private final long[] startNanos;
    private final double[] nanosPerEvent;

    public Pace(List<Stage> stages) {
        firstEvent = new double[stages.size() + 1];
        startNanos = new long[stages.size() + 1];
        nanosPerEvent = new double[stages.size()];
        for (int i = 0; i < stages.size(); i++) {
            Stage stage = stages.get(i);
            long nanos = stage.length().toNanos();
            nanosPerEvent[i] = 1e9 / stage.eventsPerSecond();
            firstEvent[i + 1] = firstEvent[i] + stage.eventsPerSecond() * (nanos / 1e9);
            startNanos[i + 1] = Math.addExact(startNanos[i], nanos);
        }
    }

    public static Pace steady(double eventsPerSecond, Duration length) {
        return new Pace(List.of(new Stage(eventsPerSecond, length)));
    }

    /** The model's own rate, which follows its regions' daily rhythm. A spike comes 20 minutes into the busiest hour. */
    public static Pace natural(Model model, long startMillis, Duration length) {
        long endMillis = startMillis + length.toMillis();
        int peakHour = IntStream.range(0, 24)
                .boxed()
                .max(Comparator.comparingDouble(model::rateAt))
                .orElseThrow();
        long stageMillis = model.shape().spike() > 1 ? SPIKE_MILLIS : HOUR_MILLIS;
        List<Stage> stages = new ArrayList<>();
        for (long from = Math.floorDiv(startMillis, stageMillis) * stageMillis; from < endMillis; from += stageMillis) {
            long ofDay = Math.floorMod(from, 24 * HOUR_MILLIS);
            boolean spike = ofDay == peakHour * HOUR_MILLIS + 2 * SPIKE_MILLIS;
            double rate = model.rateAt((int) (ofDay / HOUR_MILLIS))
                    * (spike ? model.shape().spike() : 1);
            long millis = Math.min(endMillis, from + stageMillis) - Math.max(startMillis, from);
            stages.add(new Stage(rate, Duration.ofMillis(millis)));
        }
        return new Pace(stages);
    }

    /** How many events the run has. */
    public long events() {
        return Math.round(firstEvent[nanosPerEvent.length]);
    }

    public Duration length() {
        return Duration.ofNanos(startNanos[nanosPerEvent.length]);
    }

    /** The highest rate of any stage, in events a second. */
    public double peakRate() {
        return 1e9 / Arrays.stream(nanosPerEvent).min().orElseThrow();
    }

    /** The time from the start of the run until event number {@code index} is due. */
    public long dueNanos(long index) {
        int stage = stage(Arrays.binarySearch(firstEvent, 1, nanosPerEvent.length, (double) index));
        return startNanos[stage] + (long) ((index - firstEvent[stage]) * nanosPerEvent[stage]);
    }

    /** How many events are due before {@code nanos} after the start. */
    public long dueBefore(long nanos) {
        int stage = stage(Arrays.binarySearch(startNanos, 1, nanosPerEvent.length, nanos));
        double due = firstEvent[stage] + (nanos - startNanos[stage]) / nanosPerEvent[stage];
        return Math.clamp((long) Math.ceil(due), 0, events());
    }

    private static int stage(int searchResult) {
        return searchResult >= 0 ? searchResult : -searchResult - 2;
    }
}
