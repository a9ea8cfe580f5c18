package hushcount.server.ledger;

import hushcount.server.identity.Genesis;
import hushcount.server.ledger.state.Image;
import hushcount.server.ledger.state.Ledger;
import hushcount.server.ledger.state.Twin;
import hushcount.server.store.Scratch;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copying that a split needs, in steps between a shard's entries: the child's slots are copied before the split, and
 * the parent drops them at it. That changes nothing that an entry leads to, so each replica does it when it can. The
 * machine's lock guards it.
 */
final class SplitCopier {
    enum Phase {
        IDLE,
        /** The part of the work that takes a thread's full time, and new memory. */
        COPYING,
        /** Waiting would make a split no quicker. */
        READY
    }

    private static final Logger LOG = LoggerFactory.getLogger(SplitCopier.class);

    private final Genesis genesis;
    private final Scratch scratch;
    private final Path seedDirectory;
    private final LedgerMachine.Surroundings surroundings;
    private final long mostHeapBytes;

    private @Nullable Seed leaving;
    private boolean seedFailed;

    SplitCopier(
            Genesis genesis,
            Scratch scratch,
            Path seedDirectory,
            LedgerMachine.Surroundings surroundings,
            long mostHeapBytes) {
        this.genesis = genesis;
        this.scratch = scratch;
        this.seedDirectory = seedDirectory;
        this.surroundings = surroundings;
        this.mostHeapBytes = mostHeapBytes;
    }

    Phase phase() {
        if (leaving != null && !leaving.twin().hasImage()) {
            return Phase.COPYING;
        }
        return leaving != null || seedFailed ? Phase.READY : Phase.IDLE;
    }

    void beginLeaving(Ledger ledger) {
        if (leaving == null && !seedFailed) {
            try {
                leaving = newSeed(ledger.upperHalf());
            } catch (IOException e) {
                giveUpSeed(e);
            }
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

    void dropLeaving() throws IOException {
        seedFailed = false;
        try (Seed _ = leaving) {
            leaving = null;
        }
    }

    /** Entries wait for this, or a snapshot of the parent could pass the split while the child's state is not safe. */
    private void split(Ledger.Effects effects, Ledger.Split split) throws IOException {
        while (stepLeaving()) {}
        Seed seed = leaving;
        if (seed == null || !seed.twin().canBecome(effects)) {
            dropLeaving();
            seed = newSeed(split.image());
            leaving = seed;
        }
        surroundings.childBorn(split.child(), seedDirectory, seed.finish(split));
        dropLeaving();
    }

    private Seed newSeed(Image image) throws IOException {
        return new Seed(new Twin(genesis, scratch, image), seedDirectory);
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
