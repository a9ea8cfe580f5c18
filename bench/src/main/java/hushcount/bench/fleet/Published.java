package hushcount.bench.fleet;

import java.util.List;

/**
 * What an analyst read of the sample.
 *
 * @param headSums the sum of the largest keys in each release, as far as the releases got
 * @param stddevs of one key's noise in each release, rounded up to a tenth
 * @param checkpoints each sampled key's value in each of the span's checkpoints that was reached
 * @param reread how many values were read again at the end, of which {@code changed} differed
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Published(long[] headSums, double[] stddevs, List<long[]> checkpoints, long reread, long changed) {}
