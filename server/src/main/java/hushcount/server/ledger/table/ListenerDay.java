package hushcount.server.ledger.table;

import hushcount.privacy.Admission;
import hushcount.privacy.Parameters;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What one shard's listeners had counted in one day: for each, its event ids with their minutes, and for the main key and
 * each rollup its cap state and its plays by key. No listener can change what another is told. Not thread-safe.
 *
 * <p>After {@link #fetch} for a block, {@link #turnTo} names the event that the calls after it are about.
 */
public final class ListenerDay implements AutoCloseable {
    /** The main key's, and then the rollups'. Under the first cap rule all rollups share one. */
    final List<Slots> tables;
    /** By key index. */
    private Lookup[] lookups;

    private int event;

    private ListenerDay(long salt, List<Layout> layouts, int keys) {
        tables = new ArrayList<>(
                layouts.stream().map(layout -> new Slots(layout, salt)).toList());
        lookups = IntStream.range(0, keys)
                .mapToObj(key -> new Lookup(tables.get(Math.min(key, tables.size() - 1)), key))
                .toArray(Lookup[]::new);
    }

    /** The salt is unknown to producers, so that they cannot crowd one line, and the same for all who share dumps. */
    public static ListenerDay empty(long salt, Parameters parameters, HashRange range) {
        int keys = parameters.keys().size();
        List<Layout> layouts = IntStream.range(0, Math.max(parameters.capRules(), Math.min(keys, 2)))
                .mapToObj(key -> Layout.of(parameters, key))
                .toList();
        ListenerDay day = new ListenerDay(salt, layouts, keys);
        day.tables.forEach(table -> table.append(range).begin());
        return day;
    }

    /** Takes what {@link #writeLayout} wrote. It must then {@link #load} a dump of each table. */
    public static ListenerDay readLayout(long salt, ByteReader in) {
        int keys = in.readVarint();
        List<Layout> layouts =
                Stream.generate(() -> Layout.readFrom(in)).limit(in.readCount()).toList();
        return new ListenerDay(salt, layouts, keys);
    }

    public void writeLayout(ByteWriter out) {
        out.writeVarint(lookups.length).writeVarint(tables.size());
        tables.forEach(table -> table.layout.writeTo(out));
    }

    public long bytes() {
        return tables.stream().mapToLong(Slots::bytes).sum();
    }

    /** Finds the block's listeners, who must be in the range, and brings what their events will need into the cache. */
    public void fetch(EventBlock block) {
        for (Lookup lookup : lookups) {
            lookup.fetch(block);
        }
    }

    /** Returns the minute of the day in which the event's id was counted, or a negative number. */
    public int turnTo(int eventInBlock) {
        event = eventInBlock;
        return lookups[0].turnTo(event);
    }

    /** Gives the admission the states of the listener and of the event's keys, if it is no duplicate. */
    public void readStates(Admission admission) {
        read(admission, 0);
        for (int key = 1; key < lookups.length; key++) {
            lookups[key].turnTo(event);
            read(admission, key);
        }
    }

    private void read(Admission admission, int key) {
        int plays = lookups[key].plays();
        admission.setPlays(key, Plays.count(plays), Plays.latestMinute(plays));
        if (key < admission.capStates.length) {
            admission.capStates[key] = lookups[key].capState();
        }
    }

    /**
     * Stores the admission's cap states, and records the event if it counted.
     *
     * @param countedKeys a bit for each key index on which it counted
     */
    public void writeStates(Admission admission, int countedKeys, int minuteOfDay) {
        lookups[0].write(admission.capStates[0], (countedKeys & 1) != 0, minuteOfDay);
        for (int key = 1; key < lookups.length; key++) {
            long capState = key < admission.capStates.length ? admission.capStates[key] : 0;
            lookups[key].write(capState, (countedKeys >>> key & 1) != 0, minuteOfDay);
        }
    }

    public boolean wasTallied() {
        return lookups[0].wasTallied();
    }

    /** Records that a capped event was tallied. It is no duplicate if it comes again. */
    public void noteTallied(int minuteOfDay) {
        lookups[0].noteTallied(minuteOfDay);
    }

    /** With large caps, ids that were counted before this minute of the day no longer match. */
    public void expireIdsBefore(int minuteOfDay) {
        tables.forEach(table -> table.expireIdsBefore(minuteOfDay));
    }

    /** Frees all that only the caps need, once no event can count in this day. */
    public void keepOnlyIds() {
        while (tables.size() > 1) {
            tables.removeLast().close();
        }
        lookups = new Lookup[] {lookups[0]};
        tables.getFirst().forgetPlays();
    }

    /** Drops the listeners outside a range. */
    public void narrowTo(HashRange range) {
        tables.forEach(table -> table.narrowTo(range));
    }

    /** Takes a short step that frees memory or keeps later steps short, and says whether there was one. */
    public boolean tidy() {
        return tables.stream().anyMatch(Slots::tidy);
    }

    /** Starts to write out each table's listeners in a range, as they are now. */
    public List<Dump> dump(HashRange range) {
        return tables.stream().map(table -> table.dump(range)).toList();
    }

    /** Takes in a piece of one table's dump. Pieces must come in their order. */
    public void load(int table, ByteReader piece) {
        Dump.load(piece, tables.get(table));
    }

    /** Frees the memory, as soon as no dump needs it. */
    @Override
    public void close() {
        tables.forEach(Slots::close);
    }
}
