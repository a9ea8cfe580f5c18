package hushcount.server.ledger.slot;

/** Steps through one day's {@link Effects}, and has the changes of the one in hand ready by key index. Not thread-safe. */
public final class EffectReader {
    private final Effects effects;

    /** By key index, where its change starts. Only those that the effect touches are set. */
    private final int[] changes;

    private int effect;
    private int next;
    private int touchedKeys;
    private int countedKeys;

    public EffectReader(Effects effects, EffectLayout layout) {
        this.effects = effects;
        changes = new int[layout.keys()];
        next = effects.offset();
    }

    public boolean hasNext() {
        return next < effects.end();
    }

    /** Returns false unless the next effect ends within the view, and changes only rollups of this day, each once and in their order. */
    public boolean turnToNext() {
        effect = next;
        if (effect + Effects.LEAST_BYTES > effects.end()) {
            return false;
        }
        long mainPlay = effects.play(effect + Effects.CHANGES);
        next = effect + Effects.bytesOf(mainPlay);
        changes[0] = effect + Effects.CHANGES;
        touchedKeys = 1;
        countedKeys = Play.isCounted(mainPlay) ? 1 : 0;
        return Play.keyIndex(mainPlay) == 0 || (next <= effects.end() && readRollups());
    }

    private boolean readRollups() {
        int last = 0;
        for (int change = effect + Effects.LEAST_BYTES; change < next; change += Effects.CHANGE_BYTES) {
            long play = effects.play(change);
            int keyIndex = Play.keyIndex(play);
            if (keyIndex <= last || keyIndex >= changes.length) {
                return false;
            }
            changes[keyIndex] = change;
            touchedKeys |= 1 << keyIndex;
            countedKeys |= (Play.isCounted(play) ? 1 : 0) << keyIndex;
            last = keyIndex;
        }
        return true;
    }

    /** Whether the effect has a change for that key index. Before the first effect it is false. */
    public boolean touches(int keyIndex) {
        return (touchedKeys >>> keyIndex & 1) != 0;
    }

    /** A bit for each key index on which the event counted; 0 if it was only tallied. */
    public int countedKeys() {
        return countedKeys;
    }

    public long listenerHash() {
        return effects.listenerHash(effect);
    }

    public long id() {
        return effects.id(effect);
    }

    public int minuteOfDay() {
        return Effects.minuteOf(effects.mark(effect));
    }

    public int samples() {
        return effects.samples(effect);
    }

    /** This and the next methods are for a key index that the effect {@link #touches}. */
    public long capState(int keyIndex) {
        return effects.capState(changes[keyIndex]);
    }

    public int priceStep(int keyIndex) {
        return Play.priceStep(effects.play(changes[keyIndex]));
    }

    /** Whether the play has this minute, and this step of the ladder of prices. */
    public boolean isChargedAt(int keyIndex, int minuteOfDay, int priceStep) {
        long play = effects.play(changes[keyIndex]);
        return Play.minute(play) == minuteOfDay && Play.priceStep(play) == priceStep;
    }

    /** Whether the play is on the key for which the {@link FieldHasher} gives this hash. */
    public boolean isOfKey(int keyIndex, long keyHash) {
        return Play.areOnOneKey(effects.play(changes[keyIndex]), Play.of(keyHash, keyIndex, 0, 0));
    }
}
