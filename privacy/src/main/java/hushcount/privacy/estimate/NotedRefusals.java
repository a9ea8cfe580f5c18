package hushcount.privacy.estimate;

/**
 * The refusals that the notes of a key, or of a sum of keys, stand for. An album's fans are each noted on only one of its tracks, so
 * they may stand out from the noise only in its sum. All figures are events, as floats, since a node packs millions.
 *
 * @param events the notes times their stride, with noise
 * @param noise the variance of that noise
 * @param usual how many of those events the estimate allows for
 */
public record NotedRefusals(float events, float noise, float usual, float stride) {
    public static final NotedRefusals NONE = new NotedRefusals(0, 0, 0, 0);

    /** In standard deviations. One false alarm takes a whole sum's upper end, and a sum may have 100,000 keys. */
    private static final double CLEAR_OF_NOISE = 5;

    /** So many standard deviations, of the noise and of the draw, are taken off the notes. */
    static final double CAUTION = 2.5;

    /** A listener is noted only once. So each of a crowd may have lost this many events, or a stride if that is more. */
    private static final double MOST_LOST_EACH = 100;

    /** A crowd that has lost more events than this shows in the tallies, which widen the intervals of its region's large keys. */
    private static final double MOST_UNSEEN = 1e6;

    NotedRefusals plus(NotedRefusals other) {
        return new NotedRefusals(
                events + other.events, noise + other.noise, usual + other.usual, Math.max(stride, other.stride));
    }

    boolean areClear() {
        return events > CLEAR_OF_NOISE * Math.sqrt(noise);
    }

    /** Whether the estimate's interval has no room for what a crowd of the key's own may have lost. */
    boolean refute(Estimate estimate) {
        if (!areClear()) {
            return false;
        }
        double unexplained = events - CAUTION * Math.sqrt(noise + (double) stride * events) - usual;
        double mayHaveLost = Math.max(unexplained, Math.min(MOST_UNSEEN, unexplained * MOST_LOST_EACH / stride));
        return mayHaveLost > (double) Math.max(0, estimate.high() - estimate.value());
    }
}
