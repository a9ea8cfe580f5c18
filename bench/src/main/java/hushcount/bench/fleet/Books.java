package hushcount.bench.fleet;

import java.util.List;
import java.util.Map;

/**
 * What the cluster told one producer.
 *
 * @param unanswered events that were sent and have no verdict, and so may or may not have been counted
 * @param headByMinute acknowledged events on the sample's largest keys, by the minute they were counted in
 * @param checkpoints each sampled key's acknowledged events through each of the span's checkpoints
 * @param counted different events that were counted through the span's main release
 * @param listeners a {@link Distinct} sketch of those events' listeners; {@code keys} likewise
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Books(
        Map<String, Long> verdicts,
        long unanswered,
        long[] headByMinute,
        List<long[]> checkpoints,
        long counted,
        byte[] listeners,
        byte[] keys) {}
