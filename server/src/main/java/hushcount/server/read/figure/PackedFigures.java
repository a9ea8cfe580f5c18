package hushcount.server.read.figure;

import hushcount.privacy.Interval;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.NotedRefusals;
import hushcount.privacy.estimate.TimingBias;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Many figures in one array, which takes a third less heap than their objects and gives the collector nothing to copy. */
final class PackedFigures {
    static final int BYTES_EACH = 1 + 11 * Long.BYTES + 8 * Float.BYTES;

    private static final int PRESENT = 1;
    private static final int ESTIMATED = 2;
    private static final int UNBOUNDED = 4;
    private static final int WITHHOLDS_GUESS = 8;
    private static final int HOLDS_GUESS = 16;

    private final ByteBuffer packed;

    PackedFigures(int figures) {
        packed = ByteBuffer.allocate(figures * BYTES_EACH);
    }

    void put(int position, @Nullable Figure figure) {
        if (figure == null) {
            return;
        }
        Interval count = figure.count();
        Estimate estimate = figure.estimate();
        packed.position(position * BYTES_EACH)
                .put((byte) (PRESENT | (estimate == null ? 0 : flagsOf(estimate))))
                .putLong(count.count())
                .putDouble(count.stddev())
                .putLong(count.high() - count.count());
        if (estimate != null) {
            packed.putLong(estimate.value())
                    .putDouble(estimate.variance())
                    .putDouble(estimate.biasDown())
                    .putDouble(estimate.biasUp())
                    .putDouble(estimate.upperEnd().variance())
                    .putDouble(estimate.upperEnd().bias())
                    .putFloat((float) estimate.timingBias().down())
                    .putFloat((float) estimate.timingBias().downVariance())
                    .putFloat((float) estimate.timingBias().up())
                    .putFloat((float) estimate.timingBias().untimed())
                    .putDouble(estimate.refusedShare())
                    .putDouble(estimate.weight())
                    .putFloat(estimate.noted().events())
                    .putFloat(estimate.noted().noise())
                    .putFloat(estimate.noted().usual())
                    .putFloat(estimate.noted().stride());
        }
    }

    private static int flagsOf(Estimate estimate) {
        return ESTIMATED
                | (estimate.unbounded() ? UNBOUNDED : 0)
                | (estimate.holdsGuess() ? HOLDS_GUESS : 0)
                | (estimate.withholdsGuess() ? WITHHOLDS_GUESS : 0);
    }

    @Nullable
    Figure get(int position) {
        int flags = packed.position(position * BYTES_EACH).get();
        if ((flags & PRESENT) == 0) {
            return null;
        }
        long count = packed.getLong();
        double stddev = packed.getDouble();
        long reach = packed.getLong();
        return new Figure(
                new Interval(count, stddev, count - reach, count + reach),
                (flags & ESTIMATED) == 0
                        ? null
                        : new Estimate(
                                packed.getLong(),
                                packed.getDouble(),
                                packed.getDouble(),
                                packed.getDouble(),
                                new Estimate.UpperEnd(packed.getDouble(), packed.getDouble()),
                                new TimingBias(
                                        packed.getFloat(), packed.getFloat(), packed.getFloat(), packed.getFloat()),
                                packed.getDouble(),
                                packed.getDouble(),
                                (flags & UNBOUNDED) != 0,
                                (flags & HOLDS_GUESS) != 0,
                                (flags & WITHHOLDS_GUESS) != 0,
                                new NotedRefusals(
                                        packed.getFloat(), packed.getFloat(), packed.getFloat(), packed.getFloat())));
    }
}
