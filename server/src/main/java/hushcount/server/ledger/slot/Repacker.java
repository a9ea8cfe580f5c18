package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;
import hushcount.privacy.CapAudit;
import hushcount.privacy.PlayHistory;
import hushcount.wire.HashRange;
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
    private final CompactListWriter writer = new CompactListWriter();

    /** The numbers of the listeners to keep. */
    private final int[] kept;
    /** The recent plays by account, each account's in their order of arrival. */
    private final long[] plays;
    /** By account, where its recent plays start. An account's number is {@code listener * keys + keyIndex}. */
    private final int[] starts;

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

    /** The new region's filter is empty. */
    Region repack(int filterLines) throws AuditException {
        // Some room for new listeners spares the first of them a move of the index.
        int listenerRoom = kept.length + kept.length / 8;
        long listenerBytes = (long) from.headBytes * listenerRoom + NumberIndex.bytesFor(listenerRoom);
        Region to = Region.empty(from.keys, filterLines, mostListBytes() + listenerBytes);
        try {
            // The heads will follow the lists, whose size is not known yet. They wait at the end of the space.
            long waitingHeads = to.lists + mostListBytes();
            to.expectUseUpTo(to.lists + from.listBytes * kept.length / Math.max(1, from.listeners) + listenerBytes);
            for (int listener = 0; listener < kept.length; listener++) {
                copyListener(kept[listener], to, waitingHeads + (long) to.headBytes * listener);
            }
            to.listeners = kept.length;
            to.listenerRoom = listenerRoom;
            to.locate();
            Memory.copy(waitingHeads, to.heads, (long) to.headBytes * kept.length);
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
                bytes += Head.listBytes(account) + (added == 0 ? 0 : LIST_OVERHEAD_BYTES + (long) Long.BYTES * added);
                if (added > 0 && Head.hasCompactList(account)) {
                    bytes += CompactListWriter.mostBridgeBytes(precisions[keyIndex].heavyBits());
                }
            }
        }
        return bytes;
    }

    private void copyListener(int listener, Region to, long head) throws AuditException {
        Memory.copy(from.head(listener), head, from.headBytes);
        for (int keyIndex = 0; keyIndex < from.keys; keyIndex++) {
            long account = Head.account(head, keyIndex);
            int number = listener * from.keys + keyIndex;
            if (starts[number] == starts[number + 1]) {
                Memory.copy(from.list(account), to.lists + to.listBytes, Head.listBytes(account));
                Head.setList(account, to.listBytes, Head.hasCompactList(account), Head.listLength(account));
            } else {
                merge(account, keyIndex, number, to);
            }
            if (Head.listLength(account) > 0
                    && !CapAudit.isCoveredBy(Memory.getLong(to.list(account)), Head.capState(account))) {
                throw new AuditException("the ledger's log charges a listener less than its events cost");
            }
            to.listBytes += Head.listBytes(account);
        }
    }

    /** The account is a copy that still points into the old lists. Afterwards it points into the new ones. */
    private void merge(long account, int keyIndex, int number, Region to) throws AuditException {
        Precision precision = precisions[keyIndex];
        NewPlays news = newPlays[keyIndex];
        long old = from.list(account);
        long list = to.lists + to.listBytes;
        int oldLength = Head.listLength(account);
        boolean compact = Head.hasCompactList(account);
        news.load(plays, starts[number], starts[number + 1], compact ? precision.heavyBits() : Play.FINGERPRINT_BITS);
        int length = oldLength + news.count();
        if (compact) {
            length = writer.merge(old, oldLength, news, list, Head.latestMinute(account));
        } else {
            ExactList.merge(old, oldLength, news, history, list);
        }
        Memory.putLong(list, news.charge(oldLength == 0 ? 0 : Memory.getLong(old)));
        if (!compact && precision.suitsCompactList(Head.capState(account), length)) {
            compact = true;
            length = writer.convert(list, length, precision.heavyBits(), Head.latestMinute(account));
        }
        Head.setList(account, to.listBytes, compact, length);
    }
}
