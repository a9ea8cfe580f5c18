package hushcount.server.catalogue;

import hushcount.privacy.Calibration;
import hushcount.privacy.Prices;
import java.util.Optional;

/** Where a node finds the {@link Prices} that days' plans name. */
public interface PriceTables {
    /** It serves only days without prices. */
    PriceTables NONE = _ -> Optional.empty();

    /** Empty until a sound copy of the file is here. It may read a few MB from the disk, and never waits for another node. */
    Optional<Prices> priceTable(String file);

    default Optional<Prices> pricesOf(Calibration day) {
        String file = day.prices();
        return file == null ? Optional.of(Prices.NONE) : priceTable(file);
    }
}
