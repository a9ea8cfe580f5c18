package hushcount.server.counter.copy;

import hushcount.formats.Minutes;
import hushcount.server.counter.file.Commit;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.MinuteStamp;
import hushcount.server.view.Publication;
import java.util.Optional;

/** How a copy's digest at a minute compares with the published one. */
enum Match {
    SAME,
    DIFFERENT,
    /** The copy has not reached the minute, or nothing of its day is published. */
    UNKNOWN;

    static Match of(Optional<MinuteStamp> stamp, long digest) {
        return stamp.map(own -> own.digest() == digest ? SAME : DIFFERENT).orElse(UNKNOWN);
    }

    static Match of(Commit file, int minute, long digest) {
        int index = minute - Minutes.firstOf(file.identity().day()) - file.first();
        boolean held = index >= 0 && index < file.stamps().size();
        return of(held ? Optional.of(file.stamps().get(index)) : Optional.empty(), digest);
    }

    static void require(Commit file, Publication closing) {
        if (of(file, closing) != SAME) {
            throw new DamageException("it is not what was published of "
                    + Minutes.formatDay(file.identity().day()));
        }
    }

    static Match of(Commit file, Publication proof) {
        int shard = file.identity().shard();
        return shard < proof.counterShards()
                ? of(file, proof.minute(), proof.digests().get(shard))
                : DIFFERENT;
    }
}
