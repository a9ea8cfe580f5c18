package hushcount.server.ledger.state;

import hushcount.privacy.CapRule;
import hushcount.privacy.Parameters;
import hushcount.privacy.Tallies;
import hushcount.server.config.Genesis;
import hushcount.server.config.Minutes;
import hushcount.server.ledger.table.EventBlock;
import hushcount.server.ledger.table.ListenerDay;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import hushcount.wire.SipHash;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives events their verdicts, and counts those that pass. It reads a block of events, has the tables fetch what all of
 * them need, and then decides each in order.
 */
final class Judge {
    private static final int MOST_KEYS = Parameters.MAX_KEYS;

    private final Genesis.HashKey countKey;
    private final Days days;
    private final Outflow outflow;
    private final List<Book> books = new ArrayList<>();

    private final EventBlock block = new EventBlock(MOST_KEYS);
    private final int[] indexes = new int[EventBlock.CAPACITY];
    private final int[] minutes = new int[EventBlock.CAPACITY];
    /** Each event's verdict unless it is a duplicate; {@code COUNTED} if only the caps are left to decide. */
    private final Verdict[] provisional = new Verdict[EventBlock.CAPACITY];

    private final ByteWriter keyBytes = new ByteWriter();
    private final ByteWriter tallyKey = new ByteWriter();
    private final int[] keyCounts = new int[EventBlock.CAPACITY];
    private final int[] keyStarts = new int[EventBlock.CAPACITY * MOST_KEYS];
    private final int[] keyLengths = new int[EventBlock.CAPACITY * MOST_KEYS];
    private final long[] keyHashes = new long[EventBlock.CAPACITY * MOST_KEYS];
    private boolean lackedRoom;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT from dropping the loads that warm the cache.
    private long touched;

    Judge(Genesis.HashKey countKey, Days days, Outflow outflow) {
        this.countKey = countKey;
        this.days = days;
        this.outflow = outflow;
    }

    /** Events that this shard cannot judge now are left at {@link Verdict#RETRY}. */
    Verdicts judge(Standing now, EventBatch batch) {
        Verdicts verdicts = new Verdicts(batch.count());
        turnBooksTo(now, batch);
        Book today = bookOf(Minutes.day(now.openMinute()));
        if (today != null && now.hasBegun()) {
            long latestMillis = now.timeMillis() + today.rules.earlinessMillis();
            for (EventBatch.Cursor events = batch.cursor(); readBlock(events, now, latestMillis); ) {
                hashKeys();
                prefetch(today);
                decideBlock(verdicts);
            }
        }
        return verdicts;
    }

    private void turnBooksTo(Standing now, EventBatch batch) {
        books.removeIf(book -> book.rules.day() < Minutes.day(now.openMinute()));
        for (DayRules rules : now.rules()) {
            if (bookOf(rules.day()) == null) {
                books.add(new Book(rules));
            }
        }
        books.forEach(book -> book.turnTo(batch));
    }

    private boolean readBlock(EventBatch.Cursor events, Standing now, long latestMillis) {
        block.clear();
        keyBytes.clear();
        while (block.size() < EventBlock.CAPACITY && events.next()) {
            if (now.range().contains(events.listenerHash())) {
                int event = block.add(events.listenerHash(), events.listenerTag(), events.fingerprint());
                indexes[event] = events.index();
                keyCounts[event] = 0;
                minutes[event] = now.minuteFor(events.timeMillis());
                if (events.timeMillis() < now.horizonMillis()) {
                    provisional[event] = Verdict.LATE;
                } else if (events.timeMillis() > latestMillis) {
                    provisional[event] = Verdict.EARLY;
                } else {
                    provisional[event] = readKeys(event, events) ? Verdict.COUNTED : Verdict.RETRY;
                }
            }
        }
        return block.size() > 0;
    }

    private boolean readKeys(int event, EventBatch.Cursor source) {
        Book book = bookOf(Minutes.day(minutes[event]));
        if (book == null || !book.hasAllFields()) {
            return false;
        }
        for (int key = 0; key < book.keyStates.length; key++) {
            int at = key * EventBlock.CAPACITY + event;
            keyStarts[at] = keyBytes.size();
            book.writeKey(key, source, keyBytes);
            keyLengths[at] = keyBytes.size() - keyStarts[at];
        }
        keyCounts[event] = book.keyStates.length;
        return true;
    }

    /** Apart from the copying, so that hashes overlap and none waits for the bytes that were just stored. */
    private void hashKeys() {
        for (int key = 0, mostKeys = 1; key < mostKeys; key++) {
            for (int event = 0; event < block.size(); event++) {
                if (key < keyCounts[event]) {
                    int at = key * EventBlock.CAPACITY + event;
                    keyHashes[at] = SipHash.hash64(
                            countKey.k0(), countKey.k1(), keyBytes.array(), keyStarts[at], keyLengths[at]);
                    block.setKey(event, key, keyHashes[at]);
                    mostKeys = Math.max(mostKeys, keyCounts[event]);
                }
            }
        }
    }

