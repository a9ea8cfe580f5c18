package hushcount.server.ledger.legacy.table;

import hushcount.privacy.Parameters;
import hushcount.privacy.admission.Admission;
import hushcount.server.store.Scratch;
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
 * <p>A caller {@link #find}s some events of a block, reads their states, notes changes for events of different listeners,
 * and {@link #store}s those. What was found for a listener's other events is stale then, and all is after tidying.
 */
public final class ListenerDay implements AutoCloseable {
    /** The main key's, and then the rollups'. Under the first cap rule all rollups share one. */
    final List<Slots> tables;
    /** By key index. */
    private Lookup[] lookups;

    private ListenerDay(long salt, Scratch scratch, List<Layout> layouts, int keys) {
        tables = new ArrayList<>(
                layouts.stream().map(layout -> new Slots(layout, salt, scratch)).toList());
        lookups = IntStream.range(0, keys)
                .mapToObj(key -> new Lookup(tables.get(Math.min(key, tables.size() - 1)), key))
                .toArray(Lookup[]::new);
    }

    /** The salt is unknown to producers, so that they cannot crowd one line, and the same for all who share dumps. */
    public static ListenerDay empty(long salt, Scratch scratch, Parameters parameters, HashRange range) {
        int keys = parameters.keys().size();
        List<Layout> layouts = IntStream.range(0, Math.max(parameters.capRules(), Math.min(keys, 2)))
                .mapToObj(key -> Layout.of(parameters, key))
                .toList();
        ListenerDay day = new ListenerDay(salt, scratch, layouts, keys);
        day.tables.forEach(table -> table.append(range).begin());
        return day;
    }

    /** Takes what {@link #writeLayout} wrote. It must then {@link #load} a dump of each table. */
    public static ListenerDay readLayout(long salt, Scratch scratch, ByteReader in) {
        int keys = in.readVarint();
        List<Layout> layouts =
                Stream.generate(() -> Layout.readFrom(in)).limit(in.readCount()).toList();
        return new ListenerDay(salt, scratch, layouts, keys);
    }

    public void writeLayout(ByteWriter out) {
        out.writeVarint(lookups.length).writeVarint(tables.size());
        tables.forEach(table -> table.layout.writeTo(out));
    }

    public long bytes() {
        return tables.stream().mapToLong(Slots::bytes).sum();
    }

    /** What archived ids take in a dump, and as a rule on disk. */
    public long archivedBytes() {
        return tables.getFirst().archivedBytes();
    }

    /** The part of that which is in memory. */
    public long heldArchiveBytes() {
        return tables.getFirst().heldArchiveBytes();
    }

    /** Looks some of a block's events up. Their listeners must be in the range. */
    public void find(EventBlock block, int from, int to) {
        for (Lookup lookup : lookups) {
            lookup.find(block, from, to);
        }
    }

    /** Finds only what {@link #countedMinute} needs. */
    public void findIds(EventBlock block, int from, int to) {
        lookups[0].find(block, from, to);
    }

    /** The minute of the day in which the event's id was counted, or a negative number. */
    public int countedMinute(int event) {
        return ~lookups[0].found.answers[event];
    }

    /** Notes an event that is no duplicate, if {@link Admission#countFirstPlay} counts it, and says whether it did. */
    public boolean noteIfFirstPlay(EventBlock block, int event, Admission admission, int minuteOfDay) {
        Lookup main = lookups[0];
        long capState = main.found.answers[event] != 0
                ? 0
                : admission.countFirstPlay(
                        main.found.capStates[event], minuteOfDay, block.ids[event], block.hashes[event]);
        if (capState != 0) {
            main.additions.collect(event, capState, minuteOfDay);
        }
        return capState != 0;
    }

    /** Gives the admission the states of the listener and of the event's keys, if it is no duplicate. */
    public void readStates(int event, Admission admission) {
        read(event, admission, 0);
        for (int key = 1; key < lookups.length; key++) {
            read(event, admission, key);
        }
    }

    private void read(int event, Admission admission, int key) {
        Found found = lookups[key].found;
        admission.setPlays(key, Plays.count(found.answers[event]), Plays.latestMinute(found.answers[event]));
        if (key < admission.capStates.length) {
            admission.capStates[key] = found.capStates[event];
        }
    }

    /**
     * Notes an event that counted, and the admission's cap states.
     *
     * @param countedKeys a bit for each key index on which it counted
     */
    public void noteCounted(EventBlock block, int event, Admission admission, int countedKeys, int minuteOfDay) {
        lookups[0].additions.collect(event, admission.capStates[0], minuteOfDay);
        noteRollups(block, event, admission, countedKeys, minuteOfDay);
    }

    /** Notes a capped event that was tallied, and the admission's cap states. It is no duplicate if it comes again. */
    public void noteTallied(EventBlock block, int event, Admission admission, int minuteOfDay) {
        int minute = tables.getFirst().layout.bounded() ? minuteOfDay : 0;
        lookups[0].additions.collect(event, admission.capStates[0], EventLists.UNCOUNTED | minute);
        noteRollups(block, event, admission, 0, minuteOfDay);
    }

    private void noteRollups(EventBlock block, int event, Admission admission, int countedKeys, int minuteOfDay) {
        for (int key = 1; key < lookups.length; key++) {
            long capState = key < admission.capStates.length ? admission.capStates[key] : 0;
            if ((countedKeys >>> key & 1) != 0) {
                lookups[key].additions.collect(event, capState, minuteOfDay);
            } else {
                lookups[key].additions.setCapState(block, event, capState);
            }
        }
    }

    public boolean wasTallied(EventBlock block, int event) {
        return lookups[0].hasId(event, ~block.ids[event]);
    }

    /** Makes the changes that were noted. */
    public void store(EventBlock block) {
        for (Lookup lookup : lookups) {
            lookup.additions.store(block);
        }
    }

    /** With large caps under the second cap rule, ids that were counted before this minute of the day no longer match. */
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
