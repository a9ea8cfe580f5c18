package hushcount.server.read.release;

import org.jspecify.annotations.Nullable;

/**
 * How much of the period that was asked for a change covers.
 *
 * @param since the minute after which the change starts
 * @param missingMinutes those of the period that have no release: before the cluster, past the retention, on an
 *     abandoned day or still to come
 * @param delaysAsOf the last release whose delayed events its mark takes in; null if one of its days measures no delays
 */
public record Coverage(
        int since, int missingMinutes, @Nullable Integer delaysAsOf) {}
