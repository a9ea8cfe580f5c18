package hushcount.privacy;

/**
 * How far computing noise in doubles can move the probabilities of one listener's keys; docs/internals/privacy-proof.md derives it.
 *
 * @param sum over those keys, of the largest log-ratio between a key's computed and ideal distribution
 * @param sumOfSquares of the same log-ratios
 */
public record SamplerError(double sum, double sumOfSquares) {
    public static final SamplerError NONE = new SamplerError(0, 0);

    /** Bounds the mean over a day's minutes of how far computed noise is from the real-valued, as a multiple of its scale. */
    public static final double NOISE_ERROR = 5e-13;

    /** The chance that some key of a day has noise too far out for that bound. */
    private static final double UNCOVERED = 0x1p-83;

    /** The sampler has 1% of delta: half for that chance, and half for errors that all happen to lean one way. */
    public static final double HALF_OF_SHARE = 0.005;

    static SamplerError ofKeys(int keys, double scale) {
        return ofKeys(keys, scale, Tree.MINUTES);
    }

    /** For keys that each have so many values with noise of their own. */
    static SamplerError ofKeys(int keys, double scale, int releases) {
        double logRatio = 4 * releases * NOISE_ERROR * (scale + 16 + 4 * releases / scale);
        return new SamplerError(keys * logRatio, keys * logRatio * logRatio);
    }

    public SamplerError plus(SamplerError other) {
        return new SamplerError(sum + other.sum, sumOfSquares + other.sumOfSquares);
    }

    /** What the error adds to epsilon, within a guarantee of at most this epsilon and delta. */
    public double cost(double epsilon, double delta) {
        double logOdds = epsilon + StrictMath.log(2 / (HALF_OF_SHARE * delta));
        return 2 * Math.min(sum, sumOfSquares / 2 + Math.sqrt(2 * sumOfSquares * logOdds));
    }

    /** What the error adds to a day's shift between the worlds, if it is taken for a Gaussian step on either side. */
    public double shift() {
        return 2 * Math.sqrt(Math.PI / 2 * sumOfSquares);
    }

    /** The largest epsilon at which the far tail is {@linkplain #tailIsCovered covered}. */
    public static double largestCoveredEpsilon(double dailyDelta) {
        return StrictMath.log(HALF_OF_SHARE * dailyDelta / UNCOVERED - 1);
    }

    /** Whether the sampler's share of a day's delta covers its far tail at this epsilon. */
    public static boolean tailIsCovered(double epsilon, double dailyDelta) {
        return (1 + StrictMath.exp(epsilon)) * UNCOVERED <= HALF_OF_SHARE * dailyDelta;
    }
}
