package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;
import hushcount.privacy.CapAudit;
import hushcount.privacy.PlayHistory;
import hushcount.server.store.RawMemory;
import hushcount.wire.HashRange;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Copies some of a region's listeners into a new region, with their recent plays merged into their lists.
 *
 * <p>It audits those plays on the way. Each list starts with an account that only audits have charged, so a copy works
 * out every listener's whole day by itself, whatever cap states the leader logged. The audit sees fingerprints at least as
 * long, and minutes no later, than the judge did. So it never charges more than a correct judge.
 */
final class Repacker {
    /** What a touched list may need beyond 8 bytes for each new play: its start, and padding. */
    private static final int LIST_OVERHEAD_BYTES = 24;

    private final Region from;
    private final Precision[] precisions;
    private final NewPlays[] newPlays;
    private final PlayHistory history = new PlayHistory();
    /** By the bits of their fingerprints. A day with small caps needs none. */
    private final Map<Integer, CompactListWriter> writers = new HashMap<>();

    /** The numbers of the listeners to keep. */
    private final int[] kept;
    /** The recent plays by account, each account's in their order of arrival. */
    private final long[] plays;
    /** By account, where its recent plays start. An account's number is {@code listener * keys + keyIndex}. */
    private final int[] starts;

    /** The offsets of old lists that stay as they are, and that are still to be copied. */
    private long stretchStart;

    private long stretchEnd;

    Repacker(Calibration calibration, Precision[] precisions, Region from, HashRange part) {
        this.from = from;
        this.precisions = precisions;
        this.newPlays = IntStream.range(0, from.keys)
                .mapToObj(keyIndex -> new NewPlays(new CapAudit(calibration, keyIndex)))
                .toArray(NewPlays[]::new);
        this.kept = IntStream.range(0, from.listeners)
                .filter(listener -> part.contains(Head.hash(from.head(listener))))
                .toArray();
        this.plays = new long[from.plays];
        this.starts = new int[from.listeners * from.keys + 2];
        groupPlays();
    }

    /** A counting sort. Each account's cursor is the entry after its own, and so ends as the next account's start. */
    private void groupPlays() {
        for (int number = 0; number < plays.length; number++) {
            starts[accountOf(number) + 2]++;
        }
        for (int account = 2; account < starts.length; account++) {
            starts[account] += starts[account - 1];
        }
        for (int number = 0; number < plays.length; number++) {
            plays[starts[accountOf(number) + 1]++] = RecentPlays.play(from, number);
        }
    }

    private int accountOf(int number) {
        return RecentPlays.listener(from, number) * from.keys + Play.keyIndex(RecentPlays.play(from, number));
    }

    /** The new region's filter has these sizes, and no bits set. */
    Region repack(IdFilter filter) throws AuditException {
        // Some room for new listeners spares the first of them a move of the index.
        int listenerRoom = kept.length + kept.length / 8;
        long listenerBytes = (long) from.headBytes * listenerRoom + NumberIndex.bytesFor(listenerRoom);
        long mostListBytes = mostListBytes();
        Region to = Region.empty(from.keys, filter, mostListBytes + listenerBytes);
        try {
            to.expectUseUpTo(to.lists + mostListBytes + listenerBytes);
            // The heads will follow the lists, whose size is not known yet. They wait behind the most that those can
            // take.
            long waitingHeads = to.lists + mostListBytes;
            copyHeads(waitingHeads);
            for (int listener = 0; listener < kept.length; listener++) {
                copyLists(kept[listener], waitingHeads + (long) to.headBytes * listener, to);
            }
            finishStretch(to);
            to.listeners = kept.length;
            to.listenerRoom = listenerRoom;
            to.expectedPlays = (int) ((long) plays.length * kept.length / Math.max(1, from.listeners));
            to.salt = from.salt;
            to.locate();
            RawMemory.copy(waitingHeads, to.heads, (long) to.headBytes * kept.length);
            to.listenerIndex.clear();
            to.playIndex.clear();
            Listeners.indexAll(to);
            return to;
        } catch (AuditException | RuntimeException e) {
            to.close();
            throw e;
        }
    }

    private long mostListBytes() {
        long bytes = 0;
        for (int listener : kept) {
            for (int keyIndex = 0; keyIndex < from.keys; keyIndex++) {
                long account = Head.account(from.head(listener), keyIndex);
                int number = listener * from.keys + keyIndex;
                int added = starts[number + 1] - starts[number];
                bytes += Head.listBytes(account, precisions[keyIndex])
                        + (added == 0 ? 0 : LIST_OVERHEAD_BYTES + (long) Long.BYTES * added);
                if (added > 0 && precisions[keyIndex].isHeavy(account)) {
                    bytes += CompactList.bytes(CompactList.shape(0, true), precisions[keyIndex].heavyBits());
                }
            }
        }
        return bytes;
    }

