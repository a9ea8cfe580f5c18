package hushcount.server.read.figure;

import hushcount.formats.Minutes;
import hushcount.privacy.Delays;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Rise;
import hushcount.privacy.Tallies;
import hushcount.privacy.TallyRule;
import hushcount.privacy.estimate.BacklogShare;
import hushcount.privacy.estimate.DelayedEvents;
import hushcount.privacy.estimate.DelayedEvents.Arrivals;
import hushcount.privacy.estimate.DelayedEvents.Noisy;
import hushcount.privacy.estimate.SampleWeights;
import hushcount.privacy.estimate.SampleWeights.Crossing;
import hushcount.privacy.estimate.SampleWeights.Volume;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Stop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What one day's {@link Delays} can tell of the periods of some stops. They may lie in that day, or end shortly before it. */
final class DayDelays {
    /** A group's keys are its whole sample, its tally of counted events, and then its delay classes. */
    private static final int SAMPLE = 0;

    private static final int TALLY = SAMPLE + 1;
    private static final int FIRST_CLASS = TALLY + 1;

    private static final int BYTES_PER_KEY = 120;
    /** In its encoding, in its shard's question and in the message, at up to 3 bytes a character. */
    private static final int BYTES_PER_KEY_CHARACTER = 9;
    /** In the answer, and then decoded. */
    private static final int BYTES_PER_VALUE = 16;

    /** What one of a group's keys gained after one minute and up to another, and the part of that which is wanted. */
    private record Gain(int key, int after, int through, double weight) {}

    /** The gains that make up each figure of {@link DelayedEvents}. */
    private record Gains(List<Gain> counted, List<Gain> movedIn, List<Gain> movedOut) {}

    private final Release release;
    private final int midnight;
    /** How many delay classes, from the first on, can hold events. */
    private final int classes;
    /** How many of them lie within the limit of the lateness. The others only hold the backlogs of outages. */
    private final int usualClasses;

    /** By period of the day's rises; none on a day without tallies. */
    private final List<Long> strides;

    /** The later classes tell nothing of these stops. */
    private int keysPerGroup = FIRST_CLASS;

    private final List<Integer> stops = new ArrayList<>();
    /** Of the day. */
    private final BitSet minutes = new BitSet();

    /** In order, the days that tell of these stops. */
    static List<DayDelays> of(List<Stop> stops) {
        Map<Integer, DayDelays> byDay = new TreeMap<>();
        for (int stop = 0; stop < stops.size(); stop++) {
            Period period = stops.get(stop).period();
            if (period != null) {
                for (Release newest : period.daysOfDelays()) {
                    byDay.computeIfAbsent(Minutes.day(newest.minute()), _ -> new DayDelays(newest))
                            .add(stop, period);
                }
            }
        }
        return List.copyOf(byDay.values());
    }

    private DayDelays(Release newest) {
        release = newest;
        midnight = Minutes.firstOf(Minutes.day(newest.minute()));
        classes = DelayedEvents.classesWithin(newest.longestDelayMinutes());
        usualClasses = DelayedEvents.classesWithin(newest.limitMinutes());
        strides = newest.parameters().estimation().enabled()
                ? Stream.of(TallyRule.byPeriod(newest.calibration(), 1))
                        .map(rules -> rules[0].stride(TallyRule.COUNTED_TIER))
                        .toList()
                : List.of();
    }

    private void add(int stop, Period period) {
        stops.add(stop);
        Gains gains = gainsOf(period);
        Stream.of(gains.counted, gains.movedIn, gains.movedOut)
                .flatMap(List::stream)
                .forEach(gain -> {
                    keysPerGroup = Math.max(keysPerGroup, gain.key + 1);
                    IntStream.concat(
                                    IntStream.of(edgesAtRises(gain)),
                                    mayHoldABacklog(gain)
                                            ? IntStream.of(BacklogShare.edges(gain.after, gain.through))
                                            : IntStream.empty())
                            .filter(minute -> minute >= release.firstOfDay())
                            .forEach(minute -> minutes.set(minute - midnight));
                });
    }

    /** Its own edges, and between them the minutes after which the tallies' stride changes. */
    private int[] edgesAtRises(Gain gain) {
        IntStream within = release.calibration().rises().stream()
                .mapToInt(rise -> midnight + rise.minute() - 1)
                .filter(minute -> gain.after < minute && minute < gain.through);
        return IntStream.concat(within, IntStream.of(gain.after, gain.through))
                .sorted()
                .toArray();
    }

    /** Whether only a part of it is wanted, although all of a backlog in it may be the period's. */
    private boolean mayHoldABacklog(Gain gain) {
        return gain.weight < 1 && gain.key >= FIRST_CLASS + usualClasses;
    }

    /** The day's newest. */
    Release release() {
        return release;
    }

    /** The positions of the stops that it tells of. */
    List<Integer> stops() {
        return stops;
    }

    int valuesPerGroup() {
        return keysPerGroup * minutes.cardinality();
    }

    static long heapBytesOf(List<String> group, int values) {
        long characters = group.stream().mapToInt(String::length).sum();
        return (FIRST_CLASS + Delays.CLASSES) * (BYTES_PER_KEY + BYTES_PER_KEY_CHARACTER * characters)
                + (long) BYTES_PER_VALUE * values;
    }

