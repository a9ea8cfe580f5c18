package hushcount.server.ledger.slot;

import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import java.util.stream.IntStream;

/**
 * How well a slot remembers listeners' plays of the main key or of one rollup. It decides verdicts, so a change needs a
 * new version of the cap rule.
 *
 * <p>A listener is <i>light</i> until more than {@code lightPlays} have counted. It is judged by whole fingerprints and exact
 * minutes. After that it is <i>heavy</i>, and is judged by the first bits of each fingerprint, and by minutes that are
 * {@linkplain hushcount.privacy.PlayHistory#coarsened coarsened} towards its latest play's. Both only raise charges.
 *
 * <p>The judge applies this to all of a heavy listener's plays, also to those that are still stored in full. So a
 * verdict does not depend on when the slot was repacked, which other listeners' events decide.
 *
 * @param heavyBits the length of a heavy listener's fingerprints
 */
record Precision(int heavyBits, int lightPlays) {
    private static final int LEAST_BITS = 20;

    /** There are 2⁶ times as many fingerprints as points. A collision then costs a point or two. */
    private static final int SPARE_BITS = 6;

    /** Under so low a {@code per_key}, a collision often refuses the event outright, so it must be rarer. */
    private static final int STRICT_PER_KEY = 2;

    private static final int STRICT_SPARE_BITS = 9;

    /** By key index. */
    static Precision[] of(Parameters day) {
        if (!day.versions().rollupsHaveOwnCaps()) {
            throw new IllegalArgumentException("slots cannot hold a day of the first cap rule");
        }
        return IntStream.range(0, day.keys().size())
                .mapToObj(keyIndex -> of(day.capsOf(keyIndex)))
                .toArray(Precision[]::new);
    }

    private static Precision of(Caps caps) {
        // It must be the same all day, so it suits the most that the points may rise to.
        int points = caps.points() * caps.largestRise();
        if (points <= Caps.MOST_EXACT_POINTS) {
            return new Precision(Play.FINGERPRINT_BITS, Integer.MAX_VALUE);
        }
        int bitsOfPoints = Integer.SIZE - Integer.numberOfLeadingZeros(points - 1);
        int bits =
                Math.max(LEAST_BITS, bitsOfPoints + (caps.perKey() <= STRICT_PER_KEY ? STRICT_SPARE_BITS : SPARE_BITS));
        // With fewer plays than buckets, a compact list would consist largely of its directory.
        return new Precision(bits, CompactList.buckets(bits));
    }

    /** @param account its address in a {@link Head} */
    boolean isHeavy(long account) {
        return Head.plays(account) > lightPlays;
    }
}
