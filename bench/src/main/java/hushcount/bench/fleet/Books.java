package hushcount.bench.fleet;

import java.util.Map;

/**
 * What the cluster told one producer.
 *
 * @param unanswered events that were sent and have no verdict, and so may or may not have been counted
 * @param acknowledged by the minute they were counted in
 * @param doubtful the unanswered ones, by their own minute, which is the first that can hold them
 * @param counted different events that were counted through the span's main release
 * @param listeners a {@link Distinct} sketch of those events' listeners; {@code keys} likewise
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Books(
        Map<String, Long> verdicts,
        long unanswered,
        SampleCounts acknowledged,
        SampleCounts doubtful,
        long counted,
        byte[] listeners,
        byte[] keys) {}
