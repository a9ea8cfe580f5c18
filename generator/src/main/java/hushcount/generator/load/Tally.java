package hushcount.generator.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hushcount.generator.Event;
import hushcount.generator.EventText;
import hushcount.generator.Regions;
import hushcount.generator.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The acknowledged events of a sample of keys, by the minute they were counted in. Every producer of a run samples the
 * same keys, so their rows add up to what the cluster must have counted.
 */
public final class Tally {
    static final long NOT_SAMPLED = -1;

    private static final String HEADER = "minute,track,region,count";
    /** The largest keys are all taken, since noise hides the least of them. */
    private static final int TOP_RANKS = 256;

    private static final int TOP_REGIONS = 3;
    /** One in 8,192 of all other keys. */
    private static final int SAMPLING_BITS = 13;

    private static final int REGION_BITS = 8;
    private static final int MINUTE_BITS = 29;

    private final Traffic traffic;
    private final int hotTrack;
    private final Map<Long, long[]> counts = new HashMap<>();

    /** The events of one key that were counted in one minute. */
    public record Row(Instant minute, String track, String region, long count) {}

    Tally(Traffic traffic) {
        this.traffic = traffic;
        hotTrack = traffic.hotTrack();
    }

    /** The event's key as a number, or {@link #NOT_SAMPLED}. A resent copy is never tallied: its original is. */
    long keyOf(Event event) {
        long key = ((long) event.track() << REGION_BITS) | event.region();
        boolean sampled =
                (event.region() < TOP_REGIONS && traffic.model().rank(event.track(), event.region()) < TOP_RANKS)
                        || event.track() == hotTrack
                        || (key * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SAMPLING_BITS) == 0;
        return sampled && !event.resent() ? key : NOT_SAMPLED;
    }

    void add(long key, int minute) {
        counts.computeIfAbsent((key << MINUTE_BITS) | minute, _ -> new long[1])[0]++;
    }

    List<Row> rows() {
        EventText text = new EventText(traffic.model());
        return counts.entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .map(entry -> {
                    long key = entry.getKey() >>> MINUTE_BITS;
                    return new Row(
                            Instant.ofEpochSecond(60 * (entry.getKey() & ((1 << MINUTE_BITS) - 1))),
                            text.trackId((int) (key >>> REGION_BITS)),
                            Regions.code((int) key & ((1 << REGION_BITS) - 1)),
                            entry.getValue()[0]);
                })
                .toList();
    }

    /** Writes CSV. No generated field needs quoting. */
    public static void write(List<Row> rows, Path file) throws IOException {
        Stream<String> lines =
                rows.stream().map(row -> row.minute + "," + row.track + "," + row.region + "," + row.count);
        Files.write(file, Stream.concat(Stream.of(HEADER), lines).toList(), US_ASCII);
    }

    /** Reads what {@link #write} wrote. */
    public static List<Row> read(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file, US_ASCII);
        if (lines.isEmpty() || !lines.getFirst().equals(HEADER)) {
            throw new IOException(file + " is not a tally: it does not start with " + HEADER);
        }
        return lines.stream()
                .skip(1)
                .map(line -> line.split(",", -1))
                .map(cells -> new Row(Instant.parse(cells[0]), cells[1], cells[2], Long.parseLong(cells[3])))
                .toList();
    }
}
