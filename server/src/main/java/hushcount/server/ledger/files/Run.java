package hushcount.server.ledger.files;

import hushcount.server.ledger.files.PendingEffects.Piece;
import hushcount.server.ledger.slot.Effects;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A file of consecutive effects, with one section for each slot, so that a slot's part is one read. The index lists the
 * sections' ranges and lengths. If a slot was halved meanwhile, the section of the whole comes before those of its halves.
 */
final class Run {
    private final StoredFile file;
    private final List<Section> sections;
    /** A look-up asks every run for one slot's sections, and must not pay for all the other slots'. */
    private final Map<HashRange, List<Section>> sectionsBySlot = new ConcurrentHashMap<>();

    interface Taker {
        /** The effects are only valid during the call. */
        void take(Effects effects) throws IOException;
    }

    static final class Section {
        final HashRange range;
        final long offset;
        final long bytes;
        /** Only a copy that looks ids up makes it: with the run, or else when the section is first read. */
        volatile @Nullable RunFilter filter;

        Section(HashRange range, long offset, long bytes) {
            this.range = range;
            this.offset = offset;
            this.bytes = bytes;
        }
    }

    private Run(StoredFile file, List<Section> sections) {
        this.file = file;
        this.sections = sections;
    }

    StoredFile file() {
        return file;
    }

    static Run write(DayFolder folder, List<Piece> pieces) throws IOException {
        Map<HashRange, List<Effects>> bySlot = new LinkedHashMap<>();
        pieces.forEach(piece ->
                bySlot.computeIfAbsent(piece.range, _ -> new ArrayList<>()).add(piece.effects));
        List<Section> sections = new ArrayList<>();
        var index = new ByteWriter();
        boolean isSearched = pieces.stream().anyMatch(Piece::hasFilter);
        try (BlockWriter writer = folder.write(StoredFile.Kind.RUN)) {
            for (var slot : bySlot.entrySet()) {
                long offset = writer.position();
                for (Effects effects : slot.getValue()) {
                    writer.write(effects.bytes(), effects.offset(), effects.length());
                }
                sections.add(new Section(slot.getKey(), offset, writer.position() - offset));
                if (isSearched) {
                    var filter = new RunFilter(slot.getValue().stream()
                            .mapToLong(Effects::mostCount)
                            .sum());
                    slot.getValue().forEach(filter::add);
                    sections.getLast().filter = filter;
                }
                Ranges.write(slot.getKey(), index);
                index.writeVarint(writer.position() - offset);
            }
            return new Run(writer.finish(index.toByteArray()), sections);
        }
    }

    static Run open(DayFolder folder, StoredFile file) throws IOException {
        List<Section> sections = new ArrayList<>();
        try (BlockReader reader = folder.read(file)) {
            ByteReader index = reader.readIndex();
            for (long offset = 0; index.hasRemaining(); offset += sections.getLast().bytes) {
                sections.add(new Section(Ranges.read(index), offset, index.readVarlong()));
            }
        }
        return new Run(file, sections);
    }

    /** The sections that may hold effects of the range, the earliest first. */
    List<Section> sectionsOf(HashRange range) {
        return sectionsBySlot.computeIfAbsent(
                range,
                _ -> sections.stream()
                        .filter(section -> Ranges.overlap(section.range, range))
                        .toList());
    }

    /** About how much it holds of the range. It is zero only if there is nothing. */
    long bytesOf(HashRange range) {
        long bytes = 0;
        for (Section section : sectionsOf(range)) {
            bytes += Ranges.share(section.bytes, Ranges.common(range, section.range), section.range);
        }
        return bytes;
    }

    /** Reads only what the section's filter points to, or else all of the section, to make that filter. */
    void search(DayFolder folder, Section section, IdSearch search) throws IOException {
        RunFilter filter = section.filter;
        if (filter == null) {
            read(folder, section, true, search::scan);
            return;
        }
        BitSet stretches = search.stretchesIn(filter);
        for (int next = stretches.nextSetBit(0); next >= 0; ) {
            int from = filter.startOf(next);
            int to;
            do {
                to = filter.startOf(next + 1);
                next = stretches.nextSetBit(next + 1);
            } while (next >= 0 && filter.startOf(next) - to <= Window.LARGEST_GAP_BYTES);
            readBetween(folder, section.offset + from, section.offset + to, search::scan);
        }
    }

    private void readBetween(DayFolder folder, long from, long to, Taker taker) throws IOException {
        try (BlockReader reader = folder.read(file)) {
            var window = new Window(reader, from, to);
            // Asking for a byte more than is left reads on, behind the start of an effect that the window has cut.
            while (window.show(window.limit - window.at + 1)) {
                Effects whole = Effects.wholeBefore(window.limit, window.bytes, window.at);
                taker.take(whole);
                window.at = whole.end();
            }
        }
    }

    /** @param makesFilter whether to leave the section with a filter, for look-ups to come */
    void read(DayFolder folder, Section section, boolean makesFilter, Taker taker) throws IOException {
        if (!makesFilter || section.filter != null) {
            readBetween(folder, section.offset, section.offset + section.bytes, taker);
            return;
        }
        var filter = new RunFilter(section.bytes / Effects.LEAST_BYTES);
        readBetween(folder, section.offset, section.offset + section.bytes, effects -> {
            filter.add(effects);
            taker.take(effects);
        });
        section.filter = filter;
    }
}
