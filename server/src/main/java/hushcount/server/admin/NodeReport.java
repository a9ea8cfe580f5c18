package hushcount.server.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import hushcount.server.view.ClockOffset;
import hushcount.server.view.NodeMemory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A node's account of its copies, for the controller.
 *
 * @param incompatibleCallers the nodes and producers that it has lately refused for their release
 * @param diskFailed it has completed no write for a minute
 * @param failedAudit the last that it knows of, even if that day was abandoned long ago
 * @param sharedFiles the ids of those that its view names, and of which it has a sound copy
 * @param room how much further copies may take. The memory includes what open slots hold, since they give way, and is also all
 *     that they may have. The disk's is negative once its reserve is in use.
 * @param backlogs those of its ledgers and counters that are over their limits, in words for the operator
 * @param prices null while no day has any
 * @param unanswered null while all answer
 */
public record NodeReport(
        String node,
        NodeRelease release,
        List<String> incompatibleCallers,
        boolean diskNearlyFull,
        boolean diskFailed,
        ClockOffset clock,
        Machine machine,
        NodeMemory memory,
        Space room,
        List<String> backlogs,
        List<String> sharedFiles,
        ControllerCopy controller,
        List<LedgerCopy> ledgers,
        List<CounterCopy> counters,
        @Nullable FailedAudit failedAudit,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PriceCheck prices,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Unanswered unanswered) {

    /**
     * What the node has waited for in vain for some seconds.
     *
     * @param disk a write
     * @param peers members of its groups, which may be down
     */
    public record Unanswered(boolean disk, List<String> peers) {}

    public boolean cannotReach(String peer) {
        return unanswered != null && unanswered.peers().contains(peer);
    }

    /**
     * What the node has to work with, beside its memory.
     *
     * @param diskBytes of its whole disk or quota
     * @param workNanos unused, but 6.0.0 needs the field
     * @param load null until that is measured, and below level 7
     */
    public record Machine(
            int processors,
            long diskBytes,
            long workNanos,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Load load) {
        /** One core and 32 GiB of disk. */
        public static final Machine SMALL = new Machine(1, 32L << 30, null);

        public Machine(int processors, long diskBytes, @Nullable Load load) {
            this(processors, diskBytes, 0, load);
        }
    }

    /**
     * What the machine did in the last {@link #SPAN}.
     *
     * @param busyPercent of its processors' time
     * @param judgedEvents by ledger shard, for those of which it judged any
     */
    public record Load(int busyPercent, Map<Integer, Long> judgedEvents) {
        public static final Duration SPAN = Duration.ofSeconds(30);
    }

    /**
     * The copy of the controller.
     *
     * @param ready the node has one, which is past the restart gate and follows or leads
     * @param trouble why it cannot work, in words for the operator
     */
    public record ControllerCopy(boolean ready, @Nullable String trouble) {
        public static final ControllerCopy WORKING = new ControllerCopy(true, null);
    }

    /**
     * A copy of a ledger shard.
     *
     * @param ready past the restart gate, with its state loaded
     * @param members the group's committed members as this copy knows them; empty while they are changing
     * @param children the shards that were split from this one
     * @param size what every copy of the shard takes. That is no memory, except on a day that an older format began.
     * @param leadBytes the memory that its open slots take on the leader
     * @param laggards on the leader, the followers that stay behind it
     */
    public record LedgerCopy(
            int shard,
            boolean leader,
            boolean ready,
            List<String> members,
            int sealedMinute,
            List<Integer> children,
            Seals seals,
            Space size,
            long leadBytes,
            @Nullable LedgerTrouble trouble,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> laggards) {
        public LedgerCopy {
            laggards = Objects.requireNonNullElse(laggards, List.of());
        }

        public boolean has(LedgerTrouble.Reason reason) {
            return trouble != null && trouble.reason() == reason;
        }

        public boolean findsSlow(String follower) {
            return leader && laggards.contains(follower);
        }

        /** Whether it leads a group without that node, which therefore gets no entries. */
        public boolean leavesOut(String node) {
            return leader && !members.isEmpty() && !members.contains(node);
        }
    }

    /**
     * One minute of a ledger shard.
     *
     * @param sum of its rows, to which the counters' must add up
     * @param children the shards that were split from it before that minute
     */
    public record Seal(long sum, List<Integer> children) {}

    /** The sealed minutes from the view's {@code nextMinute} on, at most its {@code mostMinutesAtOnce}. */
    public record Seals(int firstMinute, List<Seal> minutes) {
        public static final Seals NONE = new Seals(0, List.of());

        public Optional<Seal> of(int minute) {
            int index = minute - firstMinute;
            return index >= 0 && index < minutes.size() ? Optional.of(minutes.get(index)) : Optional.empty();
        }
    }

    /**
     * A copy of a counter shard.
     *
     * @param origin the first minute of the {@link Origin} that this copy follows
     * @param firstMinute the minute of the first digest: the view's {@code nextMinute}
     * @param digests of the closed minutes from {@code firstMinute} on, at most the view's {@code mostMinutesAtOnce}. A copy whose
     *     digest differs from a published one reports none.
     * @param histories for the same minutes, a hash of the ledgers' chain heads. It is the same for every counter shard,
     *     so no release mixes two histories of one ledger.
     * @param sums for the same minutes, the sum of the rows that it counted, plus the controller's seed that it used
     * @param durableMinute a restart would resume after this minute
     * @param current it matches the view's publication
     * @param lackedDays the retained closed days that it does not hold, apart from those that were given up
     * @param foundDays those that were given up, and of which it has checked a sound archive
     * @param holdsGivenUpDay it has a day that was given up, checked or not, and knows of no damage to it; or it may have a cut-off end to pass on
     * @param holdsRemnants it has a damaged file of a retained day, whose sound parts are still read
     * @param holdsUnknownDay it has a closed day of which the view has no release, as after a lost controller
     * @param lacksDisk the disk has no room for a file that it needs from another copy
     * @param trouble why the copy cannot work, in words for the operator
     */
    public record CounterCopy(
            int shard,
            int origin,
            int firstMinute,
            List<Long> digests,
            List<Long> histories,
            List<Long> sums,
            int durableMinute,
            boolean current,
            DayRuns lackedDays,
            DayRuns foundDays,
            boolean holdsGivenUpDay,
            boolean holdsRemnants,
            boolean holdsUnknownDay,
            boolean lacksDisk,
            @Nullable String trouble) {
        public boolean complete() {
            return current && !lacksDays();
        }

        public boolean lacksDays() {
            return !lackedDays.equals(DayRuns.NONE);
        }
    }

    /** Its failed audit, if that is of the ledgers' history which began with this minute. */
    public Optional<FailedAudit> failedAuditIn(int origin) {
        return Optional.ofNullable(failedAudit).filter(failure -> failure.origin() == origin);
    }

    public NodeReport withoutCounters() {
        return new NodeReport(
                node,
                release,
                incompatibleCallers,
                diskNearlyFull,
                diskFailed,
                clock,
                machine,
                memory,
                room,
                backlogs,
                sharedFiles,
                controller,
                ledgers,
                List.of(),
                failedAudit,
                prices,
                unanswered);
    }
}
