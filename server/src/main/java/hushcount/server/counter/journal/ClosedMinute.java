package hushcount.server.counter.journal;

import hushcount.server.counter.file.Commit;
import hushcount.server.counter.file.Section;
import java.util.List;

/**
 * What a shard's trail lacks to stand in for the minute's checkpoint.
 *
 * @param listings the sections of listed keys and of candidates
 * @param savedKeys the {@linkplain hushcount.server.counter.file.DayContents#fingerprintOfKeys fingerprint} of the log that it continues
 */
public record ClosedMinute(Trail trail, List<Section> listings, Commit commit, long savedKeys) {}
