package hushcount.server.ledger.protocol;

import hushcount.server.ledger.files.Reading;
import hushcount.server.ledger.state.Fence;
import hushcount.server.ledger.state.Standing;
import org.jspecify.annotations.Nullable;

/**
 * A committed state, as the applying thread hands it to the judging thread. It stays readable while the log goes on, so that
 * look-ups and openings on other threads have something fixed to work from. Only the judging thread counts its users.
 */
public final class Commit {
    final Position position;
    final Standing standing;
    /** A copy for the leader to go on with. Only the opening of an epoch has one. */
    final @Nullable Fence fence;
    /** What the rows of later minutes take. */
    final long bytesAhead;

    final Reading reading;

    private int users = 1;

    Commit(Position position, Standing standing, @Nullable Fence fence, long bytesAhead, Reading reading) {
        this.position = position;
        this.standing = standing;
        this.fence = fence;
        this.bytesAhead = bytesAhead;
        this.reading = reading;
    }

    Commit retain() {
        users++;
        return this;
    }

    void release() {
        if (--users == 0) {
            reading.close();
        }
    }

    boolean isInUse() {
        return users > 0;
    }
}
