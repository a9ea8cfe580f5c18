package hushcount.server.read.figure;

import hushcount.server.read.release.Coverage;
import org.jspecify.annotations.Nullable;

/**
 * All that an analyst learns of one key at one minute.
 *
 * @param unconfirmed whether noise alone may have listed it, as {@link ChanceListings} finds
 * @param total null only for an unlisted key under {@code lookups = "listed"}
 * @param change null if none was asked for, or if a count that it needs is null
 * @param rise what it is ranked by: its change, in which a count that is hidden is taken for 0
 * @param shownInPeriod whether any count that its change needs is public
 * @param delayed whether its period has the mark of {@link DelayMarks}
 * @param coverage null if no change was asked for
 */
@SuppressWarnings("ArrayRecordComponent")
public // Readings are written out, never compared.
record Reading(
        byte[] key,
        int minute,
        boolean listed,
        boolean unconfirmed,
        @Nullable Figure total,
        @Nullable Figure change,
        long rise,
        boolean shownInPeriod,
        boolean delayed,
        WatchLosses.Loss watchLoss,
        @Nullable Coverage coverage) {
    /** Whether it was listed at some time that its change needs, and hidden at another. */
    public boolean lacksChange() {
        return change == null && (listed || shownInPeriod);
    }
}
