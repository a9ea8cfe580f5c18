package hushcount.privacy;

import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Whether a group's listeners left some of the day so far empty, so that its halves show less of a key's timing. A burst within
 * one part of the day is taken to have no earlier and later keys.
 *
 * @param shareThrough by earlier minute, the share of the counted events that had come by then
 */
record ListeningHours(Landmarks landmarks, TallyReader tallies, int minute, IntToDoubleFunction shareThrough) {
    /** Minutes with a smaller share of all events are taken for empty. */
    private static final double LEAST_PART = 0.01;

    boolean beganLate(Rhythm rhythm) {
        return (rhythm.isEarlierHalfThin() || beganJustBeforeHalfway()) && !isLateBurst();
    }

    boolean endedEarly(Rhythm rhythm) {
        return rhythm.isLaterHalfThin() && !isEarlyBurst();
    }

    /** Whether surely nobody played in some part of the day, but before it and after it. */
    boolean hasPause() {
        int[] ends = landmarks.parts(minute).distinct().toArray();
        return IntStream.range(1, ends.length)
                .anyMatch(part -> isPart(tallies.counted(ends[part - 1]))
                        && isPart(tallies.counted(minute) - tallies.counted(ends[part]))
                        && isIdle(ends[part - 1], ends[part], Estimator.RULED_OUT));
    }

    boolean isLaterHalfIdle() {
        return isIdle(landmarks.halfway(minute), minute, 0);
    }

    /** The earlier half is then no longer thin, but it holds only a part of the first listeners' first hour. */
    private boolean beganJustBeforeHalfway() {
        int before = landmarks.beforeHalfway(minute);
        return before > landmarks.opening(minute) && shareThrough.applyAsDouble(before) < LEAST_PART;
    }

    private boolean isEarlyBurst() {
        double before = 0;
        for (int end : landmarks.earlierParts(minute).toArray()) {
            double through = shareThrough.applyAsDouble(end);
            if (through - before > 1 - Rhythm.LEAST_SHARE) {
                return true;
            }
            before = through;
        }
        return false;
    }

    private boolean isLateBurst() {
        return landmarks
                .laterParts(minute)
                .noneMatch(cut ->
                        cut < minute && isPart(tallies.counted(cut)) && !isIdle(cut, minute, Estimator.RULED_OUT));
    }

    /** A listener's first events are counted, and that tier has the least noise. */
    private boolean isPart(long counted) {
        return (double) counted > LEAST_PART * (double) tallies.counted(minute);
    }

    private boolean isIdle(int since, int until, double deviations) {
        return tallies.between(since, until).mostEvents(deviations)
                <= LEAST_PART * tallies.through(until).events();
    }
}
