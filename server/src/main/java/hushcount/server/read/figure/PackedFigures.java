package hushcount.server.read.figure;

import hushcount.privacy.Interval;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.NotedRefusals;
import hushcount.privacy.estimate.TimingBias;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Many figures in one array, which takes a third less heap than their objects and gives the collector nothing to copy. */
final class PackedFigures {
    static final int BYTES_EACH = 1 + Integer.BYTES + 9 * Long.BYTES + 6 * Float.BYTES;

    /** A series has thousands of these arrays, so a map for each would take more than it saves. */
    private static final int MOST_COMPARED = 64;

    private static final int PRESENT = 1;
    private static final int ESTIMATED = 2;
    private static final int UNBOUNDED = 4;
    private static final int WITHHOLDS_GUESS = 8;
    private static final int HOLDS_GUESS = 16;

    /** These follow from a key's period and price, so many figures share them. */
    private record Noise(double stddev, long reach, float ofNotes, float stride) {}

    private final ByteBuffer packed;
    private final List<Noise> noises = new ArrayList<>(1);

    PackedFigures(int figures) {
        packed = ByteBuffer.allocate(figures * BYTES_EACH);
    }

    void put(int position, @Nullable Figure figure) {
        if (figure == null) {
            return;
        }
        Interval count = figure.count();
        Estimate estimate = figure.estimate();
        NotedRefusals noted = estimate == null ? NotedRefusals.NONE : estimate.noted();
        packed.position(position * BYTES_EACH)
                .put((byte) (PRESENT | (estimate == null ? 0 : flagsOf(estimate))))
                .putLong(count.count())
                .putInt(placeOf(new Noise(count.stddev(), count.high() - count.count(), noted.noise(), noted.stride())));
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
                    .putFloat(noted.events())
                    .putFloat(noted.usual());
        }
    }

    private int placeOf(Noise noise) {
        for (int place = noises.size() - 1; place >= Math.max(0, noises.size() - MOST_COMPARED); place--) {
            if (noises.get(place).equals(noise)) {
                return place;
            }
        }
        noises.add(noise);
        return noises.size() - 1;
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
        Noise noise = noises.get(packed.getInt());
        return new Figure(
                new Interval(count, noise.stddev, count - noise.reach, count + noise.reach),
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
                                new NotedRefusals(packed.getFloat(), noise.ofNotes, packed.getFloat(), noise.stride)));
    }
}
