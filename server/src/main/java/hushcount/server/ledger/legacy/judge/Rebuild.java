package hushcount.server.ledger.legacy.judge;

import hushcount.server.identity.Genesis;
import hushcount.server.ledger.state.Entry;
import hushcount.server.store.Scratch;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes a ledger from records. A snapshot's are the pieces of an {@link Image}. A child's seed that version 3 wrote goes on after them:
 *
 * <pre>
 * seed: an image of the parent's upper half, end, the parent's entries until the split, end, the handover
 * </pre>
 */
public final class Rebuild implements AutoCloseable {

    private enum Part {
        IMAGE,
        ENTRIES,
        HANDOVER
    }

    private final Genesis genesis;
    private final Scratch scratch;
    private final boolean formatOne;
    private Part part = Part.IMAGE;
    private @Nullable Ledger ledger;

    /** With {@code formatOne}, the image's pieces have the first stored format. */
    public Rebuild(Genesis genesis, Scratch scratch, boolean formatOne) {
        this.genesis = genesis;
        this.scratch = scratch;
        this.formatOne = formatOne;
    }

    public void add(byte[] record) {
        if (ledger == null) {
            ledger = formatOne
                    ? Ledger.restoreFormatOne(genesis, scratch, record)
                    : Ledger.restore(genesis, scratch, record);
        } else if (record.length == 0) {
            part = part == Part.IMAGE ? Part.ENTRIES : Part.HANDOVER;
        } else {
            switch (part) {
                case IMAGE -> {
                    if (formatOne) {
                        ledger.loadFormatOne(record);
                    } else {
                        ledger.load(record);
                    }
                }
                case ENTRIES -> ledger.apply(Entry.decode(record));
                case HANDOVER -> ledger = ledger.becomeChild(record);
            }
        }
    }

    /** The caller closes it. */
    public Ledger take() {
        Ledger built = Objects.requireNonNull(ledger);
        ledger = null;
        return built;
    }

    @Override
    public void close() {
        if (ledger != null) {
            take().close();
        }
    }
}
