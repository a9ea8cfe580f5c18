package hushcount.server.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hushcount.server.identity.NodeAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/**
 * The cluster as its operator sees it.
 *
 * @param lagSeconds since the end of the oldest unpublished minute; 0 if that minute is still open
 * @param lastReleaseLagSeconds from the end of the published minute until it could be read, if this leader published it
 * @param withheld why the next release is overdue; null if it is not
 * @param oldestReportSeconds how old the news of some node may be; null while that is unknown
 * @param problems faults that have not stopped releases
 * @param backedUpMinute the object store is known to hold every retained release up to it, with the settings and the catalogue
 * @param otherStoreWriter the generation of the writer that has the store's folder, if that is not this cluster
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record Status(
        String cluster,
        String controller,
        @Nullable Instant clock,
        @Nullable Instant publishedMinute,
        double lagSeconds,
        @Nullable Double lastReleaseLagSeconds,
        @Nullable Withheld withheld,
        List<NodeStatus> nodes,
        int movingShards,
        int leaderlessShards,
        @Nullable Double oldestReportSeconds,
        List<String> problems,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant backedUpMinute,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer otherStoreWriter) {
    /** How the problem of a store that fails begins. */
    public static final String STORE_IS_BEHIND = "the object store is not up to date: ";

    /** How the problem of a node ends whose disk is down to its reserve. */
    public static final String DISK_IS_FULL = " has a nearly full disk";

    /** The problem of a halted cluster that has a store. */
    public static final String NO_BACKUP_WHILE_HALTED = "nothing is backed up until the halt ends";

    /** How the problem begins that lasts from {@code abandon-day} until midnight. */
    public static final String DAY_IS_ABANDONED = "the day was abandoned";

    /** Whether all is in place, so that any one node may be stopped next. */
    public boolean settled() {
        return withheld == null
                && !needsStoreTakeover()
                && lagSeconds == 0
                && movingShards == 0
                && leaderlessShards == 0
                && nodes.stream().allMatch(node -> node.state().equals("up"));
    }

    /** Whether nothing is backed up until the operator acts. */
    public boolean needsStoreTakeover() {
        return otherStoreWriter != null;
    }

    /** Whether it would show anything that happened to a node so long ago. */
    public boolean isNewerThan(Duration age) {
        return oldestReportSeconds != null && oldestReportSeconds * 1000 < age.toMillis();
    }

    /** The problem of a caller, such as "node n3", whose release speaks another protocol. */
    public static String refusalOf(String caller) {
        return caller
                + " is refused: its release cannot work with the other nodes', and their logs say which to upgrade";
    }

    /** The problem of a running node that a rollback has taken off the roster. */
    public static String forgettingOf(NodeAddress node) {
        return "%s runs, but the controller has forgotten it, and it may hold the last copies of days: unless you have removed it, run `hushcount admin %s`"
                .formatted(node.id(), Trouble.readmissionOf(node));
    }

    public Status withProblem(String problem) {

        return new Status(
                cluster,
                controller,
                clock,
                publishedMinute,
                lagSeconds,
                lastReleaseLagSeconds,
                withheld,
                nodes,
                movingShards,
                leaderlessShards,
                oldestReportSeconds,
                Stream.concat(problems.stream(), Stream.of(problem)).toList(),
                backedUpMinute,
                otherStoreWriter);
    }

    public Status withStore(@Nullable Instant backedUp, @Nullable Integer otherWriter) {
        return new Status(
                cluster,
                controller,
                clock,
                publishedMinute,
                lagSeconds,
                lastReleaseLagSeconds,
                withheld,
                nodes,
                movingShards,
                leaderlessShards,
                oldestReportSeconds,
                problems,
                backedUp,
                otherWriter);
    }

    /**
     * Why a release is overdue.
     *
     * @param shards named like "ledger 4" and "counter 17"
     * @param halted whether events are refused too, until the remedy is applied; 2.0.0 does not say
     */
    public record Withheld(
            Instant minute,
            String reason,
            List<String> shards,
            String remedy,
            @JsonSetter(nulls = Nulls.AS_EMPTY) boolean halted) {}

    /** The state is up, starting (some copies are still catching up), full (its memory or disk), impaired (its disk stalls, or a link to it is broken), silent, draining, revoked (a restored backup has it as removed), gone (also with a failed disk) or unknown (it has had no time to report). Only a node that reports has a version. */
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    public record NodeStatus(
            String id,
            String host,
            int port,
            String zone,
            String state,
            @Nullable String version,
            int ledgerCopies,
            int ledgersLed,
            int counterCopies) {}
}
