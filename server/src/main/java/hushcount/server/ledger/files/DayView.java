package hushcount.server.ledger.files;

import hushcount.server.ledger.files.PendingEffects.Piece;
import hushcount.server.ledger.slot.EffectLayout;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.slot.Excerpt;
import hushcount.server.ledger.slot.ImageIndex;
import hushcount.server.ledger.slot.ImageSource;
import hushcount.server.ledger.slot.Repacker;
import hushcount.server.ledger.slot.Replayer;
import hushcount.server.ledger.slot.Slot;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * One day at one moment: its files, and the effects that were pending.
 *
 * @param piecesBefore how many pieces had gone into runs before these
 */
record DayView(DayFolder folder, DayLayout layout, List<Piece> pending, long pendingBytes, long piecesBefore) {
    List<SlotInfo> slots() {
        List<SlotInfo> slots = new ArrayList<>();
        for (SlotFiles slot : layout.slots()) {
            long tailBytes = slot.tailBytes() + pendingBytesOf(slot);
            // While listeners have few events each, many of the tail's bring a new one, as those of the image did.
            long replayedBytes = Math.max(
                    EffectLayout.of(layout.calibration()).bytesWhenReplayed(tailBytes),
                    tailBytes / layout.usualEffectBytes() * slot.imageBytesOfId());
            slots.add(new SlotInfo(slot.range(), slot.generation(), slot.imageBytes() + replayedBytes));
        }
        return slots;
    }

    Slot open(HashRange range, Limits limits) throws IOException {
        SlotFiles files = filesOf(range);
        SlotFiles.Image image = files.image();
        long expectedIds = (files.tailBytes() + pendingBytesOf(files)) / layout.usualEffectBytes()
                + layout.longestTail(range, 0, limits);
        Slot slot = image == null
                ? Slot.empty(layout.calibration(), range, expectedIds)
                : Slot.read(
                        layout.calibration(),
                        range,
                        image.file().bodyBytes(),
                        sourceOf(image),
                        layout.hasMemoryToSpare(limits));
        return withTail(slot, files, UnaryOperator.identity());
    }

    /** See {@link Excerpt}. It reads the whole tail, but only those listeners' blocks of the image. */
    Slot excerpt(HashRange range, IdQueries events) throws IOException {
        SlotFiles files = filesOf(range);
        var excerpt = new Excerpt(events.listenerHashes, events.ids, events.size());
        SlotFiles.Image image = files.image();
        if (image == null) {
            return withTail(Slot.empty(layout.calibration(), range, events.size()), files, excerpt::pick);
        }
        try (BlockReader reader = folder.read(image.file())) {
            ImageIndex index = folder.indexOf(image.file(), layout.calibration(), reader);
            long tailBytes = files.tailBytes() + pendingBytesOf(files);
            long listeners = Ranges.share(index.listeners(), files.range(), image.range());
            long pickedBytes = tailBytes * excerpt.listeners() / Math.max(excerpt.listeners(), listeners + 1);
            Slot slot = excerpt.read(
                    layout.calibration(), range, index, reader::read, pickedBytes / layout.usualEffectBytes());
            return withTail(slot, files, excerpt::pick);
        }
    }

    /** Closes the slot if it fails. */
    private Slot withTail(Slot slot, SlotFiles files, UnaryOperator<Effects> pick) throws IOException {
        try (var replayer = new Replayer(slot, files.tailBytes() + pendingBytesOf(files))) {
            readTail(files, slot.range(), pending, true, effects -> replayer.add(pick.apply(effects)));
            replayer.finish();
            return slot;
        } catch (IOException | RuntimeException e) {
            slot.close();
            throw e;
        }
    }

    void audit(HashRange range) throws IOException {
        try (Repacker repacker = repackerOf(filesOf(range), range, pending)) {
            repacker.audit();
        }
    }

    /** One that has the slot's image and runs, and those pending effects. */
    Repacker repackerOf(SlotFiles files, HashRange range, List<Piece> pieces) throws IOException {
        long bytes = layout.runsFrom(files.firstRun()).stream()
                        .flatMap(run -> run.sectionsOf(range).stream())
                        .mapToLong(section -> section.bytes)
                        .sum()
                + overlapping(pieces, range).stream()
                        .mapToLong(piece -> piece.effects.length())
                        .sum();
        var repacker = new Repacker(layout.calibration(), range, bytes);
        try {
            SlotFiles.Image image = files.image();
            if (image != null) {
                repacker.readImage(image.file().bodyBytes(), sourceOf(image));
            }
            readTail(files, range, pieces, false, repacker::add);
            return repacker;
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            repacker.close();
            throw e;
        }
    }

    private SlotFiles filesOf(HashRange range) {
        return layout.slots().stream()
                .filter(slot -> Ranges.covers(slot.range(), range))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no slot holds all of " + range));
    }

    private ImageSource sourceOf(SlotFiles.Image image) {
        return memory -> {
            try (BlockReader reader = folder.read(image.file())) {
                var _ = reader.readIndex();
                reader.read(0, memory);
            }
        };
    }

    private void readTail(SlotFiles files, HashRange range, List<Piece> pieces, boolean makesFilters, Run.Taker taker)
            throws IOException {
        for (Run run : layout.runsFrom(files.firstRun())) {
            for (Run.Section section : run.sectionsOf(range)) {
                run.read(folder, section, makesFilters, taker);
            }
        }
        for (Piece piece : overlapping(pieces, range)) {
            taker.take(piece.effects);
        }
    }

    void findIds(IdQueries queries) throws IOException {
        long[] hashes = queries.listenerHashes;
        int[] order = IntStream.range(0, queries.size())
                .boxed()
                .sorted((one, other) -> Long.compareUnsigned(hashes[one], hashes[other]))
                .mapToInt(Integer::intValue)
                .toArray();
        int from = 0;
        for (SlotFiles slot : layout.slots()) {
            int to = from;
            while (to < order.length && slot.range().contains(hashes[order[to]])) {
                to++;
            }
            if (to > from) {
                search(slot, new IdSearch(queries, Arrays.copyOfRange(order, from, to)));
            }
            from = to;
        }
        if (from < order.length) {
            throw new IllegalArgumentException("a listener that is sought lies outside this shard");
        }
    }

    /** The newest first, since most resends are of recent events. */
    private void search(SlotFiles slot, IdSearch search) throws IOException {
        for (Piece piece : overlapping(pending, slot.range()).reversed()) {
            if (!search.isDone() && piece.mayHoldAnyOf(search)) {
                search.scan(piece.effects);
            }
        }
        for (Run run : layout.runsFrom(slot.firstRun()).reversed()) {
            for (Run.Section section : run.sectionsOf(slot.range())) {
                if (!search.isDone()) {
                    run.search(folder, section, search);
                }
            }
        }
        for (IdFile ids : slot.idFiles().reversed()) {
            if (!search.isDone()) {
                ids.search(folder, search);
            }
        }
    }

    private static List<Piece> overlapping(List<Piece> pieces, HashRange range) {
        return pieces.stream()
                .filter(piece -> Ranges.overlap(piece.range, range))
                .toList();
    }

    /** An estimate. */
    private long pendingBytesOf(SlotFiles slot) {
        return Ranges.share(pendingBytes, slot.range(), layout.range());
    }
}
