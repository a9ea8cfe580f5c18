package hushcount.bench.audit;

import hushcount.bench.audit.Scenario.Play;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Delays;
import hushcount.privacy.Estimation;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Prices;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Tallies;
import hushcount.server.counter.query.KeyCounts;
import hushcount.wire.EventBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A day with many trials, each with its own target, tracks and region, and so with its own noise. Other listeners leave
 * each of the target's tracks one play short of the floor. Late in the day both shards crash, and the target tries it all
 * again.
 */
final class Game {
    private static final int CRASH_MINUTE = 1380;
    private static final int[] BEFORE_CRASH = IntStream.range(0, CRASH_MINUTE).toArray();
    private static final int[] WHOLE_DAY = IntStream.range(0, Minutes.PER_DAY).toArray();
    private static final long SPREAD = 0x9e3779b97f4a7c15L;

    /** Of a day with prices. It is nearly empty, so that no key finds its bucket full, and all trials are alike. */
    static final Prices PRICES = pricesOfFirstTracks();

    /** One key as it read before the crash and at the day's end, and what the other listeners gave it. */
    record Reading(KeyCounts before, KeyCounts after, long background) {
        /** The mean of the reads, less the background. Two reads of one minute differ only if there is a bug. */
        double excess(int minute) {
            long last = after.count(minute);
            return (last + (minute < CRASH_MINUTE ? before.count(minute) : last)) / 2.0 - background;
        }

        boolean listed() {
            return after.listed(Minutes.PER_DAY - 1);
        }
    }

    private final Scenario scenario;
    private final Calibration calibration;
    private final Bug bug;
    private final long background;

    Game(Scenario scenario, Calibration calibration, Bug bug) {
        this.scenario = scenario;
        this.calibration = calibration;
        this.bug = bug;
        background = calibration.floor(0) - 1;
    }

    private static Prices pricesOfFirstTracks() {
        Prices.Builder table = new Prices.Builder(100 * Audit.KEYS_PER_DAY);
        IntStream.range(0, Audit.KEYS_PER_DAY)
                .forEach(trial -> table.add(KeyCodec.encode(0, List.of(trial + "/0", "R" + trial)), 4));
        return table.build();
    }

    /** Every key that a trial's target can move, but for the tallies over everyone, which all trials share. */
    List<byte[]> keysOf(int trial) {
        List<byte[]> keys = new ArrayList<>();
        for (int track = 0; track < scenario.tracks(); track++) {
            Map<String, String> values = Map.of("track", trial + "/" + track, "region", "R" + trial);
            for (int index = 0; index < scenario.parameters().keys().size(); index++) {
                keys.add(KeyCodec.encode(
                        index,
                        scenario.parameters().keys().get(index).fields().stream()
                                .map(values::get)
                                .toList()));
            }
        }
        keys.addAll(keys.stream()
                .filter(key -> RefusedListeners.areNotedFor(scenario.parameters(), KeyCodec.keyIndex(key, 0)))
                .map(RefusedListeners::keyOf)
                .toList());
        if (!scenario.parameters().estimation().by().isEmpty()) {
            keys.addAll(
                    Tallies.keys(scenario.parameters(), 0, List.of("R" + trial), calibration.preferredKeys() != null));
            keys.addAll(notesOfGroup(List.of("R" + trial)));
        }
        return keys;
    }

    private List<byte[]> notesOfGroup(List<String> group) {
        return RefusedListeners.areNotedFor(scenario.parameters(), 0)
                ? List.of(RefusedListeners.keyOfGroup(0, group))
                : List.of();
    }

    /** The {@link Delays} that the first trial's target can move. Trials share half of them, so only a rehearsal reads them. */
    List<byte[]> delayKeys() {
        boolean grouped = !scenario.parameters().estimation().by().isEmpty();
        return (grouped ? Stream.of(List.<String>of(), List.of("R0")) : Stream.of(List.<String>of()))
                .flatMap(group -> Stream.concat(
                        Stream.of(Delays.sampleKey(group)),
                        IntStream.range(0, Delays.CLASSES).mapToObj(delayClass -> Delays.classKey(group, delayClass))))
                .toList();
    }

    /** The tallies over everyone, where there are none by group. All trials share them, so only a rehearsal reads them. */
    List<byte[]> ungroupedTallies() {
        Estimation estimation = scenario.parameters().estimation();
        return estimation.enabled() && estimation.by().isEmpty()
                ? Stream.concat(
                                Tallies.keys(scenario.parameters(), 0, List.of()).stream(),
                                notesOfGroup(List.of()).stream())
                        .toList()
                : List.of();
    }

    /** Plays the day under the secret that the seed gives, and reads these keys. */
    List<Reading> play(long seed, int trials, IntPredicate present, List<byte[]> keys) {
        try (Pipeline day = new Pipeline(calibration, bug, seed)) {
            day.send(0, IntStream.range(0, trials).mapToObj(this::others).toArray(EventBatch[]::new));
            // A counter hears of a rise from the first minute that is sealed by itself.
            calibration.rises().forEach(rise -> day.send(rise.minute()));
            scenario.plays().stream()
                    .collect(Collectors.groupingBy(Play::sent, TreeMap::new, Collectors.toList()))
                    .forEach((sent, plays) -> day.send(sent, targets(trials, present, sent, plays)));
            day.send(CRASH_MINUTE);
            List<KeyCounts> before = day.lookUp(day.history(), keys, BEFORE_CRASH);
            day.crash();
            day.send(CRASH_MINUTE, targets(trials, present, CRASH_MINUTE, scenario.plays()));
            day.send(Minutes.PER_DAY);
            List<KeyCounts> after = day.lookUp(day.history(), keys, WHOLE_DAY);
            return IntStream.range(0, keys.size())
                    .mapToObj(key -> new Reading(
                            before.get(key),
                            after.get(key),
                            Tallies.isTally(KeyCodec.keyIndex(keys.get(key), 0)) ? 0 : background))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One event each, the same in both worlds. */
    private EventBatch others(int trial) {
        EventBatch.Writer events = new EventBatch.Writer(scenario.parameters().fields());
        for (int other = 1; other <= background * scenario.tracks(); other++) {
            events.add(((long) other << Integer.SIZE | trial) * SPREAD, 0, -1, Pipeline.millis(0))
                    .value(trial + "/" + other % scenario.tracks())
                    .value("R" + trial);
        }
        return events.finish();
    }

    /** The ids are small, so every capped event asks to be tallied. Events that need not be early are delayed. */
    private EventBatch target(int trial, int sent, List<Play> plays) {
        EventBatch.Writer events = new EventBatch.Writer(scenario.parameters().fields());
        int id = sent << Short.SIZE;
        for (Play play : plays) {
            int ownMinute = play.minute() > sent ? play.minute() : sent - Delays.SMALLEST_MINUTES;
            events.add(trial * SPREAD, 0, id++, Pipeline.millis(ownMinute))
                    .value(trial + "/" + play.track())
                    .value("R" + trial);
        }
        return events.finish();
    }

    private EventBatch[] targets(int trials, IntPredicate present, int sent, List<Play> plays) {
        return IntStream.range(0, trials)
                .filter(present)
                .mapToObj(trial -> target(trial, sent, plays))
                .toArray(EventBatch[]::new);
    }
}
