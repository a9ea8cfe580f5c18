package hushcount.server.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hushcount.server.identity.NodeAddress;
import java.util.List;
import java.util.Map;

/**
 * What keeps a cluster from going on by itself, as far as it decides which order can help.
 *
 * @param nodes the silent ones that it is about
 * @param survivors for {@link Kind#LEDGER_WITH_ONE_COPY}, the shards by the node that has their last copy
 * @param forgotten running nodes that a rollback has taken off the roster
 */
public record Trouble(
        Kind kind,
        List<String> nodes,
        Map<String, List<Integer>> survivors,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<NodeAddress> forgotten) {
    public enum Kind {
        NONE,
        /** It was created from copied folders or a join secret, and does not know whether it has a past. */
        UNCLAIMED,
        /** The same, but a witness shows that it has one. */
        EMPTIED,
        /** It was restored, and does not know whether the lost cluster ran today. */
        UNBEGUN,
        /** The same, but the backup shows that the lost cluster ran on the day on which this one was started. */
        BEGUN_BEFORE,
        /** The controller's folders may be old copies. */
        COPIED,
        /** It is halted, and nothing can save the day. */
        DAY_SPOILED,
        /** The same, and the settings, tokens and catalogue went back too. */
        ROLLED_BACK,
        AWAITS_STORE,
        /** Another run of the cluster has taken the store's folder over. */
        REPLACED,
        /** Ledger shards have a majority, which waits to hear from silent nodes. */
        AWAITS_SILENT_NODES,
        LEDGER_WITH_ONE_COPY,
        SHARD_WITH_NO_COPY,
        /** A release is withheld for a reason that nodes, disks or time can still mend. */
        DELAYED,
        /** Some published minutes are on no node. */
        LOST_RELEASES,
        /** A dead node's drain waits, since it may hold the last copy of a day. */
        DRAIN_WAITS;

        public boolean isHalt() {
            return switch (this) {
                case UNCLAIMED, EMPTIED, UNBEGUN, BEGUN_BEFORE, COPIED, DAY_SPOILED, ROLLED_BACK, REPLACED -> true;
                default -> false;
            };
        }
    }

    public Trouble(Kind kind, List<String> nodes, Map<String, List<Integer>> survivors) {
        this(kind, nodes, survivors, List.of());
    }

    /** The order that lets a forgotten node in again, as it follows {@code hushcount admin}. */
    public static String readmissionOf(NodeAddress node) {
        return "add-node " + node.authority() + (node.zone().isEmpty() ? "" : "@" + node.zone()) + " --id " + node.id();
    }

    public static Trouble of(Kind kind) {
        return new Trouble(kind, List.of(), Map.of());
    }
}
