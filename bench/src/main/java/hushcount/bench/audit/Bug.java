package hushcount.bench.audit;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Delays;
import hushcount.privacy.Estimation;
import hushcount.privacy.Parameters;
import hushcount.privacy.Prices;
import hushcount.privacy.RefusedListeners;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.server.shuffle.outbox.TagRow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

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
    LOW_THRESHOLD,
    /** The accountant takes a listener to add one event to the {@link Delays}, however many points the caps allow. */
    DELAYS_PRICED_FOR_ONE_EVENT,
    /** The ledger's caps rise, but its seals do not say so, and the counter keeps the smaller noise. */
    RISE_WITHOUT_NOISE,
    /** The accountant prices the tallies for their first five tiers, and forgets that of the filling events. */
    FILLING_TIER_NOT_PRICED,
    /** The accountant leaves the keys the share that the {@link RefusedListeners} spend. */
    NOTES_NOT_PRICED,
    /** The ledger has a table of prices without the keys to which the counter gives less noise. */
    PRICE_NOT_CHARGED;

    /** One listener's largest squared norm on the tallies: without the filling tier, and as the product prices it. */
    private static final double FIVE_TIERS = 992;

    private static final double PRICED_TIERS = 1024;

    /** The plan that analysts are told of. */
    Calibration stated(Calibration right) {
        List<Double> scales = switch (this) {
            case DELAYS_PRICED_FOR_ONE_EVENT -> withCheapDelays(right);
            case FILLING_TIER_NOT_PRICED -> withCheapTallies(right);
            case NOTES_NOT_PRICED -> withFreeNotes(right);
            default -> right.scales();
        };
        return new Calibration(
                right.parameters(),
                right.levelShares(),
                right.z(),
                right.anchorZ(),
                scales,
                right.floors(),
                right.preferredKeys(),
                right.prices(),
                right.rises());
    }

    /** The main key's tallies, over everyone and by group, have the scales that follow the keys' own. */
    private static List<Double> withCheapTallies(Calibration right) {
        int first = right.parameters().keys().size();
        Estimation estimation = right.parameters().estimation();
        int end = first + (estimation.enabled() ? 1 : 0) + (estimation.by().isEmpty() ? 0 : 1);
        List<Double> scales = new ArrayList<>(right.scales());
        scales.subList(first, end).replaceAll(scale -> scale * Math.sqrt(FIVE_TIERS / PRICED_TIERS));
        return scales;
    }

    private static List<Double> withFreeNotes(Calibration right) {
        List<Double> scales = new ArrayList<>(right.scales());
        scales.set(0, scales.getFirst() * Math.sqrt(1 - RefusedListeners.SHARE));
        return scales;
    }

    private static List<Double> withCheapDelays(Calibration right) {
        Parameters parameters = right.parameters();
        Caps caps = parameters.caps();
        List<Double> ofOnePoint = Calibration.of(
                        parameters.withCaps(new Caps(1, 1, 0, caps.repeats(), caps.selfSetting())))
                .scales();
        // The tallies' and the activity's scales do not depend on the points, so only the delays' change.
        int keys = parameters.keys().size();
        return Stream.concat(
                        right.scales().stream().limit(keys), ofOnePoint.stream().skip(keys))
                .toList();
    }

    Calibration inLedger(Calibration right) {
        Caps caps = right.parameters().caps();
        return this == CAP_OFF_BY_ONE
                ? Calibration.of(right.parameters()
                        .withCaps(new Caps(caps.points() + 1, caps.perKey(), caps.perHour(), caps.repeats())))
                : right;
    }

    Prices inLedger(Prices right) {
        return this == PRICE_NOT_CHARGED ? new Prices.Builder(1).build() : right;
    }

    /** A chunk's rows as the counter gets them. */
    Slice onTheWay(Chunk chunk) {
        Slice rows = new Slice(0, chunk.body(), 0, chunk.body().length);
        if (this != RISE_WITHOUT_NOISE || !TagRow.isIn(rows)) {
            return rows;
        }
        byte[] seal = TagRow.seal(
                        chunk.header().from(), 1, chunk.header().next().sealedMinute(), 0, TagRow.tagOf(rows), 1)
                .body();
        return new Slice(0, seal, 0, seal.length);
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
                        right.floors())
                .withPrices(right.prices());
    }
}
