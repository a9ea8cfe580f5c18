package hushcount.server.ledger.files;

import hushcount.server.ledger.files.PendingEffects.Piece;
import hushcount.server.ledger.slot.EffectLayout;
import hushcount.server.ledger.slot.Slot;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
            long bytes = slot.imageBytes()
                    + EffectLayout.of(layout.calibration()).bytesWhenReplayed(slot.tailBytes() + pendingBytesOf(slot));
            slots.add(new SlotInfo(slot.range(), slot.generation(), bytes));
        }
        return slots;
    }

    /** @param forJudging false leaves out all that only searches need */
    Slot open(HashRange range, Limits limits, boolean forJudging) throws IOException {
        SlotFiles files = layout.slots().stream()
                .filter(slot -> Ranges.covers(slot.range(), range))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no slot holds all of " + range));
        long expectedIds = (files.tailBytes() + pendingBytesOf(files)) / layout.effectBytes()
                + layout.longestTail(range, 0, limits);
        Slot slot = readImage(files, range, expectedIds);
        try {
            if (!forJudging) {
                slot.ignoreIds();
            }
            for (Run run : layout.runsFrom(files.firstRun())) {
                for (Run.Section section : run.sectionsOf(range)) {
                    run.read(folder, section, layout.effectBytes(), forJudging, slot::replay);
                }
            }
            pendingOf(range).forEach(piece -> slot.replay(piece.effects));
            if (forJudging) {
                slot.makeSearchable();
            }
            return slot;
        } catch (IOException | RuntimeException e) {
            slot.close();
            throw e;
        }
    }

    /** @param expectedIds sizes the filter of a slot that has no image yet */
    Slot readImage(SlotFiles files, HashRange range, long expectedIds) throws IOException {
        SlotFiles.Image image = files.image();
        if (image == null) {
            return Slot.empty(layout.calibration(), range, expectedIds);
        }
        Slot whole;
        try (BlockReader reader = folder.read(image.file())) {
            var _ = reader.readIndex();
            whole = Slot.read(layout.calibration(), image.file().bodyBytes(), memory -> reader.read(0, memory));
        }
        if (image.range().equals(range)) {
            return whole;
        }
        try (whole) {
            return whole.repack(range, whole.idCapacity());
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
        for (Piece piece : pendingOf(slot.range()).reversed()) {
            if (!search.isDone() && piece.mayHoldAnyOf(search)) {
                search.scan(piece.effects);
            }
        }
        for (Run run : layout.runsFrom(slot.firstRun()).reversed()) {
            for (Run.Section section : run.sectionsOf(slot.range())) {
                RunFilter filter = section.filter;
                if (!search.isDone() && (filter == null || search.mayFindAnyIn(filter))) {
                    run.read(folder, section, layout.effectBytes(), true, search::scan);
                }
            }
        }
        for (IdFile ids : slot.idFiles().reversed()) {
            if (!search.isDone()) {
                ids.search(folder, search);
            }
        }
    }

    private List<Piece> pendingOf(HashRange range) {
        return pending.stream()
                .filter(piece -> Ranges.overlap(piece.range, range))
                .toList();
    }

    /** An estimate. */
    private long pendingBytesOf(SlotFiles slot) {
        return Ranges.share(pendingBytes, slot.range(), layout.range());
    }
}
