package hushcount.server.ledger.slot;

import hushcount.privacy.CapAudit;
import hushcount.privacy.PlayHistory;
import java.util.Arrays;

/**
 * One account's recent plays, while they are merged into its list and audited. The merge goes by fingerprint, and so
 * finds each play's predecessors on its key without a search. The audit then charges the plays in the order they came.
 */
final class NewPlays {
    /** No caps allow an account more plays than these bits can number. */
    private static final int ORDER_BITS = Long.SIZE - 1 - Play.FINGERPRINT_BITS;

    private static final int ORDER_MASK = (1 << ORDER_BITS) - 1;

    private final CapAudit audit;
    private long[] plays = {};
    private int first;
    private int count;
    /** Each play's fingerprint above its place in the order of arrival. */
    private long[] sorted = {};
    /** In the order of arrival. */
    private int[] keyStates = {};

    NewPlays(CapAudit audit) {
        this.audit = audit;
    }

    /** Takes some plays in their order of arrival, and sorts them by the first bits of their fingerprints. */
    void load(long[] allPlays, int from, int to, int bits) throws AuditException {
        plays = allPlays;
        first = from;
        count = to - from;
        if (count > ORDER_MASK) {
            throw overTheCaps();
        }
        if (count > sorted.length) {
            sorted = new long[2 * count];
            keyStates = new int[2 * count];
        }
        for (int order = 0; order < count; order++) {
            sorted[order] = Play.fingerprint(plays[first + order], bits) << ORDER_BITS | order;
        }
        Arrays.sort(sorted, 0, count);
    }

    int count() {
        return count;
    }

    long fingerprint(int place) {
        return sorted[place] >>> ORDER_BITS;
    }

    long play(int place) {
        return plays[first + order(place)];
    }

    /**
     * Adds the plays of one key, which begin at a place in the sorted order, to the history of its earlier plays.
     * Returns the place of the next key.
     */
    int takeKey(int from, PlayHistory history) {
        int place = from;
        do {
            long play = play(place);
            keyStates[order(place)] = audit.keyState(history, Play.minute(play), Play.priceStep(play));
            history.add(Play.minute(play));
            place++;
        } while (place < count && fingerprint(place) == fingerprint(from));
        return place;
    }

    /** The audit's account after all the plays, once every key has been taken. */
    long charge(long auditAccount) throws AuditException {
        long account = auditAccount;
        for (int order = 0; order < count; order++) {
            account = audit.charge(account, keyStates[order], Play.minute(plays[first + order]));
            if (account == CapAudit.OVER_THE_CAPS) {
                throw overTheCaps();
            }
        }
        return account;
    }

    private int order(int place) {
        return (int) sorted[place] & ORDER_MASK;
    }

    private static AuditException overTheCaps() {
        return new AuditException("the ledger's log counts events that take a listener over the caps");
    }
}
