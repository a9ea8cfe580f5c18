package hushcount.server.read.figure;

import hushcount.formats.Minutes;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Tallies;
import hushcount.privacy.estimate.Estimator;
import hushcount.privacy.estimate.HeavyListening;
import hushcount.privacy.estimate.RefusedCrowd;
import hushcount.privacy.estimate.filter.Estimators;
import hushcount.server.read.release.Release;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The estimators of some groups of keys at some minutes of a day. Once their tallies have been awaited, any thread may use them. */
final class GroupEstimators {
    /** A group's tallies and its estimator, late in a day. */
    private static final long BYTES_PER_GROUP = 30_000;

    /** Keys that share their tallies. */
    record Group(int keyIndex, List<String> values, boolean preferred) {}

    private final Release release;
    private final int midnight;
    private final List<byte[]> tallyKeys = new ArrayList<>();
    private final Map<Group, Estimator> byGroup = new HashMap<>();
    private final Map<Group, Estimator.Published> notesByGroup = new HashMap<>();
    private final Fetch tallies;

    GroupEstimators(SteadyLookUp lookUp, Release release, List<Group> groups, int[] minutes) {
        this.release = release;
        midnight = Minutes.firstOf(Minutes.day(release.minute()));
        for (Group group : groups) {
            var _ = estimatorOf(group);
            if (RefusedListeners.areNotedFor(release.parameters(), group.keyIndex)) {
                notesByGroup.put(group, want(List.of(RefusedListeners.keyOfGroup(group.keyIndex, group.values))));
            }
        }
        IntStream tallyMinutes = Arrays.stream(minutes)
                .flatMap(minute -> Estimators.tallyMinutes(release.calibration(), minute - midnight))
                .map(minute -> midnight + minute);
        tallies = lookUp.ask(release, tallyKeys, tallyMinutes);
    }

    long heapBytes() {
        return byGroup.size() * BYTES_PER_GROUP;
    }

    /** Synchronized, since estimators remember what they have worked out. */
    synchronized <T> T ask(Group group, Function<Estimator, T> question) {
        return question.apply(Objects.requireNonNull(byGroup.get(group)));
    }

    /** As {@link RefusedCrowd#usualRate}. */
    double usualRateOfNotes(Group group, RefusedCrowd crowd, int minuteOfDay) {
        long notes = Objects.requireNonNull(notesByGroup.get(group)).tally(0, minuteOfDay);
        return ask(group, estimator -> crowd.usualRate(estimator, notes, minuteOfDay));
    }

    private Estimator estimatorOf(Group group) {
        Estimator estimator = byGroup.get(group);
        if (estimator == null) {
            Estimator.Published published =
                    want(Tallies.keys(release.parameters(), group.keyIndex, group.values, group.preferred));
            estimator = group.values.isEmpty()
                    ? Estimators.ofEveryone(
                            release.calibration(),
                            release.firstWithValues() - midnight,
                            group.keyIndex,
                            published,
                            want(HeavyListening.keys(release.parameters())))
                    : estimatorOf(new Group(group.keyIndex, List.of(), group.preferred))
                            .ofGroup(published);
            byGroup.put(group, estimator);
        }
        return estimator;
    }

    private Estimator.Published want(List<byte[]> reserved) {
        int first = tallyKeys.size();
        tallyKeys.addAll(reserved);
        return (position, minute) -> tally(first + position, minute);
    }

    /** Nothing was counted before the cluster's first minute. */
    private long tally(int position, int minuteOfDay) {
        return Objects.requireNonNullElse(tallies.count(position, midnight + minuteOfDay), 0L);
    }
}
