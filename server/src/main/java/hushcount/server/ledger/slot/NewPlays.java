package hushcount.server.ledger.slot;

import hushcount.privacy.admission.CapAudit;
import hushcount.privacy.admission.PlayHistory;
import java.util.Arrays;

/**
 * One account's plays since the last checkpoint, while the audit charges them. A light listener's are charged one by one as they
 * enter its table. A heavy one's are sorted and merged into its list, which meets each play's predecessors on its key without a
 * search, and are then charged in the order in which they came.
 */
final class NewPlays {
    /** No caps allow an account more plays than these bits can number. */
    private static final int ORDER_BITS = Long.SIZE - 1 - Play.FINGERPRINT_BITS;

    private static final int ORDER_MASK = (1 << ORDER_BITS) - 1;

    private final CapAudit audit;
    private final Precision precision;
    private final PlayHistory earlier = new PlayHistory();

    /** In the order of arrival. */
    private long[] plays = new long[64];

    private int count;
    /** The audit's account. */
    private long charged;
    /** Each play's fingerprint above its place in the order of arrival. */
    private long[] sorted = {};

    private int[] bucketEnds = {};
    /** In the order of arrival. */
    private int[] keyStates = {};

    NewPlays(CapAudit audit, Precision precision) {
        this.audit = audit;
        this.precision = precision;
    }

    /** Takes the play of the account's next change. */
    void addIfCounted(long play) {
        if (count == plays.length) {
            plays = Arrays.copyOf(plays, 2 * count);
        }
        plays[count] = play;
        count += Play.isCounted(play) ? 1 : 0;
    }

    /** Comes after the last play, and gives all of them their fingerprints. */
    void begin(HeadLayout layout, long account, long listenerHash, long chargedSoFar) throws AuditException {
        charged = chargedSoFar;
        if (count > ORDER_MASK) {
            throw overTheCaps();
        }
        if (count > 0) {
            layout.noteOrigin(account, plays[0]);
            long origin = layout.origin(account, plays[0]);
            for (int order = 0; order < count; order++) {
                plays[order] = Play.fingerprinted(plays[order], listenerHash, origin);
            }
        }
    }

    /** Forgets the plays, and returns the audit's account. */
    long finish() {
        count = 0;
        return charged;
    }

    int count() {
        return count;
    }

    /** For a table that has room for them all. Returns the account's figures after them. */
    long chargeAndEnter(long table, long figuresBefore) throws AuditException {
        long figures = figuresBefore;
        int sizeBits = Account.sizeBits(figures);
        for (int order = 0; order < count; order++) {
            long play = plays[order];
            long sought = PlayTable.sought(play, precision);
            earlier.clear();
            long place = PlayTable.collect(table, sizeBits, sought, Play.FINGERPRINT_BITS, earlier);
            charge(keyState(earlier, play), play);
            figures = PlayTable.put(place, sought, figures);
        }
        return figures;
    }

    /** Sorts them by their short fingerprints, for a merge. Returns the account's figures after them. */
    long sort(long figuresBefore) {
        if (count > sorted.length) {
            sorted = new long[2 * count];
            keyStates = new int[2 * count];
        }
        long figures = figuresBefore;
        for (int order = 0; order < count; order++) {
            figures = Account.afterPlay(figures, precision.keptMinute(plays[order]), 0);
        }
        sortByLeadingBits();
        return figures;
    }

    /** A counting sort with more buckets than plays, each of which is kept in order by insertion. Fingerprints are keyed hashes, so few share one. */
    private void sortByLeadingBits() {
        int bits = Math.min(precision.heavyBits(), Integer.SIZE + 1 - Integer.numberOfLeadingZeros(count));
        if (bucketEnds.length < 1 << bits) {
            bucketEnds = new int[1 << bits];
        }
        int[] ends = bucketEnds;
        Arrays.fill(ends, 0, 1 << bits, 0);
        for (int order = 0; order < count; order++) {
            ends[(int) Play.fingerprint(plays[order], bits)]++;
        }
        SortedTail.turnCountsIntoStarts(ends, 1 << bits);
        // A place that is still empty must end an insertion.
        Arrays.fill(sorted, 0, count, 0);
        for (int order = 0; order < count; order++) {
            long entry = Play.fingerprint(plays[order], precision.heavyBits()) << ORDER_BITS | order;
            int place = ends[(int) Play.fingerprint(plays[order], bits)]++;
            for (; place > 0 && sorted[place - 1] > entry; place--) {
                sorted[place] = sorted[place - 1];
            }
            sorted[place] = entry;
        }
    }

    long fingerprint(int place) {
        return sorted[place] >>> ORDER_BITS;
    }

    /**
     * Adds the plays of one key, which begin at a place in the sorted order, to the history of its earlier plays.
     * Returns the place of the next key.
     */
    int takeKey(int from, PlayHistory history) {
        int place = from;
        do {
            int order = (int) sorted[place++] & ORDER_MASK;
            keyStates[order] = keyState(history, plays[order]);
            history.add(precision.keptMinute(plays[order]));
        } while (place < count && fingerprint(place) == fingerprint(from));
        return place;
    }

    /** Comes once every key has been taken. */
    void chargeSorted() throws AuditException {
        for (int order = 0; order < count; order++) {
            charge(keyStates[order], plays[order]);
        }
    }

    private int keyState(PlayHistory history, long play) {
        return audit.keyState(history, Play.minute(play), Play.priceStep(play));
    }

    private void charge(int keyState, long play) throws AuditException {
        charged = audit.charge(charged, keyState, Play.minute(play));
        if (charged == CapAudit.OVER_THE_CAPS) {
            throw overTheCaps();
        }
    }

    private static AuditException overTheCaps() {
        return new AuditException("the ledger's log counts events that take a listener over the caps");
    }
}
