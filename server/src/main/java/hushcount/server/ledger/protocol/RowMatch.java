package hushcount.server.ledger.protocol;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Delays;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Prices;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Tallies;
import hushcount.privacy.admission.SampleAudit;
import hushcount.server.ledger.slot.EffectLayout;
import hushcount.server.ledger.slot.EffectReader;
import hushcount.server.ledger.slot.FieldHasher;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Walks through one day's rows and effects of an entry side by side, and throws {@link MismatchException} at the first row that
 * no effect has paid for.
 *
 * <p>An effect <i>owes</i> a row for each key on which it counted, and for each of its {@linkplain SampleAudit samples}. It
 * also <i>allows</i> one row for each tier that its points spent alone decide, and one for a delay class. An effect does not say
 * which group, delay class or preference its event has. Those are left unchecked, as are the fields of a note's two rows, since no choice of them raises a listener's norm.
 */
final class RowMatch {
    // The bits of the rows that are owed. Those of the keys come first, by key index.
    private static final int FIRST_TALLY = Parameters.MAX_KEYS;
    private static final int DELAY_SAMPLE = FIRST_TALLY + Parameters.MAX_KEYS;
    private static final int FIRST_LEVEL = DELAY_SAMPLE + 1;
    private static final int FIRST_NOTE = FIRST_LEVEL + Activity.LEVELS;

    private static final int NO_GROUP_ROW = -1;

    private final byte[] rows;
    private final FieldHasher fields;
    private final SampleAudit samples;
    private final ReservedKey.Table reservedKeys;
    private final @Nullable Prices prices;
    private final int groupFields;
    /** By key index. */
    private final boolean[] hasGroups;

    /** The effect that the last row belonged to. */
    private final EffectReader effect;

    private long owed;
    /** A bit for each key index and tier for which that effect has had the row that it allows. */
    private long usedTiers;

    private boolean allowsDelayClass;

    // A group's row comes right after the row over everyone, and ends in the same fields.
    private int owedGroupIndex = NO_GROUP_ROW;
    private int totalStart;
    private int totalEnd;

    /** @param prices null while this node lacks the day's table. A copy must not hold up its shard for that, so any price then passes. */
    RowMatch(
            JudgedEntry.DayPart part,
            Calibration calibration,
            @Nullable Prices prices,
            SampleAudit samples,
            long salt,
            ReservedKey.Table reservedKeys) {
        Parameters parameters = calibration.parameters();
        this.reservedKeys = reservedKeys;
        this.prices = prices;
        rows = part.rows().bytes();
        effect = new EffectReader(part.effects(), EffectLayout.of(calibration));
        fields = new FieldHasher(parameters, salt);
        this.samples = samples;
        groupFields = parameters.estimation().by().size();
        hasGroups = new boolean[parameters.keys().size()];
        for (int keyIndex = 0; keyIndex < hasGroups.length; keyIndex++) {
            hasGroups[keyIndex] =
                    parameters.estimation().groups(parameters.keys().get(keyIndex));
        }
    }

    void takeRow(int start, int end, long hash, int minuteOfDay) {
        int keyIndex = KeyCodec.keyIndex(rows, start);
        boolean matches;
        if (owedGroupIndex != NO_GROUP_ROW) {
            matches = takeGroupRow(start, end) && isOfEffect(minuteOfDay);
        } else if (keyIndex < Parameters.MAX_KEYS) {
            matches = takeOwed(keyIndex)
                    && effect.isOfKey(keyIndex, fields.hash(rows, start, hash))
                    && effect.isChargedAt(keyIndex, minuteOfDay, dueStep(keyIndex, start, end));
        } else if (RefusedListeners.isIndex(keyIndex)) {
            matches = takeOwed(FIRST_NOTE + keyIndex - RefusedListeners.indexOf(0)) && isOfEffect(minuteOfDay);
        } else {
            totalStart = start;
            totalEnd = end;
            matches = takeRowOverEveryone(hash) && isOfEffect(minuteOfDay);
        }
        if (!matches) {
            throw new MismatchException("a row is not that of the event that was charged");
        }
    }

