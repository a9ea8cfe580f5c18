package hushcount.privacy.adaptive;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Delays;
import hushcount.privacy.Rise;
import hushcount.privacy.Tree;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides after each release whether a day's caps should {@link Rise}. It reads only the published {@link Activity} and
 * {@link Delays}, so it costs no privacy. Minutes are minutes of the day.
 *
 * <p>It has to decide within minutes, because what a listener has spent before a rise is gone for the day. So early on, an
 * ordinary service looks heavy too: everyone who has been seen is in the middle of a session. The chooser therefore sets aside
 * what one ordinary sitting could have asked for, and takes only the demand beyond that to go on until midnight.
 */
public final class RiseChooser {
    /** A release appears just after its minute has ended, so the next minute is open by then. */
    public static final int MINUTES_AFTER_RELEASE = 2;

    /** Caps rise only so long after the traffic began. By then the heavy listeners have spent their budget. */
    private static final int WATCHED_MINUTES = 256;

    /** The traffic began after the last minute that had fewer than this share of the present listeners. */
    private static final double LISTENERS_BEFORE_START = 0.25;

    private static final double CONVINCING_STDDEVS = 16;
    private static final int CONVINCING_LISTENERS = 1000;

    // An ordinary sitting, with room to spare: a first burst, then a pace that fades as people stop.
    private static final double BURST_POINTS = 3.5;
    private static final double POINTS_A_MINUTE = 1.6;
    private static final double SITTING_MINUTES = 100;

    /** The points to aim for, as a multiple of the mean demand that is foreseen. That forecast errs low. */
    private static final double POINTS_PER_MEAN_DEMAND = 7;

    /** A rise cannot be taken back, so one that rests on fewer minutes than this is kept small. */
    private static final int CONVINCING_MINUTES = 7;

    private static final int LARGEST_HASTY_FACTOR = 8;

    /** The noise of the period before stays in every count, so a smaller step would lose more than it gains. */
    private static final int LEAST_STEP = 4;

    /** The values of {@link #keys}, by position. They are 0 in minutes before the day's first release. */
    public interface Published {
        long at(int position, int minute);
    }

    private final Calibration day;
    private final Published published;

    /** @param day with the rises that have been decided so far, also those whose minute is still to come */
    public RiseChooser(Calibration day, Published published) {
        this.day = day;
        this.published = published;
    }

    /** The levels of activity, then the whole sample of delays, then its classes. */
    public static List<byte[]> keys() {
        Stream<byte[]> classes = IntStream.range(0, Delays.CLASSES).mapToObj(each -> Delays.classKey(List.of(), each));
        return Stream.of(Activity.keys().stream(), Stream.of(Delays.sampleKey(List.of())), classes)
                .flatMap(keys -> keys)
                .toList();
    }

    /** The earliest minute whose values {@link #after} reads for a release. */
    public static int firstMinuteRead(int release) {
        return Math.max(0, release - WATCHED_MINUTES);
    }

    /** Whether any values of this release could make the caps rise. A rise must show in a release before the next is decided. */
    public static boolean isOpen(Calibration day, int release) {
        List<Rise> rises = day.rises();
        return release + MINUTES_AFTER_RELEASE < Tree.MINUTES
                && Rise.periodAt(rises, release) == rises.size()
                && LEAST_STEP * Rise.factorAt(rises, release)
                        <= day.parameters().caps().largestRise();
    }

    /** Whether the listeners stand out from the noise. It reads only the first key, at the release. */
    public boolean hasEnoughListeners(int release) {
        return (double) value(0, release) >= convincingListeners(day, release);
    }

    private static double convincingListeners(Calibration day, int release) {
        return Math.max(CONVINCING_LISTENERS, CONVINCING_STDDEVS * day.stddev(Activity.KEY_INDEX, release));
    }

    /** While a day has had fewer listeners than this, its caps rise only by noise of eight standard deviations. */
    public static double fewestListeners(Calibration day) {
        return IntStream.range(0, Tree.MINUTES)
                        .mapToDouble(release -> convincingListeners(day, release))
                        .min()
                        .orElseThrow()
                / 2;
    }

    /** The rise that a release calls for, if any. */
    public Optional<Rise> after(int release, CapChooser.Memory memory) {
        if (!isOpen(day, release) || !hasEnoughListeners(release)) {
            return Optional.empty();
        }
        Activity now = activityAt(release);
        int minutes = 1;
        while (minutes <= WATCHED_MINUTES && value(0, release - minutes) >= LISTENERS_BEFORE_START * now.everyone()) {
            minutes++;
        }
        int minutesLeft = Tree.MINUTES - 1 - release;
        if (minutes > Math.min(WATCHED_MINUTES, minutesLeft) || isMostlyDelayed(release - minutes, release)) {
            return Optional.empty();
        }
        double soFar = meanDemandSince(release - minutes, now);
        double oneSitting = BURST_POINTS + POINTS_A_MINUTE * minutes / (1 + minutes / SITTING_MINUTES);
        // The later half of the time shows whether it was only a burst.
        int half = Math.ceilDiv(minutes, 2);
        double pace = Math.min((soFar - oneSitting) / minutes, meanDemandSince(release - half, now) / half);
        double wanted = POINTS_PER_MEAN_DEMAND
                * pace
                * minutesLeft
                / day.parameters().caps().points();
        int least = LEAST_STEP * Rise.factorAt(day.rises(), release);
        // The forecast errs low only at first, so caps that rest on a convincing one need twice the reason to rise
        // again.
        if (wanted < (Rise.factorAt(day.rises(), release) > LARGEST_HASTY_FACTOR ? 2 * least : least)) {
            return Optional.empty();
        }
        int most = Math.min(
                nearestFactor(minutes < CONVINCING_MINUTES ? Math.min(wanted, LARGEST_HASTY_FACTOR) : wanted),
                day.parameters().caps().largestRise());
        Activity wholeDay = Activity.withMeanDemand(soFar + pace * minutesLeft, now.everyone());
        return Rise.FACTORS.reversed().stream()
                .filter(factor -> factor >= least && factor <= most)
                .filter(factor -> memory.holds(day.parameters().risen(factor), wholeDay))
                .findFirst()
                .map(factor -> new Rise(release + MINUTES_AFTER_RELEASE, factor));
    }

    private static int nearestFactor(double wanted) {
        return Rise.FACTORS.stream()
                .min(Comparator.comparingDouble(factor -> Math.max(factor / wanted, wanted / factor)))
                .orElseThrow();
    }

    private double meanDemandSince(int minute, Activity now) {
        double ignored = now.ignoredListeners();
        return (now.demand(ignored) - activityAt(minute).demand(ignored)) / now.everyone();
    }

    /** A backlog brings an hour's listening in a few minutes, and says nothing of the pace. */
    private boolean isMostlyDelayed(int since, int release) {
        int sample = Activity.LEVELS;
        long delayed = IntStream.rangeClosed(sample + 1, sample + Delays.CLASSES)
                .mapToLong(position -> value(position, release) - value(position, since))
                .sum();
        return 2 * delayed > value(sample, release) - value(sample, since);
    }

    private Activity activityAt(int minute) {
        return new Activity(
                IntStream.range(0, Activity.LEVELS)
                        .mapToObj(level -> value(level, minute))
                        .toList(),
                minute < 0 ? 0 : day.stddev(Activity.KEY_INDEX, minute));
    }

    private long value(int position, int minute) {
        return minute < 0 ? 0 : published.at(position, minute);
    }
}
