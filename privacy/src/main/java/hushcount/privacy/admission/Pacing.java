package hushcount.privacy.admission;

import hushcount.privacy.KeySpec;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Tree;

/**
 * Thins a listener who is heading far past self-set caps, so that the points last until midnight. It only ever refuses,
 * and reads nothing but that listener's own state, so the caps' bound holds whatever it does.
 *
 * <p>The state is the listener's <i>demand</i>, the points that the day's events have asked for, whether they got them
 * or not, and the time of the first. It takes 27 bits, and is 0 before that event. It is estimated from the events whose
 * ids a ledger remembers, so that a resend adds nothing: a kept event stands for the thinned ones, and a sampled refusal
 * for those that did not fit.
 */
public final class Pacing {
    private static final int DEMAND_BITS = 20;
    private static final int MOST_DEMAND = (1 << DEMAND_BITS) - 1;
    private static final int START_STEP_MINUTES = 12;
    private static final int CHANCE_BITS = 20;

    /** Nobody is thinned before asking for this part of the points, or for a long session's worth. */
    private static final int FREE_PART = 3;

    private static final int FREE_POINTS = 40;

    /** A listener is heading far past the caps if the rest of the day would ask for this many times the points left. */
    private static final int FAR = 2;

    /** Listening comes in sessions, so that is judged as if the listener had been silent this long before the first. */
    private static final int PATIENT_MINUTES = 900;

    /** The same for the pace by which a listener is thinned. It shrinks as the demand outgrows the points. */
    private static final int SILENT_MINUTES = 240;

    private Pacing() {}

    static int demand(int state) {
        return state & MOST_DEMAND;
    }

    /** The state after an event of this cost, in thousandths of a point. */
    static int ask(int state, long cost, int minute) {
        int start = state == 0 ? minute / START_STEP_MINUTES : state >>> DEMAND_BITS;
        long demand = demand(state) + (cost + KeySpec.UNITS / 2) / KeySpec.UNITS;
        return start << DEMAND_BITS | (int) Math.min(demand, MOST_DEMAND);
    }

    /**
     * The chance that an event which fits is kept. A thinned listener's is the points left over those that the rest of the
     * day would ask for at the pace so far. For a given minute it only falls as the state moves on, so a thinned event
     * stays thinned.
     *
     * @param ofDemand the share of the demand that is for events like this one
     * @param budget the day's points, in thousandths, as {@code spent} is
     */
    static double chance(int state, double ofDemand, long spent, long budget, int minute) {
        long demand = (long) (ofDemand * demand(state) * KeySpec.UNITS);
        if (demand(state) < FREE_POINTS || FREE_PART * demand < budget) {
            return 1;
        }
        int elapsed = Math.max(0, minute - (state >>> DEMAND_BITS) * START_STEP_MINUTES);
        long left = budget - spent;
        long wanted = demand * (Tree.MINUTES - minute);
        if (wanted <= FAR * left * (elapsed + PATIENT_MINUTES)) {
            return 1;
        }
        return Math.min(1, (double) (left * (elapsed + SILENT_MINUTES * budget / Math.max(budget, demand))) / wanted);
    }

    /** Up to this minute, a listener who has asked for less than this share of the points has lost nothing for want of them. */
    public static double unthinnedShare(int minute) {
        return (double) FAR * PATIENT_MINUTES / (FAR * PATIENT_MINUTES + Tree.MINUTES - minute);
    }

    /** @param fingerprint a keyed hash of the listener and the event's id */
    static boolean keeps(double chance, long fingerprint, int keyIndex) {
        return lot(fingerprint, keyIndex) < chance * (1 << CHANCE_BITS);
    }

    /** Whether a refused event is the one in a stride that may note its listener. The lot has nothing to do with thinning. */
    static boolean draws(int stride, long fingerprint, int keyIndex) {
        return lot(fingerprint, RefusedListeners.indexOf(keyIndex)) * stride < 1 << CHANCE_BITS;
    }

    /** Mixed anew for each key index, so that neither a rollup's thinning nor a tally's sample follows the main key's. */
    private static long lot(long fingerprint, int keyIndex) {
        long bits = (fingerprint + keyIndex) * 0x9E37_79B9_7F4A_7C15L;
        return ((bits ^ bits >>> Integer.SIZE) * 0xD6E8_FEB8_6659_FD93L) >>> (Long.SIZE - CHANCE_BITS);
    }
}
