package hushcount.server.catalogue;

import hushcount.privacy.KeySpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Gives all of a node's ledgers the same {@link Credits} for a day, so that they share its cache. Any thread may call it. */
public final class FrozenCatalogues {
    /** Today's and tomorrow's, and yesterday's for a ledger that is behind. */
    private static final int MOST_KEPT = 3;

    private record Opened(CheckedFile content, int day, List<KeySpec> keys, Credits credits) {}

    private final LocalFiles files;
    private final PriceTables priceTables;
    private final List<Opened> opened = new ArrayList<>();

    public FrozenCatalogues(LocalFiles files) {
        this(files, files);
    }

    public FrozenCatalogues(LocalFiles files, PriceTables priceTables) {
        this.files = files;
        this.priceTables = priceTables;
    }

    /** The other files that a day's rules can name. */
    public PriceTables priceTables() {
        return priceTables;
    }

    /** Empty until this node has a sound copy of the file. */
    public Optional<Credits> credits(String file, int day, List<KeySpec> keys) {
        return files.content(file).flatMap(content -> creditsIn(content, day, keys));
    }

    private synchronized Optional<Credits> creditsIn(CheckedFile content, int day, List<KeySpec> keys) {
        for (Opened known : opened) {
            if (known.content.equals(content) && known.day == day && known.keys.equals(keys)) {
                return Optional.of(known.credits);
            }
        }
        try {
            opened.add(new Opened(content, day, keys, new Credits(Catalogue.read(content.id(), content), day, keys)));
        } catch (CheckedFile.UnreadableException beingReplaced) {
            return Optional.empty();
        }
        if (opened.size() > MOST_KEPT) {
            opened.removeFirst();
        }
        return Optional.of(opened.getLast().credits);
    }
}
