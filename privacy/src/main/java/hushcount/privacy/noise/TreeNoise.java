package hushcount.privacy.noise;

/** Turns a key's Gaussians into the noise of its running totals, for a scale of 1. It is part of the storage format. */
interface TreeNoise {
    /** One key's standard Gaussians. */
    interface Source {
        double of(long salt, int number);
    }

    /** Sets {@code byMinute[first..last]}, and perhaps earlier places. A minute's value is the same in any range. */
    void derive(Source gaussians, Salts salts, int first, int last, double[] byMinute);

    /** Sets {@code byMinute} at these minutes, which must not fall, and perhaps at earlier places. */
    void derive(Source gaussians, Salts salts, int[] minutes, double[] byMinute);
}
