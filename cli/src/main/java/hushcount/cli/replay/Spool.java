package hushcount.cli.replay;

import hushcount.cli.local.NamelessFile;
import hushcount.cli.send.Row;
import hushcount.formats.Minutes;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Sorts events by minute through a temporary file, and keeps their order within a minute. */
final class Spool implements Closeable {
    static final int MEMORY_BYTES = 32 << 20;

    private final FileChannel file = NamelessFile.open();
    private final TreeMap<Integer, Minute> minutes = new TreeMap<>();
    private final Map<Integer, ByteWriter> unwritten = new HashMap<>();
    private final List<String> sources = new ArrayList<>();
    private final Row out;
    private final boolean keepsRecords;
    private final int memoryBytes;
    private long unwrittenBytes;
    private long events;

    private record Extent(long start, int length) {}

    /** The events of one minute. */
    static final class Minute {
        final int number;
        long events;
        private final List<Extent> extents = new ArrayList<>();

        private Minute(int number) {
            this.number = number;
        }
    }

    Spool(List<String> fields, boolean keepsRecords, int memoryBytes) throws IOException {
        this.out = new Row(fields);
        this.keepsRecords = keepsRecords;
        this.memoryBytes = memoryBytes;
    }

    /** Takes a valid row. */
    void add(Row row) throws IOException {
        if (sources.isEmpty() || !sources.getLast().equals(row.source())) {
            sources.add(row.source());
        }
        Minute minute = minutes.computeIfAbsent(Minutes.of(row.timeMillis()), Minute::new);
        ByteWriter bytes = unwritten.computeIfAbsent(minute.number, _ -> new ByteWriter());
        int before = bytes.size();
        bytes.writeVarint(sources.size() - 1).writeVarint(row.line()).writeLong(row.timeMillis());
        bytes.writeBytes(keepsRecords ? row.raw() : new byte[0]);
        for (int column = 0; column < row.columns(); column++) {
            bytes.writeBytes(row.array(column), row.offset(column), row.length(column));
        }
        events++;
        minute.events++;
        unwrittenBytes += bytes.size() - before;
        if (unwrittenBytes >= memoryBytes) {
            writeOut();
        }
    }

    /** Ends the input, and returns the days that have events. */
    List<Integer> finish() throws IOException {
        writeOut();
        return minutes.keySet().stream().map(Minutes::day).distinct().toList();
    }

    /** Those that have events, in order. */
    Collection<Minute> minutesOf(Days days) {
        return minutes.subMap(days.firstMinute(), days.lastMinute() + 1).values();
    }

    long events() {
        return events;
    }

    void sendTo(Intake.Keeper destination, Minute minute) throws IOException {
        for (Extent extent : minute.extents) {
            ByteReader in = new ByteReader(
                    Channels.newInputStream(file.position(extent.start())).readNBytes(extent.length()));
            while (in.hasRemaining()) {
                String source = sources.get(in.readVarint());
                long line = in.readVarlong();
                long timeMillis = in.readLong();
                byte[] raw = in.readBytes();
                out.begin(source, line, timeMillis, () -> raw);
                for (int column = 0; column < out.columns(); column++) {
                    int length = in.readVarint();
                    out.set(column, in.array(), in.skip(length), length);
                }
                destination.add(out);
            }
        }
    }

    private void writeOut() throws IOException {
        for (Map.Entry<Integer, ByteWriter> entry : unwritten.entrySet()) {
            ByteBuffer bytes = ByteBuffer.wrap(
                    entry.getValue().array(), 0, entry.getValue().size());
            Objects.requireNonNull(minutes.get(entry.getKey()))
                    .extents
                    .add(new Extent(file.position(), bytes.remaining()));
            while (bytes.hasRemaining()) {
                file.write(bytes);
            }
        }
        unwritten.clear();
        unwrittenBytes = 0;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
