package hushcount.server.backup.continuous;

import hushcount.server.admin.DayBackups;
import hushcount.server.bucket.Bucket;
import java.io.IOException;
import java.util.Locale;

/**
 * One content of the controller's file in the store. Each has its own name, so that neither a delayed write nor a cluster that was put
 * back can replace newer revocations. A restore merges all that are there.
 *
 * @param usualName the one that it has in a backup by hand
 * @param version of a view that is no newer than the content
 */
record ControllerFile(String usualName, long version, String writer) {
    String name() {
        return String.format(Locale.ROOT, "%s%019d%s", prefix(), version, suffix());
    }

    /** Then deletes this writer's earlier ones, of which it has forgotten nothing. */
    void putInto(Bucket bucket, byte[] sealed) throws IOException {
        bucket.put(name(), sealed);
        for (String earlier : bucket.list(prefix()).headMap(name()).keySet()) {
            if (earlier.endsWith(suffix())) {
                bucket.delete(earlier);
            }
        }
    }

    private String prefix() {
        return usualName.replace(DayBackups.CONTROLLER_SUFFIX, "_");
    }

    private String suffix() {
        return "_" + writer + DayBackups.CONTROLLER_SUFFIX;
    }
}
