package hushcount.privacy.noise;

/** The inverse of the normal tail by Wichura's algorithm AS241. Every JVM gives the same bits. */
final class Quantile {
    /** The central formula serves probabilities up to this far from ½, which are 85% of all. */
    private static final double CENTRE = 0.425;

    // Polynomial coefficients, highest power first.
    private static final double[] CENTRE_TOP = {
        2509.0809287301227,
        33430.57558358813,
        67265.7709270087,
        45921.95393154987,
        13731.69376550946,
        1971.5909503065513,
        133.14166789178438,
        3.3871328727963665
    };
    private static final double[] CENTRE_BOTTOM = {
        5226.495278852854,
        28729.085735721943,
        39307.89580009271,
        21213.794301586597,
        5394.196021424751,
        687.1870074920579,
        42.31333070160091,
        1.0
    };
    private static final double[] TAIL_TOP = {
        0.0007745450142783414,
        0.022723844989269184,
        0.2417807251774506,
        1.2704582524523684,
        3.6478483247632045,
        5.769497221460691,
        4.630337846156546,
        1.4234371107496835
    };
    private static final double[] TAIL_BOTTOM = {
        1.0507500716444169e-09,
        0.0005475938084995345,
        0.015198666563616457,
        0.14810397642748008,
        0.6897673349851,
        1.6763848301838038,
        2.053191626637759,
        1.0
    };
    private static final double[] FAR_TOP = {
        2.0103343992922881e-07,
        2.7115555687434876e-05,
        0.0012426609473880784,
        0.026532189526576124,
        0.29656057182850487,
        1.7848265399172913,
        5.463784911164114,
        6.657904643501103
    };
    private static final double[] FAR_BOTTOM = {
        2.0442631033899397e-15,
        1.421511758316446e-07,
        1.8463183175100548e-05,
        0.0007868691311456133,
        0.014875361290850615,
        0.1369298809227358,
        0.599832206555888,
        1.0
    };

    private Quantile() {}

    /** The x ≥ 0 with P(N > x) = p, for 0 < p ≤ ½. */
    static double ofTail(double p) {
        double q = 0.5 - p;
        if (q <= CENTRE) {
            return ofCentre(q);
        }
        double r = Math.sqrt(-StrictMath.log(p));
        return r <= 5 ? ratio(TAIL_TOP, TAIL_BOTTOM, r - 1.6) : ratio(FAR_TOP, FAR_BOTTOM, r - 5);
    }

    /**
     * The same bits for many probabilities. All get the central formula first, in a loop without branches that the compiler
     * turns into vector instructions. Those that it does not serve are then worked out again.
     */
    static void ofTails(double[] probabilities, int count, double[] quantiles, int[] scratch) {
        for (int i = 0; i < count; i++) {
            quantiles[i] = ofCentre(0.5 - probabilities[i]);
        }
        int outside = 0;
        for (int i = 0; i < count; i++) {
            scratch[outside] = i;
            outside += (int) (Double.doubleToRawLongBits(CENTRE - (0.5 - probabilities[i])) >>> (Long.SIZE - 1));
        }
        for (int next = 0; next < outside; next++) {
            quantiles[scratch[next]] = ofTail(probabilities[scratch[next]]);
        }
    }

    private static double ofCentre(double q) {
        return q * ratio(CENTRE_TOP, CENTRE_BOTTOM, 0.180625 - q * q);
    }

    private static double ratio(double[] top, double[] bottom, double x) {
        return polynomial(top, x) / polynomial(bottom, x);
    }

    private static double polynomial(double[] c, double x) {
        return ((((((c[0] * x + c[1]) * x + c[2]) * x + c[3]) * x + c[4]) * x + c[5]) * x + c[6]) * x + c[7];
    }
}
