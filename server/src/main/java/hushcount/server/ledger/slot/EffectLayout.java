package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;

/**
 * The shape of one day's {@link Effects}.
 *
 * @param keys how many key indexes the day has: the main key and its rollups
 */
public record EffectLayout(int keys) {
    /** What a play takes in a {@link PlayTable} that is not yet full. */
    private static final int OPEN_PLAY_BYTES = 14;

    public static EffectLayout of(Calibration calibration) {
        return new EffectLayout(calibration.parameters().keys().size());
    }

    /** A low guess at an effect's mean bytes, by which about half of the rollups take each event. */
    public int usualSize() {
        return Effects.LEAST_BYTES + Effects.CHANGE_BYTES * (keys - 1) / 2;
    }

    /** About the memory that so many bytes of effects take in an open slot. */
    public long bytesWhenReplayed(long effectBytes) {
        return effectBytes / (Effects.CHANGES + Effects.CHANGE_BYTES * keys) * keys * OPEN_PLAY_BYTES;
    }

    /** Whether the effect ends within the view, and changes only rollups of this day, each once and in their order. */
    public boolean isWellFormed(Effects effects, int effect) {
        if (!effects.isWhole(effect)) {
            return false;
        }
        int last = 0;
        for (int change = effect + Effects.LEAST_BYTES, end = effects.next(effect);
                change < end;
                change += Effects.CHANGE_BYTES) {
            int keyIndex = Play.keyIndex(effects.play(change));
            if (keyIndex <= last || keyIndex >= keys) {
                return false;
            }
            last = keyIndex;
        }
        return true;
    }

    /** Whether the effect's play of a key index that it touches has this minute, and this step of the ladder of prices. */
    public boolean isChargedAt(Effects effects, int effect, int keyIndex, int minuteOfDay, int priceStep) {
        long play = effects.play(effects.changeOf(effect, keyIndex));
        return Play.minute(play) == minuteOfDay && Play.priceStep(play) == priceStep;
    }

    public int priceStep(Effects effects, int effect, int keyIndex) {
        return Play.priceStep(effects.play(effects.changeOf(effect, keyIndex)));
    }

    /** Whether that play is on the key for which the {@link FieldHasher} gives this hash. */
    public boolean isOfKey(Effects effects, int effect, int keyIndex, long keyHash) {
        return Play.areOnOneKey(effects.play(effects.changeOf(effect, keyIndex)), Play.of(keyHash, keyIndex, 0, 0));
    }
}
