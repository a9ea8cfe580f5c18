package hushcount.client;

import hushcount.wire.Bounds;

/**
 * How long a busy engine sleeps between steps. It does not wake for each message, since waking costs as much as hundreds
 * of events. Under a heavy stream, whose batches gather for longer anyway, it wakes less often still.
 */
final class StepPace {
    static final long USUAL_MILLIS = 5;

    private static final long STREAMING_MILLIS = 20;
    private static final int STREAM_EVENTS_PER_MILLI = 200;
    /** A caller that waits for each answer sends in no two steps in a row. */
    private static final int STEPS_OF_A_STREAM = 3;

    private long events;
    private int heavySteps;
    private long sleepMillis = USUAL_MILLIS;

    void accepted(int count) {
        events += count;
    }

    /** For when the caller cannot go on until it has verdicts. */
    void hurry() {
        heavySteps = 0;
    }

    /**
     * Call it once a step.
     *
     * @param isUnhurried whether events are held for so long anyway that a slower pace adds little
     */
    long nextSleepMillis(long untilDueMillis, boolean isUnhurried) {
        heavySteps = events >= STREAM_EVENTS_PER_MILLI * sleepMillis ? Math.min(heavySteps + 1, STEPS_OF_A_STREAM) : 0;
        events = 0;
        boolean isStream = isUnhurried || heavySteps == STEPS_OF_A_STREAM;
        sleepMillis = Bounds.clamp(untilDueMillis, 1, isStream ? STREAMING_MILLIS : USUAL_MILLIS);
        return sleepMillis;
    }
}
