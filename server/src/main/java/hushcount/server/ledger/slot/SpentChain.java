package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;
import hushcount.privacy.admission.CapAudit;
import java.util.stream.IntStream;

/**
 * One day's points spent, in 16 bytes for each listener and key index. Each effect must go on from its listener's last one, and end
 * within the cap. A listener whom this copy has not seen since it was opened is taken to have spent nothing.
 */
public final class SpentChain {
    private static final int BLOCK = 32;

    private final CapAudit[] audits;
    /** Pairs: the listener's hash, moved by the key index; and the tag above the points spent, which is never 0. */
    private long[] table = new long[1 << 10];

    private int size;
    private long touched;

    public SpentChain(Calibration calibration) {
        audits = IntStream.range(0, calibration.parameters().keys().size())
                .mapToObj(keyIndex -> new CapAudit(calibration, keyIndex))
                .toArray(CapAudit[]::new);
    }

    /** False at the first effect that breaks the chain. */
    public boolean follows(Effects effects) {
        for (int start = effects.offset(); start < effects.end(); ) {
            int end = start;
            // The block's cache misses overlap.
            for (int count = 0; count < BLOCK && end < effects.end(); count++, end = effects.next(end)) {
                touched += table[homeOf(effects.listenerHash(end))];
            }
            for (int effect = start; effect < end; effect = effects.next(effect)) {
                int main = effect + Effects.CHANGES;
                for (int change = main; change < effects.next(effect); change += Effects.CHANGE_BYTES) {
                    long play = effects.play(change);
                    int keyIndex = change == main ? 0 : Play.keyIndex(play);
                    if (Play.isCounted(play) && !charge(effects, effect, keyIndex, play, effects.capState(change))) {
                        return false;
                    }
                }
            }
            start = end;
        }
        return true;
    }

    private boolean charge(Effects effects, int effect, int keyIndex, long play, long capState) {
        long key = effects.listenerHash(effect) + keyIndex * 0x9E3779B97F4A7C15L;
        int tag = effects.listenerTag(effect);
        int at = find(key, tag);
        long before = table[at + 1] & 0xFFFFFFFFL;
        long after = audits[keyIndex].spentAfterOneMore(before, capState, Play.minute(play));
        if (after == CapAudit.OVER_THE_CAPS) {
            return false;
        }
        table[at] = key;
        table[at + 1] = (long) tag << Integer.SIZE | after;
        if (before == 0 && ++size > table.length / 8 * 3) {
            grow();
        }
        return true;
    }

    private int homeOf(long key) {
        return (int) (key << 1) & (table.length - 1);
    }

    private int find(long key, int tag) {
        int at = homeOf(key);
        while (table[at + 1] != 0 && (table[at] != key || (int) (table[at + 1] >>> Integer.SIZE) != tag)) {
            at = (at + 2) & (table.length - 1);
        }
        return at;
    }

    private void grow() {
        long[] old = table;
        table = new long[2 * old.length];
        for (int from = 0; from < old.length; from += 2) {
            if (old[from + 1] != 0) {
                System.arraycopy(old, from, table, find(old[from], (int) (old[from + 1] >>> Integer.SIZE)), 2);
            }
        }
    }
}
