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
}
