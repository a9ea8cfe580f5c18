package hushcount.bench.fleet;

import java.util.List;

/**
 * Some events on the sample's keys.
 *
 * @param headByMinute those on its largest keys, by minute
 * @param checkpoints those on each key, through each of the span's checkpoints
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record SampleCounts(long[] headByMinute, List<long[]> checkpoints) {
    SampleCounts copy() {
        return new SampleCounts(
                headByMinute.clone(), checkpoints.stream().map(long[]::clone).toList());
    }
}
