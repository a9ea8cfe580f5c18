package hushcount.server.read.release;

/**
 * How much of the period that was asked for a change covers.
 *
 * @param since the minute after which the change starts
 * @param missingMinutes those of the period that have no release: before the cluster, past the retention, on an
 *     abandoned day or still to come
 */
public record Coverage(int since, int missingMinutes) {}
