package hushcount.server.read.figure;

import hushcount.formats.Minutes;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.RefusedCrowd;
import hushcount.server.read.release.Release;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@link RefusedListeners} of some keys at some minutes of a day, to be used once the look-up has finished. Keys are given by their positions. */
final class DayNotes {
    /** A key's values at up to four minutes, with the objects that hold them. */
    private static final long BYTES_PER_KEY = 90;

    /** As {@link RefusedCrowd#usualRate}, for a key's group. */
    interface UsualRates {
        double of(int key, RefusedCrowd crowd, int minuteOfDay);
    }

    private final UsualRates usualRates;
    private final int midnight;
    /** By key index, and null for one without notes. */
    private final @Nullable RefusedCrowd[] crowds;
    /** By key that has notes: their position in the fetch. */
    private final int[] positions;

    private final Fetch notes;

    /** @param minutes those at which totals and changes start and end */
    DayNotes(SteadyLookUp lookUp, Release release, List<byte[]> keys, int[] minutes, UsualRates usualRates) {
        this.usualRates = usualRates;
        midnight = Minutes.firstOf(Minutes.day(release.minute()));
        Parameters parameters = release.parameters();
        crowds = new RefusedCrowd[parameters.keys().size()];
        Arrays.setAll(
                crowds,
                keyIndex -> RefusedListeners.areNotedFor(parameters, keyIndex)
                        ? new RefusedCrowd(release.calibration(), keyIndex)
                        : null);
        List<byte[]> reserved = new ArrayList<>();
        positions = new int[keys.size()];
        for (int position = 0; position < positions.length; position++) {
            byte[] key = keys.get(position);
            positions[position] = reserved.size();
            if (crowds[KeyCodec.keyIndex(key, 0)] != null) {
                reserved.add(RefusedListeners.keyOf(key));
            }
        }
        notes = lookUp.ask(
                release,
                reserved,
                IntStream.of(minutes)
                        .flatMap(minute -> RefusedCrowd.minutesFor(minute - midnight))
                        .map(minute -> midnight + minute));
    }

    long heapBytes() {
        return BYTES_PER_KEY * positions.length;
    }

    Estimate total(int key, int keyIndex, Estimate estimate, long count, int minute) {
        RefusedCrowd crowd = crowds[keyIndex];
        return crowd == null ? estimate : crowd.total(estimate, count, minute - midnight, notesOf(key, crowd));
    }

    Estimate change(
            int key,
            int keyIndex,
            Estimate estimate,
            Supplier<Estimate> total,
            long before,
            long count,
            int since,
            int minute) {
        RefusedCrowd crowd = crowds[keyIndex];
        return crowd == null
                ? estimate
                : crowd.change(
                        estimate, total, before, count, since - midnight, minute - midnight, notesOf(key, crowd));
    }

    /** Nothing was counted before the cluster's first minute. */
    private RefusedCrowd.Notes notesOf(int key, RefusedCrowd crowd) {
        return new RefusedCrowd.Notes(
                minute -> Objects.requireNonNullElse(notes.count(positions[key], midnight + minute), 0L),
                minute -> usualRates.of(key, crowd, minute));
    }
}
