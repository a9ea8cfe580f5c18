package hushcount.server.view;

import hushcount.privacy.Calibration;
import hushcount.privacy.Rise;
import java.util.List;

/**
 * A minute's <i>history</i> is 64 bits that say what a counter has taken from the ledgers, and that all counter shards must agree
 * on. It is a hash of the ledgers' chain heads. On a day whose caps may {@link Rise}, its low byte is the factor under which the
 * minute was closed. The counters' files and digests cover it, so the rises can be read back from them, and from the reports.
 */
public final class Histories {
    private static final int FACTOR_MASK = 0xFF;

    private Histories() {}

    public static long of(Calibration day, long hashOfHeads, int factor) {
        return mayRise(day) ? (hashOfHeads & ~FACTOR_MASK) | factor : hashOfHeads;
    }

    /** The rises through a minute of the day that has this history, given those before it. */
    public static List<Rise> risesThrough(Calibration day, List<Rise> before, int minute, long history) {
        int factor = mayRise(day) ? (int) history & FACTOR_MASK : 1;
        return factor > Rise.factorAt(before, minute) ? new Rise(minute, factor).after(before) : before;
    }

    private static boolean mayRise(Calibration day) {
        return day.parameters().caps().largestRise() > 1;
    }
}
