package hushcount.privacy.admission;

import hushcount.privacy.Calibration;
import hushcount.privacy.Require;

/**
 * Charges one listener's counted events again, under the caps of the main key or of one rollup, for a copy that did not
 * judge them. It keeps an account of its own, which starts the day at 0, and takes none of the judge's figures on trust.
 * It leaves out pacing and preferred keys, which only refuse more. One per thread.
 */
public final class CapAudit {
    /** In place of an account, after an event that the caps do not allow. */
    public static final long OVER_THE_CAPS = -1;

    private final CapRule rule;
    private final int keyIndex;
    private final int[] keyStates;

    public CapAudit(Calibration calibration, int keyIndex) {
        Require.that(calibration.versions().rollupsHaveOwnCaps(), "the first cap rule has no audit");
        this.rule = new CapRule(calibration, keyIndex);
        this.keyIndex = keyIndex;
        this.keyStates = new int[keyIndex + 1];
    }

    /** All that {@link #charge} needs to know of an event's key. It is 0 for a first play at a price of 1. */
    public int keyState(PlayHistory earlier, int minute, int priceStep) {
        return rule.keyState(earlier, minute, priceStep);
    }

    /** The account after the listener's next counted event, or {@link #OVER_THE_CAPS}. */
    public long charge(long account, int keyState, int minute) {
        keyStates[keyIndex] = keyState;
        return rule.fit(account, keyStates, minute) == CapRule.Fit.FITS
                ? rule.charge(account, keyStates, minute)
                : OVER_THE_CAPS;
    }

    /** The points that the judge's cap state shows, if they exceed those before by a first play's charge and are within the cap. */
    public long spentAfterOneMore(long spentBefore, long capState, int minute) {
        long spent = CapRule.spent(capState);
        return spent >= spentBefore + rule.leastCharge(minute) && rule.affords(spent) ? spent : OVER_THE_CAPS;
    }

    /** Whether the judge's cap state shows at least the points of the audit's account. */
    public static boolean isCoveredBy(long account, long capState) {
        return CapRule.spent(account) <= CapRule.spent(capState);
    }
}
