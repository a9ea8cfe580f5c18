package hushcount.server.ledger.files;

import hushcount.server.ledger.files.PendingEffects.Piece;
import hushcount.server.ledger.slot.EffectPacker;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.slot.ImageParts;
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
 * A file of consecutive effects in {@linkplain EffectPacker packs}, with one section for each slot, so that a slot's part is one read. The index lists the
 * sections' ranges, and their lengths packed and unpacked. If a slot was halved meanwhile, the section of the whole comes before those of its halves.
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
        final long packedBytes;
        /** Of its effects when they are unpacked. */
        final long bytes;
        /** Only a copy that looks ids up makes it: with the run, or else when the section is first read. */
        volatile @Nullable RunFilter filter;

        Section(HashRange range, long offset, long packedBytes, long bytes) {
            this.range = range;
            this.offset = offset;
            this.packedBytes = packedBytes;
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
        var packer = new EffectPacker();
        try (BlockWriter writer = folder.write(StoredFile.Kind.RUN)) {
            for (var slot : bySlot.entrySet()) {
                Section section = writeSection(slot.getKey(), slot.getValue(), isSearched, packer, writer);
                sections.add(section);
                Ranges.write(section.range, index);
                index.writeVarint(section.packedBytes).writeVarint(section.bytes);
            }
            return new Run(writer.finish(index.toByteArray()), sections);
        }
    }

    private static Section writeSection(
            HashRange range, List<Effects> pieces, boolean makesFilter, EffectPacker packer, BlockWriter writer)
            throws IOException {
        long offset = writer.position();
        long bytes = pieces.stream().mapToLong(Effects::length).sum();
        RunFilter filter = makesFilter ? new RunFilter(bytes / Effects.LEAST_BYTES) : null;
        var pack = new ByteWriter();
        for (Effects piece : pieces) {
            for (int first = piece.offset(), end; first < piece.end(); first = end) {
                pack.clear();
                end = packer.pack(piece, first, pack);
                writer.write(pack.array(), 0, pack.size());
                if (filter != null) {
                    filter.addStretch(new Effects(piece.bytes(), first, end - first), pack.size());
                }
            }
        }
        var section = new Section(range, offset, writer.position() - offset, bytes);
        section.filter = filter;
        return section;
    }

    static Run open(DayFolder folder, StoredFile file) throws IOException {
        List<Section> sections = new ArrayList<>();
        try (BlockReader reader = folder.read(file)) {
            ByteReader index = reader.readIndex();
            for (long offset = 0; index.hasRemaining(); offset += sections.getLast().packedBytes) {
                sections.add(new Section(Ranges.read(index), offset, index.readVarlong(), index.readVarlong()));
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
            } while (next >= 0 && filter.startOf(next) - to <= ImageParts.LARGEST_GAP_BYTES);
            readBetween(folder, section.offset + from, section.offset + to, null, search::scan);
        }
    }

    /** @param filter if there is one, it gets each pack as a stretch */
    private void readBetween(DayFolder folder, long from, long to, @Nullable RunFilter filter, Taker taker)
            throws IOException {
        var packer = new EffectPacker();
        byte[] unpacked = new byte[EffectPacker.MOST_UNPACKED_BYTES];
        try (BlockReader reader = folder.read(file)) {
            var window = new Window(reader, from, to);
            while (window.show(EffectPacker.HEAD_BYTES)) {
                int length = EffectPacker.bytesOfPack(window.bytes, window.at);
                if (length == 0 || !window.show(length)) {
                    throw reader.damage("a pack of effects has an impossible length");
                }
                var effects = new Effects(unpacked, 0, packer.unpack(window.bytes, window.at, unpacked, 0));
                window.at += length;
                if (filter != null) {
                    filter.addStretch(effects, length);
                }
                taker.take(effects);
            }
        }
    }

    /** @param makesFilter whether to leave the section with a filter, for look-ups to come */
    void read(DayFolder folder, Section section, boolean makesFilter, Taker taker) throws IOException {
        RunFilter made =
                makesFilter && section.filter == null ? new RunFilter(section.bytes / Effects.LEAST_BYTES) : null;
        readBetween(folder, section.offset, section.offset + section.packedBytes, made, taker);
        if (made != null) {
            section.filter = made;
        }
    }
}
