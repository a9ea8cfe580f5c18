package hushcount.privacy.estimate;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.privacy.Activity;
import hushcount.privacy.Additions;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.Fixtures;
import hushcount.privacy.Interval;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Tallies;
import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.PlayHistory;
import hushcount.privacy.estimate.filter.Estimators;
import hushcount.privacy.noise.Publisher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Listeners with any habits, each of whose plays goes through the real caps, tallies, notes and noise. Nothing is scaled up. */
final class JudgedDay {
    /** In place of a key: one that the listener has not played yet, and that nobody reads. */
    static final int OTHER = -1;

    record Play(int minute, int key) {}

    /** A key's events in a period, and what an analyst reads of them. */
    record Figure(long raw, Interval count, Estimate estimate) {
        boolean misses() {
            return raw < estimate.low(count) || (!estimate.saturated() && raw > estimate.high());
        }
    }

    private final long[][] raw;
    private final long[][] counted;
    private final long[][] noted;
    private final Additions additions = new Additions();
    private final SplittableRandom random;
    private final Calibration calibration;
    private final Admission admission;
    private final Publisher publisher;

    JudgedDay(Calibration calibration, int keys, int seed) {
        this.calibration = calibration;
        raw = new long[keys][MINUTES];
        counted = new long[keys][MINUTES];
        noted = new long[keys][MINUTES];
        random = new SplittableRandom(seed);
        admission = new Admission(calibration);
        publisher = new Publisher(new DayPlan(Fixtures.DAY + seed, calibration, Fixtures.SECRET));
    }

    /** Plays of one minute are judged in the order in which the habit adds them. */
    JudgedDay with(int listeners, BiConsumer<SplittableRandom, List<Play>> habit) {
        for (int listener = 0; listener < listeners; listener++) {
            List<Play> plays = new ArrayList<>();
            habit.accept(random, plays);
            plays.sort(Comparator.comparingInt(Play::minute));
            judge(plays);
        }
        return this;
    }

    private void judge(List<Play> plays) {
        Arrays.fill(admission.capStates, 0);
        long listener = random.nextLong();
        Map<Integer, PlayHistory> byKey = new HashMap<>();
        for (Play play : plays) {
            PlayHistory earlier = byKey.computeIfAbsent(play.key, _ -> new PlayHistory());
            admission.setPlays(0, earlier, play.minute, 0);
            long id = random.nextLong();
            int countedKeys = additions.offer(admission, play.minute, id, listener);
            boolean isNoted = additions.notes(admission, countedKeys, id);
            if (play.key != OTHER) {
                raw[play.key][play.minute]++;
                counted[play.key][play.minute] += countedKeys;
                noted[play.key][play.minute] += isNoted ? 1 : 0;
                if (countedKeys != 0) {
                    earlier.add(play.minute);
                }
            }
        }
    }

    /** Every key's. With a {@code since} of -1 they are running totals. */
    List<Figure> figures(int since, int minute) {
        List<byte[]> tierKeys = Tallies.keys(calibration.parameters(), 0, List.of());
        long[][] tallies = IntStream.range(0, tierKeys.size())
                .mapToObj(tier -> published(tierKeys.get(tier), additions.tallies[tier]))
                .toArray(long[][]::new);
        long[][] activity = HeavyListening.levels(calibration.parameters()).stream()
                .map(level -> published(Activity.keys().get(level), additions.activity[level]))
                .toArray(long[][]::new);
        Estimator estimator = Estimators.ofEveryone(
                calibration, 0, 0, (tier, at) -> tallies[tier][at], (place, at) -> activity[place][at]);
        return IntStream.range(0, raw.length)
                .mapToObj(key -> figure(estimator, key, since, minute))
                .toList();
    }

    private Figure figure(Estimator estimator, int key, int since, int minute) {
        long[] events = SimulatedDay.running(raw[key], 1);
        long[] counts = published(Fixtures.key(key), counted[key]);
        RefusedCrowd crowd = new RefusedCrowd(calibration, 0);
        RefusedCrowd.Notes notes =
                RefusedListeners.areNotedFor(calibration.parameters(), 0) ? notesOf(key, crowd, estimator) : null;
        Waypoints waypoints =
                Waypoints.of(Estimators.waypointMinutes(calibration.versions(), minute), at -> counts[at]);
        Estimate total = estimator.total(minute, waypoints, counts[minute]);
        if (since < 0) {
            return new Figure(
                    events[minute],
                    Interval.ofRow(counts[minute], calibration.stddev(0, minute)),
                    notes == null ? total : crowd.total(total, counts[minute], minute, notes));
        }
        Estimate change = estimator.change(since, minute, counts[since], waypoints, counts[minute]);
        return new Figure(
                events[minute] - events[since],
                Interval.ofChange(counts[minute] - counts[since], calibration.stddevOfChange(0, since, minute)),
                notes == null
                        ? change
                        : crowd.change(change, () -> total, counts[since], counts[minute], since, minute, notes));
    }

    private RefusedCrowd.Notes notesOf(int key, RefusedCrowd crowd, Estimator estimator) {
        long[] ofKey = published(RefusedListeners.keyOf(Fixtures.key(key)), noted[key]);
        long[] ofAll = published(RefusedListeners.keyOfGroup(0, List.of()), additions.noted);
        return new RefusedCrowd.Notes(at -> ofKey[at], at -> crowd.usualRate(estimator, ofAll[at], at));
    }

    private long[] published(byte[] key, long[] byMinute) {
        return Fixtures.published(publisher, key, SimulatedDay.running(byMinute, 1));
    }
}
