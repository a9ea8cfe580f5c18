package hushcount.server.catalogue;

import java.lang.foreign.MemorySegment;
import java.util.Optional;

/** This node's copies of the {@link SharedFiles}. */
public interface LocalFiles {
    /** Empty until a sound copy is here. It never blocks, and the content stays readable for as long as it is referred to. */
    Optional<MemorySegment> content(String id);
}
