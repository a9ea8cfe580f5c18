package hushcount.privacy.noise;

/** Turns a key's Gaussians into the noise of its running totals, for a scale of 1. It is part of the storage format. */
interface TreeNoise {
    /** The most Gaussians that {@link Source#ofAll} is asked for. */
    int MOST_AT_ONCE = 256;

    /** One key's standard Gaussians. */
    interface Source {
        double of(long salt, int number);

        /** The same for the first {@code count} numbers, which may be several times faster than one by one. */
        default void ofAll(long salt, int[] numbers, int count, double[] values) {
            for (int i = 0; i < count; i++) {
                values[i] = of(salt, numbers[i]);
            }
        }
    }

    /** Sets {@code byMinute[first..last]}, and perhaps earlier places. A minute's value is the same in any range. */
    void derive(Source gaussians, Salts salts, int first, int last, double[] byMinute);

    /** Sets {@code byMinute} at these minutes, which must not fall, and perhaps at earlier places. */
    void derive(Source gaussians, Salts salts, int[] minutes, double[] byMinute);
}