    private void copyHeads(long address) {
        for (int first = 0, end = 1; first < kept.length; first = end++) {
            while (end < kept.length && kept[end] == kept[end - 1] + 1) {
                end++;
            }
            RawMemory.copy(
                    from.head(kept[first]),
                    address + (long) from.headBytes * first,
                    (long) from.headBytes * (end - first));
        }
    }

    /** The head is a copy that still points into the old lists. Afterwards it points into the new ones. */
    private void copyLists(int listener, long head, Region to) throws AuditException {
        int firstAccount = listener * from.keys;
        if (starts[firstAccount] == starts[firstAccount + from.keys]) {
            extendStretch(head, to);
            return;
        }
        finishStretch(to);
        for (int keyIndex = 0; keyIndex < from.keys; keyIndex++) {
            long account = Head.account(head, keyIndex);
            if (starts[firstAccount + keyIndex] == starts[firstAccount + keyIndex + 1]) {
                RawMemory.copy(
                        from.list(account), to.lists + to.listBytes, Head.listBytes(account, precisions[keyIndex]));
                Head.moveList(account, to.listBytes);
            } else {
                merge(account, keyIndex, firstAccount + keyIndex, to);
            }
            if (!shareEqualList(head, keyIndex, to)) {
                to.listBytes += Head.listBytes(account, precisions[keyIndex]);
            }
        }
    }

    /**
     * Takes the lists of a listener without recent plays as they are. Lists lie in their listeners' order, so neighbours'
     * are copied together.
     */
    private void extendStretch(long head, Region to) {
        for (int keyIndex = 0; keyIndex < from.keys; keyIndex++) {
            long account = Head.account(head, keyIndex);
            long offset = Head.listOffset(account);
            if (Head.listSize(account) == 0) {
                Head.moveList(account, 0);
                continue;
            }
            if (offset > stretchEnd) {
                finishStretch(to);
                stretchStart = offset;
            }
            // A list that two accounts share is in the stretch already.
            stretchEnd = Math.max(stretchEnd, offset + Head.listBytes(account, precisions[keyIndex]));
            Head.moveList(account, to.listBytes + offset - stretchStart);
        }
    }

    private void finishStretch(Region to) {
        if (stretchEnd > stretchStart) {
            RawMemory.copy(from.lists + stretchStart, to.lists + to.listBytes, stretchEnd - stretchStart);
            to.listBytes += stretchEnd - stretchStart;
            stretchStart = stretchEnd;
        }
    }

    /** Points an account at an earlier one's list if that has the same bytes as its own, and says whether it did. */
    private boolean shareEqualList(long head, int keyIndex, Region to) {
        long account = Head.account(head, keyIndex);
        for (int earlier = 0; earlier < keyIndex; earlier++) {
            long other = Head.account(head, earlier);
            if (Head.listBytes(other, precisions[earlier]) == Head.listBytes(account, precisions[keyIndex])
                    && RawMemory.areEqual(
                            to.list(other), to.list(account), Head.listBytes(account, precisions[keyIndex]))) {
                Head.moveList(account, Head.listOffset(other));
                return true;
            }
        }
        return false;
    }

    private void merge(long account, int keyIndex, int number, Region to) throws AuditException {
        Precision precision = precisions[keyIndex];
        NewPlays news = newPlays[keyIndex];
        long old = from.list(account);
        long list = to.lists + to.listBytes;
        int oldSize = Head.listSize(account);
        boolean compact = Head.hasCompactList(account);
        news.load(plays, starts[number], starts[number + 1], compact ? precision.heavyBits() : Play.FINGERPRINT_BITS);
        int size = oldSize + news.count();
        if (compact) {
            size = writerFor(precision)
                    .merge(old, oldSize, Head.reference(account), news, list, Head.latestMinute(account));
        } else {
            ExactList.merge(old, oldSize, news, history, list);
        }
        long audited = news.charge(oldSize == 0 ? 0 : RawMemory.getLong(old));
        if (!CapAudit.isCoveredBy(audited, Head.capState(account))) {
            throw new AuditException("the ledger's log charges a listener less than its events cost");
        }
        RawMemory.putLong(list, audited);
        if (!compact && precision.isHeavy(account)) {
            compact = true;
            size = writerFor(precision).convert(list, size, Head.latestMinute(account));
        }
        Head.setList(account, to.listBytes, compact, size);
    }

    private CompactListWriter writerFor(Precision precision) {
        return writers.computeIfAbsent(precision.heavyBits(), CompactListWriter::new);
    }
}
