package hushcount.server.settings;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The object store into which the cluster backs itself up.
 *
 * @param localDays how many closed days also stay on the nodes' disks; null for all
 */
public record StoreSettings(StoreAddress address, @Nullable Integer localDays) {
    public StoreSettings {
        Objects.requireNonNull(address);
        if (localDays != null && localDays < 1) {
            throw new IllegalArgumentException(
                    "store.local_days must be at least 1, since counting goes on from yesterday's files");
        }
    }
}
