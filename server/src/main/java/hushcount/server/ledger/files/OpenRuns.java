package hushcount.server.ledger.files;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The indexes and filters of a shard's runs, for a child that links to the same files. Filters are otherwise made as slots are opened, and
 * a child that opens none would read a slot's whole tail for its first resend.
 */
public final class OpenRuns {
    public static final OpenRuns NONE = new OpenRuns(List.of());

    private final Map<StoredFile, Run> byFile = new HashMap<>();

    OpenRuns(List<Run> runs) {
        runs.forEach(run -> byFile.put(run.file(), run));
    }

    Run open(DayFolder folder, StoredFile file) throws IOException {
        Run known = byFile.get(file);
        return known != null ? known : Run.open(folder, file);
    }
}
