package hushcount.privacy;

/** The exact privacy curve of a Gaussian mechanism of L2 sensitivity 1. */
public final class Accountant {
    private Accountant() {}

    /** The least delta at which noise of this standard deviation gives epsilon. */
    public static double delta(double sigma, double epsilon) {
        double near = epsilon * sigma - 0.5 / sigma;
        double far = epsilon * sigma + 0.5 / sigma;
        // e^epsilon · density(far) = density(near), so e^epsilon, which may overflow, is never formed.
        return Normal.tail(near) - Normal.density(near) * Normal.millsRatio(far);
    }

    /** The least standard deviation that gives (epsilon, delta). */
    public static double multiplier(double epsilon, double delta) {
        return Normal.least(0, 1e6, sigma -> delta(sigma, epsilon) <= delta);
    }
}
