package hushcount.server.read.figure;

import hushcount.server.read.release.Span;
import hushcount.server.read.release.Stop;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gathers the figures of a read's keys at one stop, from its pieces in the order of their days. It allocates at the first. */
public final class StopFigures {
    private static final int BYTES_WHEN_EMPTY = 640;
    private static final int BYTES_PER_OPEN_SUM = 222;

    private final Stop stop;
    private final int keys;
    private final boolean withTotals;
    private final boolean withRises;
    private final BitSet listed = new BitSet(0);
    private final BitSet unconfirmed = new BitSet(0);
    private final BitSet shownInPeriod = new BitSet(0);
    private @Nullable PackedFigures totals;
    private @Nullable PackedFigures changes;
    private long[] rises = {};
    /** By key, while some of the period's days are still to come. */
    private @Nullable FigureSum[] openSums = {};

    public StopFigures(Stop stop, int keys, boolean withTotals, boolean withRises) {
        this.stop = stop;
        this.keys = keys;
        this.withTotals = withTotals;
        this.withRises = withRises;
    }

    /** Stops are in order, so only one at a time has open sums. */
    public static long heapBytesOf(List<StopFigures> all) {
        boolean spansDays = all.stream().anyMatch(StopFigures::spansDays);
        return all.stream().mapToLong(StopFigures::heapBytes).sum()
                + (spansDays ? (long) all.getFirst().keys * BYTES_PER_OPEN_SUM : 0);
    }

    private long heapBytes() {
        int ofTotal = withTotals ? PackedFigures.BYTES_EACH : 0;
        int ofChange = stop.period() == null
                ? 0
                : PackedFigures.BYTES_EACH + (withRises ? Long.BYTES : 0) + (spansDays() ? Integer.BYTES : 0);
        return BYTES_WHEN_EMPTY + (long) keys * (ofTotal + ofChange);
    }

    private boolean spansDays() {
        return stop.spans().size() > 1;
    }

    public Stop stop() {
        return stop;
    }

    public void take(Span span, Piece piece, DayLookUp day) {
        int minute = stop.release().minute();
        boolean isLast = span.end().minute() == minute;
        if (withTotals && totals == null) {
            totals = new PackedFigures(keys);
        }
        for (int key = piece.from(); key < piece.to(); key++) {
            int ofPiece = key - piece.from();
            if (isLast) {
                listed.set(key, day.listed(ofPiece, minute));
                unconfirmed.set(key, day.isUnconfirmed(ofPiece, minute));
            }
            if (isLast && totals != null) {
                totals.put(key, day.total(ofPiece, minute));
            }
            if (stop.period() != null) {
                if (day.isShown(ofPiece, span)) {
                    shownInPeriod.set(key);
                }
                addChange(key, day.change(ofPiece, span), day.rise(ofPiece, span), isLast);
            }
        }
    }

    private void addChange(int key, @Nullable Figure change, long rise, boolean isLast) {
        if (changes == null) {
            changes = new PackedFigures(keys);
            rises = new long[withRises ? keys : 0];
            openSums = new FigureSum[spansDays() ? keys : 0];
        }
        FigureSum sum = Objects.requireNonNullElseGet(spansDays() ? openSums[key] : null, FigureSum::new);
        sum.add(change);
        if (withRises) {
            rises[key] += rise;
        }
        if (spansDays()) {
            openSums[key] = isLast ? null : sum;
        }
        if (isLast && sum.figures() == stop.spans().size()) {
            changes.put(key, sum.total(stop.values()));
        }
    }

    public Reading reading(int key, byte[] bytes, boolean delayed, WatchLosses.Loss watchLoss) {
        return new Reading(
                bytes,
                stop.release().minute(),
                listed.get(key),
                unconfirmed.get(key),
                totals == null ? null : totals.get(key),
                changes == null ? null : changes.get(key),
                key < rises.length ? rises[key] : 0,
                shownInPeriod.get(key),
                delayed,
                watchLoss,
                stop.coverage());
    }
}
