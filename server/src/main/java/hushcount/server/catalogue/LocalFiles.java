package hushcount.server.catalogue;

import java.util.Optional;

/** This node's copies of the {@link SharedFiles}. */
public interface LocalFiles {
    /** Empty until a sound copy is here. It never blocks. */
    Optional<CheckedFile> content(String id);
}
