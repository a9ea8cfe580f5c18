package hushcount.server.ledger.protocol;

import hushcount.server.ledger.slot.Effects;

/** Finds ids among effects that are in memory, exactly. The effects may grow. It indexes them only when it is asked. */
final class IdIndex {
    private static final int FEWEST_CELLS = 64;
    private static final long SPREAD = 0x9e3779b97f4a7c15L;

    /** An effect's distance from the first plus one, or 0. At most half are taken. */
    private int[] cells = {};

    private int indexedBytes;

    /** Of two marks of one id, a counted one beats a tallied one, which beats none. */
    static int better(int mark, int other) {
        return other == Effects.NO_MARK || isCounted(mark) ? mark : other;
    }

    static boolean isCounted(int mark) {
        return mark != Effects.NO_MARK && Effects.isCounted(mark);
    }

    /** @param effects those of the last call or a copy of them, and maybe more after them */
    int markOf(Effects effects, long listenerHash, int listenerTag, long id) {
        if (indexedBytes < effects.length() || cells.length == 0) {
            catchUp(effects);
        }
        int mark = Effects.NO_MARK;
        for (int cell = home(listenerHash, id); cells[cell] != 0; cell = (cell + 1) & (cells.length - 1)) {
            int effect = effects.offset() + cells[cell] - 1;
            if (effects.id(effect) == id
                    && effects.listenerHash(effect) == listenerHash
                    && effects.listenerTag(effect) == listenerTag) {
                mark = better(mark, effects.mark(effect));
            }
        }
        return mark;
    }

    private void catchUp(Effects effects) {
        if (2 * effects.mostCount() >= cells.length) {
            cells = new int[Math.max(FEWEST_CELLS, 8 * Integer.highestOneBit(effects.mostCount()))];
            indexedBytes = 0;
        }
        for (int effect = effects.offset() + indexedBytes; effect < effects.end(); effect = effects.next(effect)) {
            int cell = home(effects.listenerHash(effect), effects.id(effect));
            while (cells[cell] != 0) {
                cell = (cell + 1) & (cells.length - 1);
            }
            cells[cell] = effect - effects.offset() + 1;
        }
        indexedBytes = effects.length();
    }

    private int home(long listenerHash, long id) {
        return (int) (((id + Long.rotateLeft(listenerHash, 1)) * SPREAD) >>> Integer.SIZE) & (cells.length - 1);
    }
}
