package hushcount.server.read;

import hushcount.env.Environment;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.read.figure.ListedPages;
import hushcount.server.read.figure.ListedRows;
import hushcount.server.read.figure.Reading;
import hushcount.server.read.figure.SteadyLookUp;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Stop;
import java.util.Collections;
import java.util.Iterator;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The listed readings at a stop within one day, one page after another. The first is fetched at once. */
final class PagedReadings extends Spliterators.AbstractSpliterator<Reading> {
    private final Environment env;
    private final CounterReader counters;
    private final Room room;
    private final Stop stop;
    private final ListedPages pages;
    private Iterator<Reading> readings;
    private byte[] lastKey = {};

    PagedReadings(Environment env, CounterReader counters, Room room, Stop stop, KeyFilter filter) {
        super(Long.MAX_VALUE, Spliterator.ORDERED);
        this.env = env;
        this.counters = counters;
        this.room = room;
        this.stop = stop;
        pages = new ListedPages(counters, stop, filter);
        readings = nextPage();
    }

    Stream<Reading> stream() {
        return StreamSupport.stream(this, false);
    }

    /** Drops the rows that it holds, and goes on with a few at a time. */
    void shrink() {
        pages.shrink(lastKey);
        readings = Collections.emptyIterator();
    }

    @Override
    public boolean tryAdvance(Consumer<? super Reading> action) {
        if (!readings.hasNext() && pages.hasNext()) {
            room.takeTurn();
            readings = nextPage();
        }
        if (!readings.hasNext()) {
            return false;
        }
        Reading reading = readings.next();
        lastKey = reading.key();
        action.accept(reading);
        return true;
    }

    private Iterator<Reading> nextPage() {
        return ListedRows.fetchReadings(new SteadyLookUp(env, counters), stop, pages::next)
                .iterator();
    }
}
