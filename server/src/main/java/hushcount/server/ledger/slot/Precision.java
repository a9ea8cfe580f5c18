package hushcount.server.ledger.slot;

import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.Publishing;
import hushcount.privacy.Tree;
import java.util.stream.IntStream;

/**
 * How well a slot remembers listeners' plays of the main key or of one rollup. It decides verdicts, so a change needs a
 * new version of the cap rule.
 *
 * <p>A listener is <i>light</i> until more than {@code lightPlays} have counted. It is judged by whole fingerprints and exact
 * minutes. After that it is <i>heavy</i>, and is judged by the first bits of each fingerprint, and by minutes that are
 * {@linkplain hushcount.privacy.admission.PlayHistory#coarsened coarsened} towards its latest play's. Both only raise charges.
 *
 * <p>The judge applies this to all of a heavy listener's plays, also to those that are still stored in full. So a
 * verdict does not depend on when the slot was repacked, which other listeners' events decide.
 *
 * @param heavyBits the length of a heavy listener's fingerprints
 * @param keepsMinutes false for a daily rollup, whose charges do not depend on time. Its plays are all kept as if in the day's last minute, so a key needs only a count.
 */
record Precision(int heavyBits, int lightPlays, boolean keepsMinutes) {
    static final int LEAST_BITS = 20;

    /** There are 2⁶ times as many fingerprints as points. A collision then costs a point or two. */
    private static final int SPARE_BITS = 6;

    /** Under so low a {@code per_key}, a collision often refuses the event outright, so it must be rarer. */
    private static final int STRICT_PER_KEY = 2;

    private static final int STRICT_SPARE_BITS = 9;
    /** A daily rollup's points beyond these and the main key's pay for repeats. They bring hardly any more keys to tell apart. */
    private static final int MOST_POINTS_FOR_DAILY_KEYS = 1 << (LEAST_BITS - SPARE_BITS);

    /** By key index. */
    static Precision[] of(Parameters day) {
        if (!day.versions().rollupsHaveOwnCaps()) {
            throw new IllegalArgumentException("slots cannot hold a day of the first cap rule");
        }
        return IntStream.range(0, day.keys().size())
                .mapToObj(keyIndex -> of(day, keyIndex))
                .toArray(Precision[]::new);
    }

    private static Precision of(Parameters day, int keyIndex) {
        Caps caps = day.capsOf(keyIndex);
        boolean keepsMinutes = day.keys().get(keyIndex).rule().publishing() != Publishing.DAILY;
        int points = mostPoints(caps);
        if (points <= Caps.MOST_EXACT_POINTS) {
            return new Precision(Play.FINGERPRINT_BITS, Integer.MAX_VALUE, keepsMinutes);
        }
        if (!keepsMinutes) {
            points = Math.min(points, Math.max(MOST_POINTS_FOR_DAILY_KEYS, mostPoints(day.caps())));
        }
        int bitsOfPoints = Integer.SIZE - Integer.numberOfLeadingZeros(points - 1);
        int bits =
                Math.max(LEAST_BITS, bitsOfPoints + (caps.perKey() <= STRICT_PER_KEY ? STRICT_SPARE_BITS : SPARE_BITS));
        // With fewer plays than buckets, a compact list would consist largely of its directory.
        return new Precision(bits, Math.min(CompactList.buckets(bits), Account.MOST_COUNTED_PLAYS - 1), keepsMinutes);
    }

    /** A precision must be the same all day, so it suits the most that the points may rise to. */
    private static int mostPoints(Caps caps) {
        return caps.points() * caps.largestRise();
    }

    /** Under small caps, every listener stays light. */
    boolean hasHeavyListeners() {
        return lightPlays < Integer.MAX_VALUE;
    }

    /** @param figures of an {@link Account} */
    boolean isHeavy(long figures) {
        return Account.plays(figures) > lightPlays;
    }

    int keptMinute(long play) {
        return keepsMinutes ? Play.minute(play) : Tree.MINUTES - 1;
    }
}
