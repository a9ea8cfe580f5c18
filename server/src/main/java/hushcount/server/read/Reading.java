package hushcount.server.read;

import hushcount.privacy.Interval;
import org.jspecify.annotations.Nullable;

/**
 * All that an analyst learns of one key at one minute.
 *
 * @param count null only for an unlisted key under {@code lookups = "listed"}
 * @param estimate of the raw count; null if the count is, or if the day has no estimates
 * @param change null if none was asked for, or if a count that it needs is null
 * @param coverage null if no change was asked for
 */
@SuppressWarnings("ArrayRecordComponent") // Readings are written out, never compared.
record Reading(
        byte[] key,
        int minute,
        boolean listed,
        @Nullable Interval count,
        @Nullable Long estimate,
        @Nullable Interval change,
        @Nullable Coverage coverage) {}
