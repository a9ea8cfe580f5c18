package hushcount.server.ledger.files;

import hushcount.formats.Json;
import hushcount.privacy.Calibration;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.ChecksummedOutput;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.FileFormat;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The file in a snapshot that says what its other files are. It names no listener, so it may outlive their erasure. */
record ShardManifest(HashRange range, int firstKeptDay, SortedMap<Integer, Day> days) {
    private static final String NAME = "listeners";
    private static final FileFormat FORMAT = new FileFormat("HCLM", 1);

    /** A {@link DayLayout} whose runs have not been opened. */
    record Day(Calibration calibration, long firstRun, List<StoredFile> runs, List<SlotFiles> slots) {
        static Day of(DayLayout layout) {
            List<StoredFile> runs = layout.runs().stream().map(Run::file).toList();
            return new Day(layout.calibration(), layout.firstRun(), runs, layout.slots());
        }

        /** Links its files from the snapshot into the folder, and reads the indexes of the runs that are not known. */
        DayLayout restore(Path snapshot, DayFolder folder, OpenRuns known) throws IOException {
            for (StoredFile file : DayLayout.filesOf(runs.stream(), slots)) {
                folder.linkFrom(snapshot, file);
            }
            List<Run> opened = new ArrayList<>();
            for (StoredFile run : runs) {
                opened.add(known.open(folder, run));
            }
            return new DayLayout(calibration, firstRun, opened, slots);
        }
    }

    static ShardManifest readFrom(Path snapshot) throws IOException {
        var in = new ByteReader(bytesIn(snapshot));
        var manifest = new ShardManifest(Ranges.read(in), in.readInt(), new TreeMap<>());
        while (in.hasRemaining()) {
            manifest.days.put(in.readInt(), readDay(in));
        }
        return manifest;
    }

    static byte[] bytesIn(Path snapshot) throws IOException {
        try {
            return AtomicFile.read(snapshot.resolve(NAME), FORMAT);
        } catch (NoSuchFileException e) {
            throw new DamagedFileException(snapshot.resolve(NAME), "it is missing");
        }
    }

    /** Leaves the syncing to whoever seals the snapshot. */
    void writeInto(Path snapshot) throws IOException {
        var out = new ByteWriter();
        Ranges.write(range, out);
        out.writeInt(firstKeptDay);
        days.forEach((number, day) -> write(day, out.writeInt(number)));
        try (var output = new ChecksummedOutput(snapshot.resolve(NAME), FORMAT)) {
            output.write(out.array(), 0, out.size());
            output.commitUnsynced();
        }
    }

    private static void write(Day day, ByteWriter out) {
        out.writeBytes(Json.write(day.calibration()));
        out.writeVarint(day.firstRun());
        out.writeVarint(day.runs().size());
        day.runs().forEach(run -> run.writeTo(out));
        out.writeVarint(day.slots().size());
        day.slots().forEach(slot -> write(slot, out));
    }

    private static Day readDay(ByteReader in) {
        Map<StoredFile, IdFile> shared = new HashMap<>();
        return new Day(
                Json.read(in.readBytes(), Calibration.class),
                in.readVarlong(),
                Stream.generate(() -> StoredFile.readFrom(in, StoredFile.Kind.RUN))
                        .limit(in.readCount())
                        .toList(),
                Stream.generate(() -> readSlot(in, shared))
                        .limit(in.readCount())
                        .toList());
    }

    private static void write(SlotFiles slot, ByteWriter out) {
        Ranges.write(slot.range(), out);
        SlotFiles.Image image = slot.image();
        out.writeBoolean(image != null);
        if (image != null) {
            image.file().writeTo(out);
            Ranges.write(image.range(), out);
            image.pace().writeTo(out);
        }
        out.writeVarint(slot.idFiles().size());
        slot.idFiles().forEach(ids -> ids.writeTo(out));
        out.writeVarint(slot.firstRun()).writeVarint(slot.tailBytes()).writeVarint(slot.generation());
    }

    /** Slots that share an id file share its index in memory too. */
    private static SlotFiles readSlot(ByteReader in, Map<StoredFile, IdFile> shared) {
        return new SlotFiles(
                Ranges.read(in),
                in.readBoolean()
                        ? new SlotFiles.Image(
                                StoredFile.readFrom(in, StoredFile.Kind.IMAGE), Ranges.read(in), Pace.readFrom(in))
                        : null,
                Stream.generate(() -> IdFile.readFrom(in))
                        .limit(in.readCount())
                        .map(ids -> shared.computeIfAbsent(ids.file(), _ -> ids))
                        .toList(),
                in.readVarlong(),
                in.readVarlong(),
                in.readVarlong());
    }
}
