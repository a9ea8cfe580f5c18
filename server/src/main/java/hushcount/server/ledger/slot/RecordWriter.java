package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;
import hushcount.privacy.admission.CapAudit;
import hushcount.privacy.admission.SampleAudit;
import hushcount.server.store.RawMemory;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes a listener's new {@linkplain HeadLayout record} from the old one and the effects since, and audits those effects.
 *
 * <p>Each record holds accounts that only audits have charged, so a copy works out every listener's whole day by itself, whatever cap
 * states the leader logged. The audit sees fingerprints at least as long, and minutes no later, than the judge did. So it never charges more than a correct judge.
 */
final class RecordWriter {
    /** In place of the old record of a new listener. */
    static final long NO_RECORD = 0;

    /** A table has fewer cells than this many times those in use, and a list is smaller still. */
    private static final int MOST_GROWTH = 4;

    private final HeadLayout layout;
    private final SampleAudit sampleAudit;
    // By key index.
    private final NewPlays[] newPlays;
    private final @Nullable CompactListWriter[] listWriters;

    /** For the head, and for the lists that a light listener's tables may turn into. */
    private final long mostFixedBytes;

    private int largestSizeBits;

    RecordWriter(Calibration calibration, HeadLayout layout) {
        this.layout = layout;
        sampleAudit = new SampleAudit(calibration);
        newPlays = new NewPlays[layout.keys];
        listWriters = new CompactListWriter[layout.keys];
        long bytes = layout.leastRecordBytes;
        for (int keyIndex = 0; keyIndex < layout.keys; keyIndex++) {
            Precision precision = layout.precisions[keyIndex];
            newPlays[keyIndex] = new NewPlays(new CapAudit(calibration, keyIndex), precision);
            if (precision.hasHeavyListeners()) {
                listWriters[keyIndex] = new CompactListWriter(precision);
                bytes += CompactList.bytes(CompactList.shape(precision.lightPlays(), true), precision.heavyBits())
                        + 2 * Long.BYTES;
            }
        }
        mostFixedBytes = bytes;
    }

    /** Of any table that it has written, or that an earlier image held. */
    int largestSizeBits() {
        return largestSizeBits;
    }

    void noteSizeBits(int sizeBits) {
        largestSizeBits = Math.max(largestSizeBits, sizeBits);
    }

    /** The room that {@link #write} needs. Accounts that shared a list may each get their own. */
    long mostBytes(long oldBytes, int effects) {
        return mostFixedBytes + (oldBytes + (long) Long.BYTES * effects) * layout.keys * MOST_GROWTH;
    }

    /** Writes the record of the tail's present listener, and returns its length. It may spoil the old record. */
    long write(long old, SortedTail tail, long record) throws AuditException {
        for (int at = 0; at < layout.leastRecordBytes; at += Long.BYTES) {
            RawMemory.putLong(record + at, old == NO_RECORD ? 0 : RawMemory.getLong(old + at));
        }
        HeadLayout.name(record, SortedTail.hash(tail.effect(0)), SortedTail.tag(tail.effect(0)));
        boolean hasRightSamples = takeEffects(tail, record);
        long end = record + layout.leastRecordBytes;
        for (int keyIndex = 0; keyIndex < layout.keys; keyIndex++) {
            end += writePlays(record, keyIndex, old - record, end);
        }
        if (!hasRightSamples) {
            throw new AuditException(
                    "the ledger's log has an event that does not follow from its listener's last cap state");
        }
        return end - record;
    }

    /** Stores the cap states and collects the plays. Returns whether each effect has the samples that its cap states show. */
    private boolean takeEffects(SortedTail tail, long record) {
        int wrongSamples = 0;
        for (int number = 0; number < tail.count(); number++) {
            long effect = tail.effect(number);
            int bytes = Effects.bytesOf(RawMemory.getLong(effect, Effects.CHANGES));
            int samples = takeChange(record, 0, effect + Effects.CHANGES);
            for (int at = Effects.LEAST_BYTES, rollup = 0; at < bytes; at += Effects.CHANGE_BYTES) {
                rollup = layout.rollupOf(effect + at, rollup);
                samples = SampleAudit.joined(samples, takeChange(record, rollup, effect + at));
            }
            wrongSamples |= samples ^ RawMemory.getChar(effect, Effects.SAMPLES);
        }
        return wrongSamples == 0;
    }

