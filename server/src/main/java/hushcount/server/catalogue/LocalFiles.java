package hushcount.server.catalogue;

import hushcount.privacy.Prices;
import java.util.Optional;

/** This node's copies of the {@link SharedFiles}. */
public interface LocalFiles extends PriceTables {
    /** Empty until a sound copy is here. It never blocks. */
    Optional<CheckedFile> content(String id);

    /** Whether the last search found no sound copy, on this disk or at another node. One that is being read or copied is not lost. */
    default boolean isLost(String id) {
        return false;
    }

    @Override
    default Optional<Prices> priceTable(String file) {
        return Optional.empty();
    }
}
