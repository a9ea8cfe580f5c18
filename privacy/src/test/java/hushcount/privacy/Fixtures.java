package hushcount.privacy;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.privacy.noise.Publisher;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

public final class Fixtures {
    public static final DaySecret SECRET =
            new DaySecret("000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f");
    public static final int DAY = 20_518;

    private Fixtures() {}

    public static Parameters plain(Caps caps, KeySpec... rollups) {
        return Parameters.of(2, 1e-9, Lookups.ANY, caps, List.of("track", "region"), List.of(rollups));
    }

    public static Parameters plain() {
        return plain(new Caps(256, 4, 0));
    }

    public static Publisher publisher(Calibration calibration) {
        return new Publisher(new DayPlan(DAY, calibration, SECRET));
    }

    public static byte[] key(int number) {
        return KeyCodec.encode(0, List.of("trk:" + number, "US"));
    }

    public static long[] noise(Publisher publisher, byte[] key) {
        long[] series = new long[MINUTES];
        publisher.publishSeries(key, 0, key.length, 0, MINUTES - 1, series);
        return series;
    }

    public static long[] published(Publisher publisher, byte[] key, long[] counts) {
        publisher.publishSeries(key, 0, key.length, 0, MINUTES - 1, counts);
        return counts;
    }

    /** Running totals at an uneven pace, with noise that depends on no mechanism. */
    public static long[] roughSeries(SplittableRandom random, double perMinute, double noise) {
        long[] series = new long[MINUTES];
        double total = 0;
        for (int minute = 0; minute < MINUTES; minute++) {
            total += perMinute * random.nextDouble(2);
            series[minute] = Math.round(total + noise * random.nextDouble(-1, 1));
        }
        return series;
    }

    /** The squared norm of the tree's measurements of counts by minute, from their definition. */
    public static double squaredNorm(List<Double> shares, int[] counts) {
        double total = Arrays.stream(counts).sum();
        double sum = shares.getFirst() * total * total;
        for (int level = 1, width = 2048; width > 1; level++, width /= 2) {
            for (int start = 0; start < MINUTES; start += width) {
                double difference = 0;
                for (int minute = start; minute < Math.min(start + width, MINUTES); minute++) {
                    difference += minute < start + width / 2 ? counts[minute] : -counts[minute];
                }
                sum += shares.get(level) * difference * difference;
            }
        }
        return sum;
    }
}
