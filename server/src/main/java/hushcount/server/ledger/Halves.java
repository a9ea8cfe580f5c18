package hushcount.server.ledger;

import hushcount.server.config.Genesis;
import hushcount.server.ledger.state.Image;
import hushcount.server.ledger.state.Ledger;
import hushcount.server.ledger.state.Twin;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copying that a split needs, in steps between a shard's entries. The child's half is copied before the split. The
 * half that stays is copied after it, since the tables cannot delete. Neither changes what any entry leads to, so each
 * replica does this when it can. The machine's lock guards it.
 */
final class Halves {
    enum Phase {
        IDLE,
        /** The part of the work that takes a thread's full time, and new memory. */
        COPYING,
        /** Waiting would make a split no quicker. */
        READY
    }

    private static final Logger LOG = LoggerFactory.getLogger(Halves.class);

    private final Genesis genesis;
    private final Path seedDirectory;
    private final LedgerMachine.Surroundings surroundings;
    private final long mostHeapBytes;

    private @Nullable Seed leaving;
    private @Nullable Twin staying;
    private boolean seedFailed;
    private boolean holdsChildsListeners;

    Halves(Genesis genesis, Path seedDirectory, LedgerMachine.Surroundings surroundings, long mostHeapBytes) {
        this.genesis = genesis;
        this.seedDirectory = seedDirectory;
        this.surroundings = surroundings;
        this.mostHeapBytes = mostHeapBytes;
    }

    Phase phase() {
        if (staying != null || (leaving != null && !leaving.twin().hasImage())) {
            return Phase.COPYING;
        }
        return leaving != null || seedFailed ? Phase.READY : Phase.IDLE;
    }

    void beginLeaving(Ledger ledger) {
        if (leaving == null && !seedFailed && !holdsChildsListeners) {
            try {
                leaving = newSeed(ledger.upperHalf());
            } catch (IOException e) {
                giveUpSeed(e);
            }
        }
    }

    void beginStaying(Ledger ledger) {
        if (holdsChildsListeners && staying == null) {
            staying = new Twin(genesis, ledger.image());
        }
    }

    /** Must be told of each entry. Does some of the work, so that it cannot fall far behind, and all of it at a split. */
    void follow(byte[] entry, Ledger.Effects effects) throws IOException {
        if (effects.split() != null) {
            split(effects, effects.split());
            return;
        }
        if (leaving != null) {
            leaving.twin().follow(entry, effects);
        }
        while (leaving != null && leaving.twin().isOvertaken(mostHeapBytes)) {
            stepLeaving();
        }
        if (staying != null) {
            staying.follow(entry, effects);
            // Otherwise a shard whose entries never pause would stay behind for good, and block its node's other
            // splits.
            if (staying.hasImage()) {
                staying.step();
            }
            while (staying.isOvertaken(mostHeapBytes)) {
                staying.step();
            }
        }
    }

    /** Returns whether there was anything to do. */
    boolean stepLeaving() {
        try {
            return leaving != null && leaving.step();
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            giveUpSeed(e);
            return false;
        }
    }

    /** After the last step, returns the ledger that takes the present one's place. */
    Optional<Ledger> stepStaying() {
        Twin twin = staying;
        if (twin == null) {
            return Optional.empty();
        }
        // A twin that fails in the middle of a step must not be used again.
        staying = null;
        try {
            if (twin.step() != null) {
                staying = twin;
                return Optional.empty();
            }
            holdsChildsListeners = false;
            return Optional.of(twin.take());
        } finally {
            if (staying == null) {
                twin.close();
            }
        }
    }

    void dropLeaving() throws IOException {
        seedFailed = false;
        try (Seed _ = leaving) {
            leaving = null;
        }
    }

    void clear() throws IOException {
        holdsChildsListeners = false;
        try (Twin _ = staying) {
            staying = null;
            dropLeaving();
        }
    }

    /** Entries wait for this, or a snapshot of the parent could pass the split while the child's state is not safe. */
    private void split(Ledger.Effects effects, Ledger.Split split) throws IOException {
        while (stepLeaving()) {}
        Seed seed = leaving;
        if (seed == null || !seed.twin().canBecome(effects)) {
            clear();
            seed = newSeed(split.image());
            leaving = seed;
        }
        surroundings.childBorn(split.child(), seedDirectory, seed.finish(split));
        clear();
        holdsChildsListeners = true;
    }

    private Seed newSeed(Image image) throws IOException {
        return new Seed(new Twin(genesis, image), seedDirectory);
    }

    private void giveUpSeed(Throwable cause) {
        try {
            dropLeaving();
        } catch (IOException e) {
            cause.addSuppressed(e);
        }
        seedFailed = true;
        LOG.warn("Cannot prepare a split, so its shard will pause for it", cause);
    }
}
