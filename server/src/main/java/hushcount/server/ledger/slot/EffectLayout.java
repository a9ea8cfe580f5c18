package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;

/**
 * The shape of one day's {@link Effects}.
 *
 * @param keys how many key indexes the day has: the main key and its rollups
 */
public record EffectLayout(int keys) {
    public static EffectLayout of(Calibration calibration) {
        return new EffectLayout(calibration.parameters().keys().size());
    }

    /** Of one effect, in bytes. */
    public int size() {
        return Effects.KEYS + Effects.KEY_BYTES * keys;
    }

    /** About the memory that so many bytes of effects take in a slot until it is repacked. */
    public long bytesWhenReplayed(long effectBytes) {
        return effectBytes / size() * keys * RecentPlays.USUAL_BYTES;
    }

    /** A bit for each key index on which the event counted; 0 if it was only tallied. */
    public int countedKeys(Effects effects, int effect) {
        int counted = 0;
        for (int keyIndex = 0; keyIndex < keys; keyIndex++) {
            counted |= Play.isCounted(effects.play(effect, keyIndex)) ? 1 << keyIndex : 0;
        }
        return counted;
    }

    /** Whether the effect's play of that key index has this minute, and this step of the ladder of prices. */
    public boolean isChargedAt(Effects effects, int effect, int keyIndex, int minuteOfDay, int priceStep) {
        long play = effects.play(effect, keyIndex);
        return Play.minute(play) == minuteOfDay && Play.priceStep(play) == priceStep;
    }

    public int priceStep(Effects effects, int effect, int keyIndex) {
        return Play.priceStep(effects.play(effect, keyIndex));
    }

    /** Whether the effect is on the key for which the {@link FieldHasher} gives this hash. */
    public boolean isOfKey(Effects effects, int effect, int keyIndex, long keyHash) {
        return Play.areOnOneKey(
                effects.play(effect, keyIndex), Play.of(keyHash, keyIndex, 0, 0), Play.FINGERPRINT_BITS);
    }
}