    private Gains gainsOf(Period period) {
        int first = period.firstMinute();
        int last = period.end().minute();
        return new Gains(
                known(period, Stream.of(new Gain(SAMPLE, first - 1, last, 1))),
                known(
                        period,
                        DelayedEvents.into(first, last, release.latenessMinutesOf(first - 1)).stream()
                                .map(DayDelays::gainOf)),
                known(
                        period,
                        DelayedEvents.outOf(first, last, release.latenessMinutesOf(last)).stream()
                                .map(DayDelays::gainOf)));
    }

    private static Gain gainOf(Arrivals arrivals) {
        return new Gain(FIRST_CLASS + arrivals.delayClass(), arrivals.after(), arrivals.through(), arrivals.weight());
    }

    /** Their parts within this day, and up to the release that the period goes by. */
    private List<Gain> known(Period period, Stream<Gain> gains) {
        return gains.map(gain -> new Gain(
                        gain.key,
                        Math.max(gain.after, release.firstOfDay() - 1),
                        Math.min(gain.through, Math.min(release.minute(), period.delaysAsOf())),
                        gain.weight))
                .filter(gain -> gain.through > gain.after && gain.key < FIRST_CLASS + classes)
                .toList();
    }

    /** @param groups each with its values, or with none for everyone */
    Answer ask(SteadyLookUp lookUp, List<List<String>> groups) {
        List<byte[]> keys = groups.stream()
                .flatMap(group -> IntStream.range(0, keysPerGroup).mapToObj(key -> keyOf(group, key)))
                .toList();
        return new Answer(
                keys,
                lookUp.ask(
                        release,
                        minutes.isEmpty() ? List.of() : keys,
                        minutes.stream().map(ofDay -> midnight + ofDay)));
    }

    private byte[] keyOf(List<String> group, int key) {
        if (key == TALLY && !strides.isEmpty()) {
            return Tallies.keys(release.parameters(), 0, group).get(TallyRule.COUNTED_TIER);
        }
        return key < FIRST_CLASS ? Delays.sampleKey(group) : Delays.classKey(group, key - FIRST_CLASS);
    }

    /** To be read once the look-up has been awaited. */
    final class Answer {
        private final List<byte[]> keys;
        private final Fetch published;

        private Answer(List<byte[]> keys, Fetch published) {
            this.keys = keys;
            this.published = published;
        }

        /** This day's part, by group. */
        List<DelayedEvents> of(Period period) {
            Gains gains = gainsOf(period);
            List<DelayedEvents> byGroup = new ArrayList<>();
            for (int firstKey = 0; firstKey < keys.size(); firstKey += keysPerGroup) {
                byGroup.add(new DelayedEvents(
                        sum(firstKey, gains.counted, true),
                        sum(firstKey, gains.movedIn, true),
                        sum(firstKey, gains.movedOut, true),
                        sum(firstKey, gains.movedIn, false),
                        sum(firstKey, gains.movedOut, false),
                        weights(firstKey, gains)));
            }
            return byGroup;
        }

        /** Each gain is of another key, so their noises are independent. */
        private Noisy sum(int firstKey, List<Gain> gains, boolean usual) {
            Noisy sum = Noisy.ZERO;
            for (Gain gain : gains) {
                if (usual == (gain.key < FIRST_CLASS + usualClasses)) {
                    sum = sum.plus(wanted(firstKey, gain));
                }
            }
            return sum;
        }

        private Noisy wanted(int firstKey, Gain gain) {
            BacklogShare.Gains ofKey = (after, through) -> gained(firstKey + gain.key, after, through);
            return mayHoldABacklog(gain)
                    ? BacklogShare.of(gain.after, gain.through, gain.weight, ofKey)
                    : ofKey.between(gain.after, gain.through).times(gain.weight);
        }

        private SampleWeights weights(int firstKey, Gains gains) {
            return strides.isEmpty()
                    ? SampleWeights.EVEN
                    : new SampleWeights(
                            gains.counted.isEmpty() ? Volume.NONE : volume(firstKey, gains.counted.getFirst()),
                            crossings(firstKey, gains.movedIn),
                            crossings(firstKey, gains.movedOut));
        }

        private List<Crossing> crossings(int firstKey, List<Gain> gains) {
            return gains.stream()
                    .map(gain -> new Crossing(wanted(firstKey, gain), volume(firstKey, gain)))
                    .filter(crossing -> crossing.sureEvents() > 0)
                    .toList();
        }

        private Volume volume(int firstKey, Gain gain) {
            int[] edges = edgesAtRises(gain);
            Noisy events = Noisy.ZERO;
            for (int at = 1; at < edges.length; at++) {
                long stride = strides.get(Rise.periodAt(release.calibration().rises(), edges[at] - midnight));
                events = events.plus(Volume.eventsOf(gained(firstKey + TALLY, edges[at - 1], edges[at]), stride));
            }
            return new Volume(gained(firstKey + SAMPLE, gain.after, gain.through), events);
        }

        private Noisy gained(int key, int after, int through) {
            int keyIndex = KeyCodec.keyIndex(keys.get(key), 0);
            boolean fromStart = after < release.firstOfDay();
            double stddev = fromStart
                    ? release.calibration().stddev(keyIndex, through - midnight)
                    : release.calibration().stddevOfChange(keyIndex, after - midnight, through - midnight);
            return new Noisy((double) (count(key, through) - (fromStart ? 0 : count(key, after))), stddev * stddev);
        }

        private long count(int key, int minute) {
            return Objects.requireNonNull(published.count(key, minute));
        }
    }
}
