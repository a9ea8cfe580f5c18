package hushcount.server.ledger.state;

import hushcount.formats.Minutes;
import hushcount.privacy.Activity;
import hushcount.privacy.Admission;
import hushcount.privacy.CapRule;
import hushcount.privacy.Parameters;
import hushcount.privacy.Tallies;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.table.EventBlock;
import hushcount.server.ledger.table.ListenerDay;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import hushcount.wire.SipHash;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives events their verdicts, and counts those that pass. It reads a block of events, has the tables fetch what all of
 * them need, and then decides each in order.
 */
final class Judge implements Admission.Sink {
    private final Genesis.HashKey countKey;
    private final Days days;
    private final Outflow outflow;
    private final List<CompiledDayRules> books = new ArrayList<>();

    private final EventBlock block = new EventBlock(Parameters.MAX_KEYS);
    private final BlockKeys keys;
    private final int[] indexes = new int[EventBlock.CAPACITY];
    private final long[] times = new long[EventBlock.CAPACITY];
    private final int[] minutes = new int[EventBlock.CAPACITY];
    /** The book of each event that only the caps are left to decide, unless it is a duplicate. */
    private final @Nullable CompiledDayRules[] eventBooks = new CompiledDayRules[EventBlock.CAPACITY];
    /** The verdict of each other event, unless it is a duplicate. */
    private final Verdict[] refusals = new Verdict[EventBlock.CAPACITY];
    /** The events that counted in the open minute. Their rows need no room, and are added together. */
    private final int[] rowless = new int[EventBlock.CAPACITY];
    /** For each of those, a bit for each key index on which it counted. */
    private final int[] rowlessKeys = new int[EventBlock.CAPACITY];

    private int rowlessCount;
    private int openMinute;
    private final ByteWriter tallyKey = new ByteWriter();
    private final List<byte[]> activityKeys = Activity.keys();
    private final long[] activityHashes;
    /** The event that {@link #tally} or {@link #reach} is told about. */
    private int charging;

    private boolean lackedRoom;

    Judge(Genesis.HashKey countKey, Days days, Outflow outflow) {
        this.countKey = countKey;
        this.days = days;
        this.outflow = outflow;
        this.keys = new BlockKeys(countKey);
        this.activityHashes = activityKeys.stream()
                .mapToLong(key -> SipHash.hash64(countKey.k0(), countKey.k1(), key, 0, key.length))
                .toArray();
    }

    /** Events that this shard cannot judge now are left at {@link Verdict#RETRY}. */
    Verdicts judge(Standing now, EventBatch batch) {
        Verdicts verdicts = new Verdicts(batch.count());
        turnBooksTo(now, batch);
        openMinute = now.openMinute();
        CompiledDayRules today = bookOf(Minutes.day(openMinute));
        if (today != null && now.hasBegun()) {
            for (EventBatch.Cursor events = batch.cursor(); readBlock(events, now.range()); ) {
                checkTimes(now, today);
                keys.make(block, events.array(), eventBooks);
                fetch();
                decideBlock(now, verdicts);
                addRows(today);
            }
        }
        return verdicts;
    }

    private void turnBooksTo(Standing now, EventBatch batch) {
        books.removeIf(book -> book.rules.day() < Minutes.day(now.openMinute()));
        for (DayRules rules : now.rules()) {
            if (bookOf(rules.day()) == null) {
                books.add(new CompiledDayRules(rules));
            }
        }
        books.forEach(book -> book.turnTo(batch));
    }

    private boolean readBlock(EventBatch.Cursor events, HashRange range) {
        block.clear();
        while (block.size() < EventBlock.CAPACITY && events.next()) {
            long listenerHash = events.listenerHash();
            if (range.contains(listenerHash)) {
                int event = block.add(listenerHash, events.listenerTag(), events.fingerprint());
                indexes[event] = events.index();
                times[event] = events.timeMillis();
                keys.noteValues(event, events);
            }
        }
        return block.size() > 0;
    }

    private void checkTimes(Standing now, CompiledDayRules today) {
        long latestMillis = now.timeMillis() + today.rules.earlinessMillis();
        for (int event = 0; event < block.size(); event++) {
            minutes[event] = now.minuteFor(times[event]);
            CompiledDayRules book = minutes[event] == openMinute ? today : bookOf(Minutes.day(minutes[event]));
            if (times[event] < now.horizonMillis()) {
                refuse(event, Verdict.LATE);
            } else if (times[event] > latestMillis) {
                refuse(event, Verdict.EARLY);
            } else if (book == null || !book.hasAllFields()) {
                refuse(event, Verdict.RETRY);
            } else if (eventBooks[event] != book) {
                // Storing a reference costs more than comparing one.
                eventBooks[event] = book;
            }
        }
    }

    private void refuse(int event, Verdict refusal) {
        eventBooks[event] = null;
        refusals[event] = refusal;
    }

    private void fetch() {
        for (int index = 0; index < days.size(); index++) {
            days.table(index).fetch(block);
        }
    }