    private int dueStep(int keyIndex, int start, int end) {
        return prices == null ? effect.priceStep(keyIndex) : prices.stepOf(rows, start, end - start);
    }

    void finish() {
        if (owedGroupIndex != NO_GROUP_ROW || turnToOwingEffect()) {
            throw new MismatchException("an event was charged, but has no row");
        }
    }

    private boolean takeRowOverEveryone(long hash) {
        return switch (reservedKeys.find(hash)) {
            case ReservedKey.Tally(int keyIndex, int tier) -> takeTally(keyIndex, tier);
            case ReservedKey.Level(int level) -> takeOwed(FIRST_LEVEL + level);
            case ReservedKey.Delay delay -> takeDelay(delay);
            case null -> false;
        };
    }

    private boolean takeTally(int keyIndex, int tier) {
        if (!samples.hasTallies(keyIndex)) {
            return false;
        }
        owedGroupIndex = hasGroups[keyIndex] ? Tallies.indexOfTier(tier, keyIndex, true) : NO_GROUP_ROW;
        boolean isDue =
                samples.usesCapacity(keyIndex, tier) ? takeOwed(FIRST_TALLY + keyIndex) : takeOnce(keyIndex, tier);
        return isDue
                && effect.touches(keyIndex)
                && samples.mayTally(
                        keyIndex,
                        tier,
                        (effect.countedKeys() >>> keyIndex & 1) != 0,
                        effect.minuteOfDay(),
                        effect.capState(keyIndex),
                        effect.id(),
                        effect.listenerHash());
    }

    private boolean takeOnce(int keyIndex, int tier) {
        long before = usedTiers;
        usedTiers |= 1L << (tier * Parameters.MAX_KEYS + keyIndex);
        return effect.touches(0) && usedTiers != before;
    }

    private boolean takeDelay(ReservedKey.Delay delay) {
        owedGroupIndex = hasGroups[0] ? Delays.indexByGroup(KeyCodec.keyIndex(rows, totalStart)) : NO_GROUP_ROW;
        boolean isWholeSample = delay == ReservedKey.Delay.WHOLE_SAMPLE;
        boolean isDue = isWholeSample ? takeOwed(DELAY_SAMPLE) : allowsDelayClass;
        allowsDelayClass = isWholeSample;
        return isDue;
    }

    private boolean takeGroupRow(int start, int end) {
        boolean hasIndex = KeyCodec.keyIndex(rows, start) == owedGroupIndex;
        owedGroupIndex = NO_GROUP_ROW;
        int endOfGroup = start + 1;
        for (int field = 0; field < groupFields; field++) {
            if (endOfGroup + 1 >= end) {
                return false;
            }
            endOfGroup = KeyCodec.fieldOffset(rows, endOfGroup - 1, 1);
        }
        return hasIndex && endOfGroup <= end && Arrays.equals(rows, endOfGroup, end, rows, totalStart + 1, totalEnd);
    }

    private boolean isOfEffect(int minuteOfDay) {
        return effect.minuteOfDay() == minuteOfDay;
    }

    private boolean takeOwed(int row) {
        boolean isOwed = turnToOwingEffect() && (owed >>> row & 1) != 0;
        owed &= ~(1L << row);
        return isOwed;
    }

    /** Returns false if no effect is left that owes a row. */
    private boolean turnToOwingEffect() {
        while (owed == 0 && effect.hasNext()) {
            if (!effect.turnToNext()) {
                throw new MismatchException("an effect does not fit the day's keys");
            }
            usedTiers = 0;
            allowsDelayClass = false;
            int sampled = effect.samples();
            owed = effect.countedKeys() | (sampled == 0 ? 0 : rowsOf(sampled));
        }
        return owed != 0;
    }

    private long rowsOf(int sampled) {
        return (long) samples.talliesByCapacity(sampled) << FIRST_TALLY
                | (SampleAudit.samplesDelay(sampled) ? 1L << DELAY_SAMPLE : 0)
                | (long) samples.levelsReached(sampled, effect.capState(0)) << FIRST_LEVEL
                | (long) SampleAudit.notes(sampled) << FIRST_NOTE
                | (long) SampleAudit.notes(sampled) << (FIRST_NOTE + Parameters.MAX_KEYS);
    }
}
