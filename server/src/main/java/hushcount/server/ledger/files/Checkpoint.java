package hushcount.server.ledger.files;

import hushcount.privacy.Tree;
import hushcount.server.ledger.slot.Slot;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Replays one slot's runs into a new image, and moves their ids to its id files. It works on a slot of its own, opened from
 * files, also on a leader. So an image never reflects an effect that is not committed, and every copy audits every charge.
 */
final class Checkpoint {
    /**
     * The newest id file is merged with the fresh ids unless it has so many times more. A larger ratio leaves fewer files for
     * a look-up to read, and rewrites each id more often.
     */
    private static final double MERGE_RATIO = 2.5;

    /** More than a slot grows between two halvings, each of which makes a new filter anyway. */
    private static final int FILTER_GROWTH = 3;

    /** About what a light listener's effects shrink by in an image. A heavy one's shrink more. */
    private static final int TAIL_BYTES_AN_IMAGE_BYTE = 4;

    private final DayView view;
    private final SlotFiles before;
    private final Limits limits;
    private final List<StoredFile> written = new ArrayList<>();

    Checkpoint(DayView view, SlotFiles before, Limits limits) {
        this.view = view;
        this.before = before;
        this.limits = limits;
    }

    /** Returns the slot's successors: one, or several if it has outgrown the limit. */
    List<SlotFiles> run() throws IOException {
        try (Slot slot = view.readImage(before, before.range(), tailEffects())) {
            FreshIds fresh = replayRuns(slot);
            byte[] freshGroups = fresh.grouped();
            List<SlotFiles> made = new ArrayList<>();
            for (HashRange part : partsOf(slot)) {
                long freshIds = Ranges.share(fresh.size(), part, before.range());
                made.add(write(
                        slot,
                        part,
                        fileIds(part, freshGroups, freshIds),
                        Math.max(before.minute(), fresh.lastMinute())));
            }
            return made;
        }
    }

    /** The files that it has finished, even if it failed afterwards. */
    List<StoredFile> written() {
        return written;
    }

    private long tailEffects() {
        return before.tailBytes() / view.layout().effectBytes();
    }

    private FreshIds replayRuns(Slot slot) throws IOException {
        var fresh = new FreshIds(slot, Math.toIntExact(tailEffects()));
        for (Run run : view.layout().runsFrom(before.firstRun())) {
            for (Run.Section section : run.sectionsOf(before.range())) {
                run.read(view.folder(), section, view.layout().effectBytes(), fresh::replay);
            }
        }
        return fresh;
    }

    private List<HashRange> partsOf(Slot slot) {
        HashRange range = before.range();
        int parts = 1;
        // A listener cannot be divided, and neither can a range of one hash.
        while (imageBytes() > parts * limits.slotBytes()
                && 2 * parts <= slot.listeners()
                && Long.compareUnsigned(2L * parts - 1, range.last() - range.first()) <= 0) {
            parts *= 2;
        }
        return range.split(parts);
    }

    private List<IdFile> fileIds(HashRange part, byte[] freshGroups, long freshIds) throws IOException {
        List<IdFile> files = before.idFiles();
        int kept = files.size();
        for (long ids = freshIds; kept > 0 && files.get(kept - 1).idsOf(part) <= MERGE_RATIO * ids; kept--) {
            ids += files.get(kept - 1).idsOf(part);
        }
        IdFile merged = IdFile.merge(view.folder(), part, freshGroups, files.subList(kept, files.size()));
        written.add(merged.file());
        List<IdFile> after = new ArrayList<>(files.subList(0, kept));
        after.add(merged);
        return List.copyOf(after);
    }

    private SlotFiles write(Slot slot, HashRange part, List<IdFile> idFiles, int minute) throws IOException {
        long capacity = idCapacityFor(slot, part, idFiles, minute);
        try (Slot packed = slot.repack(part, capacity)) {
            if (capacity != slot.idCapacity()) {
                FilterRefill.fill(packed, view.folder(), idFiles);
            }
            try (BlockWriter writer = view.folder().write(StoredFile.Kind.IMAGE)) {
                writer.write(packed.image());
                written.add(writer.finish(new byte[0]));
            }
        }
        var image = new SlotFiles.Image(written.getLast(), part, minute);
        return new SlotFiles(part, image, idFiles, view.layout().nextRun(), 0, before.generation() + 1);
    }

    /**
     * Resizing the filter reads all the slot's ids, so it is kept until the next tail would overfill it. A new one has room to
     * grow, but not beyond what the day's pace so far predicts for midnight, which is when memory is shortest.
     */
    private long idCapacityFor(Slot slot, HashRange part, List<IdFile> idFiles, int minute) {
        long ids = idFiles.stream().mapToLong(file -> file.idsOf(part)).sum();
        long coming = view.layout().longestTail(part, Ranges.share(imageBytes(), part, before.range()), limits);
        long atMidnight = ids * Tree.MINUTES / (minute + 1);
        long needed = ids + coming;
        boolean holdsOthers = !part.equals(before.range())
                || (before.image() != null && !before.image().range().equals(part));
        if (!holdsOthers && slot.hasRoomForIds(coming)) {
            return slot.idCapacity();
        }
        return Math.max(needed, Math.min(atMidnight, FILTER_GROWTH * needed));
    }

    /** An estimate for the new images together. */
    private long imageBytes() {
        return before.imageBytes() + before.tailBytes() / TAIL_BYTES_AN_IMAGE_BYTE;
    }
}
