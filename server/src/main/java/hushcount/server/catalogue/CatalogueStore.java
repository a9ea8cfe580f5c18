package hushcount.server.catalogue;

import hushcount.server.admin.Ticket;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where a node finds the cluster's catalogue, and replaces it. */
public interface CatalogueStore extends LocalFiles {
    /** Why a change is refused for now, in words by which a command knows that it may wait. */
    String BEING_PLANNED = "The catalogue stays as it is while tomorrow is being planned with it.";

    /** Writes a {@link Catalogue}'s file. */
    interface Draft {
        void writeTo(Path file) throws IOException;
    }

    /** A new name for a file, which the caller deletes. */
    Path scratch();

    /** Throws {@link hushcount.server.admin.Refusal} if a draft that has grown to this size must not go on. */
    void requireRoom(long bytes);

    /** Blocks until most of the controller's nodes have a file with these bytes, which a restored plan is about to name. */
    void share(byte[] content) throws IOException;

    /**
     * Blocks until the change would survive the loss of any node. Throws {@link hushcount.server.admin.Refusal}.
     *
     * @param restoredFrom when a backup's catalogue was first stored: it replaces only an older one. Null for a new one.
     * @param ticket is asked once the draft is written
     */
    void store(String operator, @Nullable Instant restoredFrom, Supplier<@Nullable Ticket> ticket, Draft draft)
            throws IOException;
}