    private int takeChange(long record, int keyIndex, long change) {
        long account = layout.account(record, keyIndex);
        long play = RawMemory.getLong(change);
        long before = Account.capState(account);
        long after = RawMemory.getLong(change, Effects.CAP_STATE_IN_CHANGE);
        Account.setCapState(account, after);
        newPlays[keyIndex].addIfCounted(play);
        return sampleAudit.samplesBetween(
                keyIndex, before, after, Play.isCounted(play), Play.minute(play), HeadLayout.hash(record));
    }

    /**
     * Writes an account's table or list, and returns the bytes that it adds to the record.
     *
     * @param toOld leads from an address in the record to the same place in the old one, whose offsets the account still has
     */
    private long writePlays(long record, int keyIndex, long toOld, long target) throws AuditException {
        long account = layout.account(record, keyIndex);
        Precision precision = layout.precisions[keyIndex];
        NewPlays news = newPlays[keyIndex];
        long audited = layout.audited(record, keyIndex);
        news.begin(layout, account, HeadLayout.hash(record), RawMemory.getLong(audited));
        if (precision.isHeavy(Account.figures(account))) {
            writeList(account, keyIndex, Account.list(account) + toOld, target);
        } else {
            writeTable(account, keyIndex, Account.table(account) + toOld, target);
        }
        RawMemory.putLong(audited, news.finish());
        if (!CapAudit.isCoveredBy(RawMemory.getLong(audited), Account.capState(account))) {
            throw new AuditException("the ledger's log charges a listener less than its events cost");
        }
        long figures = Account.figures(account);
        if (precision.isHeavy(figures)) {
            return shareEqualList(record, keyIndex)
                    ? 0
                    : CompactList.bytes(Account.shape(account), precision.heavyBits());
        }
        noteSizeBits(Account.sizeBits(figures));
        return Account.sizeBits(figures) == 0 ? 0 : Cells.bytes(Account.sizeBits(figures));
    }

    private void writeList(long account, int keyIndex, long old, long target) throws AuditException {
        NewPlays news = newPlays[keyIndex];
        int shape = Account.shape(account);
        if (news.count() == 0) {
            RawMemory.copy(old, target, CompactList.bytes(shape, layout.precisions[keyIndex].heavyBits()));
        } else {
            long figures = news.sort(Account.figures(account));
            Account.setFigures(account, figures);
            shape = listWriter(keyIndex)
                    .merge(old, shape, Account.reference(figures), news, target, Account.latestMinute(figures));
            news.chargeSorted();
        }
        Account.setList(account, target, shape);
    }

    /** A listener whom the new plays make heavy gets a list in the table's place. */
    private void writeTable(long account, int keyIndex, long old, long target) throws AuditException {
        NewPlays news = newPlays[keyIndex];
        int oldBits = Account.sizeBits(Account.figures(account));
        int sizeBits = Math.max(oldBits, Cells.sizeBitsFor(Account.cells(Account.figures(account)) + news.count()));
        if (sizeBits == 0) {
            return;
        }
        if (sizeBits == oldBits) {
            RawMemory.copy(old, target, Cells.bytes(sizeBits));
        } else {
            for (long at = target, end = target + Cells.bytes(sizeBits); at != end; at += 2 * Long.BYTES) {
                RawMemory.putLong(at, 0);
                RawMemory.putLong(at, Long.BYTES, 0);
            }
            if (oldBits > 0) {
                Cells.move(old, oldBits, target, sizeBits, PlayTable.HASH_MASK);
            }
        }
        Account.setTable(account, target, sizeBits);
        long figures = news.chargeAndEnter(target, Account.figures(account));
        Account.setFigures(account, figures);
        if (layout.precisions[keyIndex].isHeavy(figures)) {
            Account.setList(account, target, listWriter(keyIndex).convert(target, figures));
        }
    }

    /** Points an account at an earlier one's list if that has the same bytes as its own, and says whether it did. */
    private boolean shareEqualList(long record, int keyIndex) {
        long account = layout.account(record, keyIndex);
        int bits = layout.precisions[keyIndex].heavyBits();
        int shape = Account.shape(account);
        for (int earlier = 0; earlier < keyIndex; earlier++) {
            long other = layout.account(record, earlier);
            if (layout.precisions[earlier].heavyBits() == bits
                    && Account.shape(other) == shape
                    && RawMemory.areEqual(Account.list(other), Account.list(account), CompactList.bytes(shape, bits))) {
                Account.setList(account, Account.list(other), shape);
                return true;
            }
        }
        return false;
    }

    private CompactListWriter listWriter(int keyIndex) {
        return Objects.requireNonNull(listWriters[keyIndex]);
    }
}
