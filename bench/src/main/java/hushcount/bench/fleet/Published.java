package hushcount.bench.fleet;

import java.util.List;

/**
 * What an analyst read of the sample.
 *
 * @param headSums the sum of the largest keys in each release, as far as the releases got
 * @param headStddevs of each of those sums' noise
 * @param checkpoints each sampled key's value in each of the span's checkpoints that was reached
 * @param checkpointStddevs of each of those values' noise, which differs between keys on a day with prices
 * @param reread how many values were read again at the end, of which {@code changed} differed
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Published(
        long[] headSums,
        double[] headStddevs,
        List<long[]> checkpoints,
        List<double[]> checkpointStddevs,
        long reread,
        long changed) {}
