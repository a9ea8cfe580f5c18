package hushcount.server.backup.continuous;

import hushcount.formats.Minutes;
import hushcount.server.view.View;
import java.io.IOException;
import java.util.Optional;

/** The leader's care of the open day in the store, which gets a checkpoint of the newest release. For one thread. */
record OpenDay(DayUpload uploads, BackupReach reach) {
    void bringUpToDate(Round round) throws IOException {
        Optional<View.Published> newest = Optional.ofNullable(
                        round.view().progress().published())
                .flatMap(release -> round.view().newestOf(Minutes.day(release.minute())))
                .filter(release -> !release.day().closed());
        if (newest.isEmpty()) {
            return;
        }
        StoredDay stored = new StoredDay(round.bucket(), newest.get().day());
        Checkpoint due = stored.checkpointAt(newest.get().proof());
        // The pieces are many, so they are listed only for a plan that this leader has not written or checked.
        if (!round.bucket().has(due.planName()) || !(reach.hasSeenWhole(round, due) || stored.reaches(due.minute()))) {
            reach.noteIncomplete(round, due);
            uploads.storeOpen(round, newest.get().day(), newest.get().proof());
        }
        reach.noteWhole(round, due);
    }
}
