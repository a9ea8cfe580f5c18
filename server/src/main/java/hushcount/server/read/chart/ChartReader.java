package hushcount.server.read.chart;

import hushcount.server.counter.query.KeyFilter;
import hushcount.server.read.figure.Reading;
import hushcount.server.read.release.Stop;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads listed and confirmed rows at a stop within one day. An empty answer means that the counters must be asked. */
public interface ChartReader {
    ChartReader NONE = new ChartReader() {};

    /** The n rows that are largest or, with a period, rose most. */
    default Optional<Stream<Reading>> largest(Stop stop, KeyFilter filter, int n) {
        return Optional.empty();
    }

    /** In the order of the keys. */
    default Optional<Stream<Reading>> every(Stop stop, KeyFilter filter) {
        return Optional.empty();
    }
}
