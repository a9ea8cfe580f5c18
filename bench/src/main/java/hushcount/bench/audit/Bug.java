package hushcount.bench.audit;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;

/** A fault that the audit must catch. Each is planted in what the product is handed, so the product has no hook for it. */
enum Bug {
    NONE,
    /** The noise is 30% too small. */
    SMALL_NOISE,
    /** The counter comes back from a crash with another secret. */
    FRESH_NOISE,
    /** The ledger allows one point too many. */
    CAP_OFF_BY_ONE,
    /** The ledger comes back from a crash without its listeners. */
    FORGOTTEN_CAPS,
    /** Keys are listed one standard deviation above the floor. */
    LOW_THRESHOLD;

    Calibration inLedger(Calibration right) {
        Caps caps = right.parameters().caps();
        return this == CAP_OFF_BY_ONE
                ? Calibration.of(right.parameters()
                        .withCaps(new Caps(caps.points() + 1, caps.perKey(), caps.perHour(), caps.repeats())))
                : right;
    }

    Calibration inCounter(Calibration right) {
        return new Calibration(
                right.parameters(),
                right.levelShares(),
                this == LOW_THRESHOLD ? 1 : right.z(),
                right.anchorZ(),
                right.scales().stream()
                        .map(scale -> this == SMALL_NOISE ? 0.7 * scale : scale)
                        .toList(),
                right.floors());
    }
}
