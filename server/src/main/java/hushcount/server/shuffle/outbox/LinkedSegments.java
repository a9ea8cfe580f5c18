package hushcount.server.shuffle.outbox;

import hushcount.server.store.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An outbox's files in a snapshot that is being written. The newest of them may still be on their way to the disk. */
public final class LinkedSegments {
    private final Path snapshot;
    private final List<ChunkSegment> segments;
    private final @Nullable ChunkSegment toCheck;

    LinkedSegments(Path snapshot, List<ChunkSegment> segments, @Nullable ChunkSegment toCheck) {
        this.snapshot = snapshot;
        this.segments = segments;
        this.toCheck = toCheck;
    }

    /** Waits until all are synced, and gives the snapshot the checksums that they were written with. Throws if it finds rot. */
    public void vouch() throws IOException {
        Map<String, Integer> checksums = new TreeMap<>();
        for (ChunkSegment segment : segments) {
            checksums.put(segment.name(), segment.awaitSaved());
        }
        Manifest.vouchForAll(snapshot, checksums);
        if (toCheck != null) {
            new Manifest.Entry(snapshot.resolve(toCheck.name()), toCheck.bytes(), toCheck.awaitSaved()).verify();
        }
    }
}
