package hushcount.privacy.noise;

import hushcount.privacy.Require;
import hushcount.privacy.Rise;
import hushcount.privacy.Timetable;
import hushcount.privacy.Tree;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;

/**
 * Which salt each minute of a day has. A minute's salt follows from its <em>seed</em> and from those of the day's earlier
 * minutes, and minutes in a row with one seed share a salt. The caller must give other seeds to histories with other counts.
 * It also has the day's {@link Rise}s so far, which are the only other thing that a history adds to the noise. It never changes.
 */
public final class Salts {
    /** Of a day whose seeds are all 0. */
    public static final Salts NONE = new Salts(new int[] {0}, new long[] {0}, 0, List.of());

    private final int[] firstMinutes;
    private final long[] values;
    private final long lastSeed;
    private final List<Rise> rises;

    private Salts(int[] firstMinutes, long[] values, long lastSeed, List<Rise> rises) {
        this.rises = rises;
        this.firstMinutes = firstMinutes;
        this.values = values;
        this.lastSeed = lastSeed;
    }

    /** For the seeds of the minutes from this one on. */
    public static Salts of(int firstMinute, long[] seeds) {
        Salts salts = NONE;
        for (int index = 0; index < seeds.length; index++) {
            salts = salts.then(firstMinute + index, seeds[index]);
        }
        return salts;
    }

    /** With this seed from a later minute of the day on. */
    public Salts then(int minute, long seed) {
        if (!changeWith(seed)) {
            return this;
        }
        int runs = values.length;
        Require.range("a seed's minute", minute, firstMinutes[runs - 1], Tree.MINUTES - 1);
        Salts longer = new Salts(Arrays.copyOf(firstMinutes, runs + 1), Arrays.copyOf(values, runs + 1), seed, rises);
        longer.firstMinutes[runs] = minute;
        longer.values[runs] = chain(values[runs - 1], minute, seed);
        return longer;
    }

    /** Whether a next minute with this seed has a new salt. A minute that no ledger sealed by itself has the seed 0, and no events. */
    public boolean changeWith(long seed) {
        return seed != 0 && seed != lastSeed;
    }

    /** Whether both give the same noise. Each salt is a hash of all before it, so the last ones tell. */
    public boolean agreeWith(Salts other) {
        return values[values.length - 1] == other.values[other.values.length - 1] && rises.equals(other.rises);
    }

    public Salts withRises(List<Rise> all) {
        return new Salts(firstMinutes, values, lastSeed, List.copyOf(all));
    }

    public List<Rise> rises() {
        return rises;
    }

    /** By a timetable's leaves in place of minutes. Each leaf has the salt of its last minute, in which it is published. */
    Salts byLeaf(Timetable timetable) {
        int[] firstLeaves = Arrays.stream(firstMinutes)
                .map(minute -> Math.max(0, minute - timetable.first()) / timetable.step())
                .toArray();
        return new Salts(firstLeaves, values, lastSeed, List.of());
    }

    /** Each adds to the work of every later value. */
    public int count() {
        return values.length;
    }

    /** The salt of a run of minutes, of which the first is number 0. */
    long value(int run) {
        return values[run];
    }

    /** The minute after a run's last. */
    int end(int run) {
        return run + 1 < values.length ? firstMinutes[run + 1] : Tree.MINUTES;
    }

    private static long chain(long previous, int minute, long seed) {
        byte[] link = ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
                .putLong(previous)
                .putInt(minute)
                .putLong(seed)
                .array();
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(link))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("this JDK lacks SHA-256", e);
        }
    }
}
