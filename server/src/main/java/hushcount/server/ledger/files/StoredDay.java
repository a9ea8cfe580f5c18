package hushcount.server.ledger.files;

import hushcount.privacy.Calibration;
import hushcount.server.ledger.slot.Effects;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The present state of one day, and which of its older files readers still hold. {@link ShardFiles}' lock guards it. */
final class StoredDay {
    private final DayFolder folder;
    private final PendingEffects pending;
    private DayLayout layout;
    /** Until the next change. */
    private @Nullable DayView view;

    private final List<DayView> pinned = new ArrayList<>();
    /** Files that the layout does not name, and that have not been deleted. */
    private final Set<StoredFile> unnamed = new LinkedHashSet<>();

    StoredDay(DayFolder folder, DayLayout layout) {
        this.folder = folder;
        this.layout = layout;
        this.pending = new PendingEffects(layout.ranges());
    }

    DayFolder folder() {
        return folder;
    }

    DayLayout layout() {
        return layout;
    }

    long pendingBytes() {
        return pending.bytes();
    }

    long diskBytes() {
        Set<StoredFile> files = layout.files();
        files.addAll(unnamed);
        return files.stream().mapToLong(StoredFile::diskBytes).sum();
    }

    /** The effects were judged under this calibration, whose caps may have risen since the last ones. */
    void append(Calibration calibration, Effects effects) {
        if (calibration.rises().size() > layout.calibration().rises().size()) {
            layout = layout.with(calibration);
        }
        view = null;
        pending.append(effects);
    }

    DayView view() {
        if (view == null) {
            view = new DayView(folder, layout, pending.pieces(), pending.bytes(), pending.piecesDropped());
        }
        return view;
    }

    /** Keeps the view's files until {@link #unpin}. */
    DayView pin() {
        pinned.add(view());
        return pinned.getLast();
    }

    /** Comes before the taking of a view whose pending effects are to be written as a run. */
    void closePieces() {
        view = null;
        pending.closePieces();
    }

    @SuppressWarnings("ReferenceEquality") // Comparing two views in full would be slow, and would gain nothing.
    void unpin(DayView released) {
        for (int index = 0; index < pinned.size(); index++) {
            if (pinned.get(index) == released) {
                pinned.remove(index);
                return;
            }
        }
    }

    /** If another run has taken some of the same effects meanwhile, this one serves only the snapshot that it was for. */
    void addRun(Run run, DayView written) {
        if (written.piecesBefore() == pending.piecesDropped()) {
            pending.drop(written.pending().size());
            changeTo(layout.withRun(run), List.of());
        }
        if (!layout.runs().contains(run)) {
            unnamed.add(run.file());
        }
    }

    /** @param added new files, which are deleted unless the next layout names them */
    void changeTo(DayLayout next, Collection<StoredFile> added) {
        unnamed.addAll(layout.files());
        unnamed.addAll(added);
        unnamed.removeAll(next.files());
        layout = next;
        pending.scatterBy(next.ranges());
        view = null;
    }

    /** The files that neither the layout nor a pinned view names. Nothing can come to name them again. */
    Set<StoredFile> garbage() {
        Set<StoredFile> garbage = new LinkedHashSet<>(unnamed);
        for (int index = 0; index < pinned.size() && !garbage.isEmpty(); index++) {
            garbage.removeAll(pinned.get(index).layout().files());
        }
        return garbage;
    }

    void noteDeleted(StoredFile file) {
        unnamed.remove(file);
    }
}