    private void decideBlock(Standing now, Verdicts verdicts) {
        for (int event = 0; event < block.size(); event++) {
            decide(now, event, verdicts);
        }
    }

    private void decide(Standing now, int event, Verdicts verdicts) {
        int day = Minutes.day(minutes[event]);
        ListenerDay table = null;
        for (int index = 0; index < days.size(); index++) {
            int counted = days.table(index).turnTo(event);
            if (counted >= 0) {
                verdicts.set(indexes[event], Verdict.DUPLICATE, Minutes.firstOf(days.day(index)) + counted);
                return;
            }
            table = days.day(index) == day ? days.table(index) : table;
        }
        CompiledDayRules book = eventBooks[event];
        Verdict verdict =
                book == null ? refusals[event] : charge(event, book, table == null ? begin(now, book, event) : table);
        verdicts.set(indexes[event], verdict, minutes[event]);
    }

    private ListenerDay begin(Standing now, CompiledDayRules book, int event) {
        ListenerDay table = days.open(book.rules.day(), book.rules.calibration().parameters(), now.range());
        table.fetch(block);
        table.turnTo(event);
        return table;
    }

    private Verdict charge(int event, CompiledDayRules book, ListenerDay table) {
        int minuteOfDay = Minutes.ofDay(minutes[event]);
        Admission admission = book.admission;
        charging = event;
        table.readStates(admission);
        int ownMinute = Minutes.of(times[event]) - (minutes[event] - minuteOfDay);
        CapRule.Fit fit = admission.fit(minuteOfDay, ownMinute, block.id(event));
        boolean fits = fit == CapRule.Fit.FITS;
        if (!fits && (!admission.samplesRefusal(block.id(event)) || table.wasTallied())) {
            return verdictFor(fit);
        }
        if (!hasRoom(event)) {
            return Verdict.RETRY;
        }
        if (!fits) {
            admission.sampleRefusal(minuteOfDay, block.id(event), this);
            table.noteTallied(minuteOfDay);
            table.writeStates(admission, 0, minuteOfDay);
            return verdictFor(fit);
        }
        int countedKeys = admission.count(minuteOfDay, block.id(event), block.listenerHash(event), this);
        if (minutes[event] == openMinute) {
            rowlessKeys[rowlessCount] = countedKeys;
            rowless[rowlessCount++] = event;
        } else {
            for (int left = countedKeys; left != 0; left &= left - 1) {
                keys.count(event, Integer.numberOfTrailingZeros(left), minutes[event], outflow);
            }
        }
        table.writeStates(admission, countedKeys, minuteOfDay);
        return Verdict.COUNTED;
    }

    private void addRows(CompiledDayRules today) {
        for (int key = 0; key < today.keyCount(); key++) {
            for (int at = 0; at < rowlessCount; at++) {
                if ((rowlessKeys[at] >>> key & 1) != 0) {
                    keys.count(rowless[at], key, openMinute, outflow);
                }
            }
        }
        rowlessCount = 0;
    }

    /** Listeners share this room, so a lack of it may put an event off but never changes what the event adds. */
    private boolean hasRoom(int event) {
        if (!outflow.hasRoomFor(minutes[event])) {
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

    @Override
    public void tally(int keyIndex, int tier) {
        CompiledDayRules book = Objects.requireNonNull(eventBooks[charging]);
        tallyKey.clear();
        tallyKey.writeByte(Tallies.indexOfTier(tier, keyIndex, false));
        addTallyKey(tier, minutes[charging]);
        if (book.hasGroups(keyIndex)) {
            tallyKey.clear();
            tallyKey.writeByte(Tallies.indexOfTier(tier, keyIndex, true));
            keys.writeGroup(charging, book, tallyKey);
            addTallyKey(tier, minutes[charging]);
        }
    }

    private void addTallyKey(int tier, int minute) {
        Tallies.fieldsOfTier(tier).forEach(tallyKey::writeString);
        long hash = SipHash.hash64(countKey.k0(), countKey.k1(), tallyKey.array(), 0, tallyKey.size());
        outflow.add(minute, hash, tallyKey.array(), 0, tallyKey.size());
    }

    @Override
    public void reach(int level) {
        byte[] key = activityKeys.get(level);
        outflow.add(minutes[charging], activityHashes[level], key, 0, key.length);
    }

    private static Verdict verdictFor(CapRule.Fit fit) {
        return switch (fit) {
            case FITS -> Verdict.COUNTED;
            case PER_KEY -> Verdict.CAPPED_PER_KEY;
            case POINTS -> Verdict.CAPPED_POINTS;
            case PER_HOUR -> Verdict.CAPPED_PER_HOUR;
        };
    }

    private @Nullable CompiledDayRules bookOf(int day) {
        for (int index = 0; index < books.size(); index++) {
            if (books.get(index).rules.day() == day) {
                return books.get(index);
            }
        }
        return null;
    }
}
