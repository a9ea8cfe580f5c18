package hushcount.server.read;

import java.util.List;

/**
 * How much of the period that was asked for a change covers.
 *
 * @param since the minute after which the change starts
 * @param missingMinutes those of the period that have no release: before the cluster, past the retention, on an
 *     abandoned day or still to come
 */
record Coverage(int since, int missingMinutes) {
    /** Of a period of this length, of which only these spans are published. */
    static Coverage of(List<Span> spans, int length) {
        return new Coverage(
                spans.getFirst().firstMinute() - 1,
                length - spans.stream().mapToInt(Span::length).sum());
    }
}
