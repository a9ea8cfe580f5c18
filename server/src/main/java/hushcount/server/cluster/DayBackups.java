package hushcount.server.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.LocalDate;
import java.util.List;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/**
 * Takes closed days out of the cluster and puts them back. A day is one file {@code DAY.plan} and one file {@code
 * DAY.SHARD} for each counter shard, which only this cluster's nodes can read. The methods block, and throw {@link
 * Refusal}.
 */
public interface DayBackups {
    /** Its days are the closed ones that have a release, oldest first. */
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    record Catalogue(String cluster, int counterShards, List<LocalDate> days) {}

    Catalogue catalogue();

    void export(String file, OutputStream out) throws IOException;

    /**
     * A day's plan must come before its shards.
     *
     * @param operator the name of the caller's token, for the audit log
     */
    void restore(String file, InputStream in, String operator) throws IOException;
}
