package hushcount.cli.plan;

import hushcount.cli.plan.KeyPool.Kept;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeptShare;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A way to measure a rollup's setting {@code kept}, which readers can work out from its estimates. */
interface KeptTables {
    /** For generated listeners, or tables that are not saved. Others need {@link PrivateTables}. */
    KeptTables EXACT = KeptShares::tableUnder;

    /** Each size in a table is so many times the one before. */
    double SIZE_STEP = 4;

    /** Under some caps, which give one of the rollup's daily counts that much noise. */
    KeptShare.Table of(KeptShares shares, Calibration setting, double noise);

    /** A key's raw events in a day, from the largest key's down to about the noise. */
    static List<Double> sizes(double largestKey, double noise) {
        double largest = Math.max(1, largestKey);
        double smallest = Math.clamp(noise / 2, 1, largest);
        return Stream.iterate(largest, size -> size >= smallest, size -> size / SIZE_STEP)
                .toList();
    }

    /** From what was measured for each of the {@link #sizes}, on a day of so many events. */
    static KeptShare.Table rounded(double dayEvents, List<Double> sizes, List<Kept> measured) {
        List<KeptShare> table = new ArrayList<>();
        for (int row = 0; row < sizes.size(); row++) {
            Kept kept = measured.get(row);
            // Where the share falls steeply, a key between two rows may lie well off the line between them.
            double step = Math.max(
                    Math.abs(kept.share() - measured.get(Math.max(0, row - 1)).share()),
                    Math.abs(kept.share()
                            - measured.get(Math.min(sizes.size() - 1, row + 1)).share()));
            long count = Math.max(1, Advice.rounded(kept.share() * sizes.get(row)));
            if (table.isEmpty() || count < table.getFirst().count()) {
                table.addFirst(new KeptShare(
                        count,
                        Math.max(KeptShare.LEAST_SHARE, Math.rint(100 * kept.share()) / 100),
                        Math.min(1, Math.ceil(100 * Math.hypot(kept.stddev(), step / 4)) / 100)));
            }
        }
        return new KeptShare.Table(Advice.rounded(dayEvents), table);
    }
}
