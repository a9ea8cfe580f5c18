package hushcount.privacy.estimate;

import hushcount.privacy.DelaySample;
import hushcount.privacy.estimate.DelayedEvents.Noisy;
import java.util.List;
import java.util.stream.Stream;

/**
 * How many events a sampled one that crossed a period's edge stands for, in units of the period's own sampled events. {@link DelaySample}
 * takes half of the events just after midnight UTC, which are their listeners' first, and far fewer in the evening. The tallies sample
 * all events alike, and so give each time's own rate.
 */
public record SampleWeights(Volume period, List<Crossing> in, List<Crossing> out) {
    /** Of days without tallies. */
    public static final SampleWeights EVEN = new SampleWeights(Volume.NONE, List.of(), List.of());

    /** All that was counted in some minutes: how many the delays' sample took, and how many events the tallies make it. */
    public record Volume(Noisy sampled, Noisy events) {
        public static final Volume NONE = new Volume(Noisy.ZERO, Noisy.ZERO);

        /** The events of a tally that takes one in so many. Their variance includes that of the sampling, also if it took none. */
        public static Noisy eventsOf(Noisy tally, long stride) {
            return new Noisy(tally.value(), tally.variance() + Math.max(0, tally.value()) + 1).times((double) stride);
        }

        Volume plus(Volume other) {
            return new Volume(sampled.plus(other.sampled), events.plus(other.events));
        }
    }

    /** Sampled events that moved, and the volume of the minutes in which they arrived. */
    public record Crossing(Noisy moved, Volume around) {
        /** What noise does not explain. */
        public double sureEvents() {
            return Math.max(0, moved.value() - 2 * Math.sqrt(moved.variance()));
        }
    }

    /** Adds another day's part. */
    SampleWeights plus(SampleWeights other) {
        return new SampleWeights(
                period.plus(other.period),
                Stream.concat(in.stream(), other.in.stream()).toList(),
                Stream.concat(out.stream(), other.out.stream()).toList());
    }

    double ofMovedIn() {
        return meanWeight(in);
    }

    double ofMovedOut() {
        return meanWeight(out);
    }

    private double meanWeight(List<Crossing> crossings) {
        double moved = crossings.stream().mapToDouble(Crossing::sureEvents).sum();
        if (moved == 0 || !period.sampled.standsClear() || !period.events.standsClear()) {
            return 1;
        }
        return crossings.stream()
                        .mapToDouble(crossing -> crossing.sureEvents() * weightOf(crossing))
                        .sum()
                / moved;
    }

    /** The measured ratio, drawn towards 1 as far as noise could explain it. Ratios differ from 1 by about 1 as a rule. */
    private double weightOf(Crossing crossing) {
        Noisy sampled = crossing.around.sampled;
        Noisy events = crossing.around.events;
        double eventsPerSampled = period.events.value() / period.sampled.value();
        double expected = Math.max(sampled.value(), crossing.sureEvents()) * eventsPerSampled;
        if (expected == 0) {
            return 1;
        }
        double ratio = Math.max(0, events.value()) / expected;
        double variance =
                (events.variance() + sampled.times(ratio * eventsPerSampled).variance()) / (expected * expected);
        // A moved event stands at least for itself.
        return Math.max(1 / eventsPerSampled, 1 + (ratio - 1) / (1 + variance));
    }
}
