package hushcount.server.ledger.files;

import hushcount.server.ledger.slot.Repacker;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Merges one slot's runs into a new image, and moves their ids to its id files. It works from
 * files alone, also on a leader. So an image never reflects an effect that is not committed, and every copy audits every charge.
 */
final class Checkpoint {
    /**
     * The newest id file is merged with the fresh ids unless it has so many times more. A larger ratio leaves fewer files for
     * a look-up to read, and rewrites each id more often.
     */
    private static final double MERGE_RATIO = 2.5;

    /** Cutting a slot or resizing its filter reads all its ids. Each leaves room for so much growth, if the day is long enough. */
    private static final double MOST_GROWTH = 4;

    // About what effects shrink by in an image.
    private static final int SHRINKING_UNDER_SMALL_CAPS = 2;
    private static final int SHRINKING_UNDER_LARGE_CAPS = 6;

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
        try (Repacker slot = view.repackerOf(before, before.range(), List.of())) {
            List<SlotFiles> made = new ArrayList<>();
            var ofTail = new Pace(slot.lastMinute(), slot.meanMinute());
            Pace pace = before.pace().followedBy(ofTail, slot.effects() / (idsIn(slot, before.range()) + 1.0));
            double growth = Math.min(MOST_GROWTH, 1 + pace.stillToCome());
            for (HashRange part : partsOf(slot, growth)) {
                long freshIds = Ranges.share(slot.effects(), part, before.range());
                var fresh = new FreshIds(freshIds);
                var image = new SlotFiles.Image(writeImage(slot, part, fresh, growth), part, pace);
                made.add(new SlotFiles(
                        part,
                        image,
                        fileIds(part, fresh.window(), freshIds),
                        view.layout().nextRun(),
                        0,
                        before.generation() + 1));
            }
            return made;
        }
    }

    /** The files that it has finished, even if it failed afterwards. */
    List<StoredFile> written() {
        return written;
    }

    /** A slot whose filter must be refilled anyway is cut now if it would outgrow the limit before the next time. */
    private List<HashRange> partsOf(Repacker slot, double growth) {
        boolean refills = imageBytes() > limits.slotBytes() || !keepsFilter(slot, before.range(), growth);
        double bytes = refills ? imageBytes() * growth : 0;
        HashRange range = before.range();
        int parts = 1;
        // A listener cannot be divided, and neither can a range of one hash.
        while (bytes / parts > (double) limits.slotBytes()
                && 2 * parts <= slot.fewestListeners()
                && Long.compareUnsigned(2L * parts - 1, range.last() - range.first()) <= 0) {
            parts *= 2;
        }
        return range.split(parts);
    }

    private List<IdFile> fileIds(HashRange part, Window freshGroups, long freshIds) throws IOException {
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

    private StoredFile writeImage(Repacker slot, HashRange part, FreshIds fresh, double growth) throws IOException {
        if (!keepsFilter(slot, part, growth)) {
            refillFilter(slot, part, growth);
        }
        try (BlockWriter writer = view.folder().write(StoredFile.Kind.IMAGE)) {
            slot.write(part, writer::write, fresh);
            written.add(writer.finish(new byte[0]));
        }
        return written.getLast();
    }

    /**
     * Resizing the filter reads all the slot's ids, so it is kept while it has room. A new one has room to
     * grow, but not beyond what the day's pace so far predicts for midnight, which is when memory is shortest.
     */
    private void refillFilter(Repacker slot, HashRange part, double growth) throws IOException {
        long ids = idsIn(slot, part);
        slot.beginFilter(Math.max(ids + comingIds(part), (long) (ids * growth)));
        for (IdFile file : before.idFiles()) {
            file.visitAll(view.folder(), part, (listenerHash, _, id, _) -> slot.rememberId(listenerHash, id));
        }
    }

    /** A filter makes nearly all its mistakes in its last third, so one that cannot last the day is replaced before that. */
    private boolean keepsFilter(Repacker slot, HashRange part, double growth) {
        boolean holdsOthers = !part.equals(before.range())
                || (before.image() != null && !before.image().range().equals(part));
        long spare = (long) (idsIn(slot, part) * Math.min(1, growth - 1) / 2);
        return !holdsOthers && slot.hasRoomForIds(Math.max(comingIds(part), spare));
    }

    private long comingIds(HashRange part) {
        return view.layout().longestTail(part, Ranges.share(imageBytes(), part, before.range()), limits);
    }

    /** In its id files and its tail together. */
    private long idsIn(Repacker slot, HashRange part) {
        return before.idFiles().stream().mapToLong(file -> file.idsOf(part)).sum()
                + Ranges.share(slot.effects(), part, before.range());
    }

    /** An estimate for the new images together. */
    private long imageBytes() {
        return before.imageBytes()
                + before.tailBytes()
                        / (view.layout().calibration().hasLargeCaps()
                                ? SHRINKING_UNDER_LARGE_CAPS
                                : SHRINKING_UNDER_SMALL_CAPS);
    }
}