    private void prefetch(Book today) {
        for (int index = 0; index < days.size(); index++) {
            days.table(index).prefetch(block, days.day(index) == today.rules.day() ? today.keyStates.length : 0);
        }
        long sum = 0;
        for (int key = 0; key < today.keyStates.length; key++) {
            sum += outflow.touch(keyHashes, key * EventBlock.CAPACITY, key * EventBlock.CAPACITY + block.size());
        }
        touched = sum;
    }

    private void decideBlock(Verdicts verdicts) {
        for (int event = 0; event < block.size(); event++) {
            decide(event, verdicts);
        }
    }

    private void decide(int event, Verdicts verdicts) {
        int day = Minutes.day(minutes[event]);
        ListenerDay table = null;
        for (int index = 0; index < days.size(); index++) {
            int counted = days.table(index).turnTo(block, event);
            if (counted >= 0) {
                verdicts.set(indexes[event], Verdict.DUPLICATE, Minutes.firstOf(days.day(index)) + counted);
                return;
            }
            table = days.day(index) == day ? days.table(index) : table;
        }
        Book book = provisional[event] == Verdict.COUNTED ? bookOf(day) : null;
        Verdict verdict =
                book == null ? provisional[event] : charge(event, book, table == null ? begin(day, event) : table);
        verdicts.set(indexes[event], verdict, minutes[event]);
    }

    private ListenerDay begin(int day, int event) {
        ListenerDay table = days.open(day);
        table.turnTo(block, event);
        return table;
    }

    private Verdict charge(int event, Book book, ListenerDay table) {
        int minuteOfDay = Minutes.ofDay(minutes[event]);
        int[] keyStates = book.keyStates;
        long capState = table.capState();
        table.keyStates(block, event, book.nextKeyState, keyStates);
        CapRule.Fit fit = book.caps.fit(capState, keyStates, minuteOfDay);
        if (fit != CapRule.Fit.FITS) {
            if (book.caps.tallies(capState, block.id(event)) && !table.wasTallied(block, event)) {
                if (!hasRoom(table, event)) {
                    return Verdict.RETRY;
                }
                table.noteTallied(block, event, book.nextKeyState, keyStates, book.caps.afterTally(capState));
                tally(event, book, Tallies.ALL_CAPPED, Tallies.GROUP_CAPPED);
            }
            return verdictFor(fit);
        }
        if (!hasRoom(table, event)) {
            return Verdict.RETRY;
        }
        long charged = book.caps.charge(capState, keyStates, minuteOfDay);
        for (int key = 0; key < keyStates.length; key++) {
            int at = key * EventBlock.CAPACITY + event;
            outflow.add(minutes[event], keyHashes[at], keyBytes.array(), keyStarts[at], keyLengths[at]);
        }
        if (book.caps.tallies(charged, block.id(event))) {
            charged = book.caps.afterTally(charged);
            tally(event, book, Tallies.ALL_COUNTED, Tallies.GROUP_COUNTED);
        }
        table.count(block, event, book.nextKeyState, keyStates, minuteOfDay, charged);
        return Verdict.COUNTED;
    }

    /** Listeners share this room, so a lack of it may put an event off but never changes what the event adds. */
    private boolean hasRoom(ListenerDay table, int event) {
        if (table.isFull() || !outflow.hasRoomFor(minutes[event])) {
            lackedRoom = true;
            return false;
        }
        return true;
    }

    /** Whether an event was put off for lack of room since the last call. */
    boolean takeLackedRoom() {
        boolean lacked = lackedRoom;
        lackedRoom = false;
        return lacked;
    }

    private void tally(int event, Book book, int ofAll, int ofGroup) {
        tallyKey.clear();
        tallyKey.writeByte(ofAll);
        addTallyKey(minutes[event]);
        if (book.hasGroups()) {
            tallyKey.clear();
            tallyKey.writeByte(ofGroup);
            book.writeGroup(keyBytes.array(), keyStarts[event], tallyKey);
            addTallyKey(minutes[event]);
        }
    }

    private void addTallyKey(int minute) {
        long hash = SipHash.hash64(countKey.k0(), countKey.k1(), tallyKey.array(), 0, tallyKey.size());
        outflow.add(minute, hash, tallyKey.array(), 0, tallyKey.size());
    }

    private static Verdict verdictFor(CapRule.Fit fit) {
        return switch (fit) {
            case FITS -> Verdict.COUNTED;
            case PER_KEY -> Verdict.CAPPED_PER_KEY;
            case POINTS -> Verdict.CAPPED_POINTS;
            case PER_HOUR -> Verdict.CAPPED_PER_HOUR;
        };
    }

    private @Nullable Book bookOf(int day) {
        for (int index = 0; index < books.size(); index++) {
            if (books.get(index).rules.day() == day) {
                return books.get(index);
            }
        }
        return null;
    }
}
