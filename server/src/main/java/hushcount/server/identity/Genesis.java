package hushcount.server.identity;

import com.fasterxml.jackson.annotation.JsonInclude;
import hushcount.server.settings.Settings;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is fixed when a cluster is created. Every node holds the same one.
 *
 * @param listenerKey hashes users; producers are given it
 * @param eventKey fingerprints event ids; producers are given it
 * @param countKey hashes keys; it never leaves the servers
 * @param counterShards of the first day; later ones may have more
 * @param nodes the first members
 * @param settings the first settings
 * @param tokens the first tokens
 * @param testClockMillis where a test cluster's clock starts; null on the real clock
 * @param ceiling null if the cluster was created without one
 */
public record Genesis(
        String clusterId,
        HashKey listenerKey,
        HashKey eventKey,
        HashKey countKey,
        int counterShards,
        List<NodeAddress> nodes,
        Settings settings,
        List<Token> tokens,
        @Nullable Long testClockMillis,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Ceiling ceiling) {
    public static final int LARGEST_CONTROLLER = 5;

    /** Fewer shards cost less, but these must serve whichever nodes are added during the first day. */
    private static final int FEWEST_COUNTER_SHARDS = 48;

    private static final int COUNTER_SHARDS_PER_NODE = 4;

    /** Reads of the largest keys ask every shard, so past this many a node has one. */
    private static final int MANY_COUNTER_SHARDS = 128;
    /** From this size on, hearing and telling every node at each release is work enough for the controller's nodes. */
    private static final int NODES_TO_SPARE_THE_CONTROLLER = 256;

    /** A SipHash key. */
    public record HashKey(long k0, long k1) {
        static HashKey random(SecureRandom random) {
            return new HashKey(random.nextLong(), random.nextLong());
        }

        @Override
        public String toString() {
            return "HashKey[hidden]";
        }
    }

    public Genesis {
        settings.checkFor(testClockMillis != null);
    }

    public Genesis(
            String clusterId,
            HashKey listenerKey,
            HashKey eventKey,
            HashKey countKey,
            int counterShards,
            List<NodeAddress> nodes,
            Settings settings,
            List<Token> tokens,
            @Nullable Long testClockMillis) {
        this(clusterId, listenerKey, eventKey, countKey, counterShards, nodes, settings, tokens, testClockMillis, null);
    }

    /** Only a new cluster's settings are checked, since those that an earlier release has accepted must still open. */
    public Genesis under(@Nullable Ceiling limit) {
        if (limit != null) {
            limit.check(settings);
        }
        return new Genesis(
                clusterId,
                listenerKey,
                eventKey,
                countKey,
                counterShards,
                nodes,
                settings,
                tokens,
                testClockMillis,
                limit);
    }

    /** The same with another cluster's hash of keys and its first counter shards, so that either can take the other's closed days. */
    public Genesis countingLike(Genesis other) {
        return counting(other.countKey, other.counterShards);
    }

    /** The same with no counter shards to spare for added nodes. Each shard syncs every minute, whatever its events. */
    public Genesis neverGrowing() {
        return counting(countKey, counterShardsToBalance(nodes.size()));
    }

    private Genesis counting(HashKey key, int shards) {
        return new Genesis(
                clusterId, listenerKey, eventKey, key, shards, nodes, settings, tokens, testClockMillis, ceiling);
    }

    public static Genesis create(
            List<NodeAddress> nodes, Settings settings, List<Token> tokens, @Nullable Long testClockMillis) {
        SecureRandom random = new SecureRandom();
        return new Genesis(
                HexFormat.of().toHexDigits(random.nextLong()),
                HashKey.random(random),
                HashKey.random(random),
                HashKey.random(random),
                counterShardsFor(nodes.size()),
                nodes,
                settings,
                tokens,
                testClockMillis);
    }

    public static int counterShardsFor(int nodes) {
        return Math.max(FEWEST_COUNTER_SHARDS, counterShardsToBalance(nodes));
    }

    /** The fewest counter shards that load so many nodes evenly. */
    public static int counterShardsToBalance(int nodes) {
        int holders = nodes - (sparesController(nodes) ? LARGEST_CONTROLLER : 0);
        return Math.max(holders, Math.min(COUNTER_SHARDS_PER_NODE * holders, MANY_COUNTER_SHARDS));
    }

    /** Whether the controller's nodes hold no shards in a cluster of that size. */
    public static boolean sparesController(int nodes) {
        return nodes >= NODES_TO_SPARE_THE_CONTROLLER;
    }

    public boolean onTestClock() {
        return testClockMillis != null;
    }

    /** The counter shard, among a day's, of a key whose encoding has this 64-bit SipHash under {@link #countKey}. */
    public static int counterShardOf(long keyHash, int counterShards) {
        return (int) Math.unsignedMultiplyHigh(keyHash, counterShards);
    }
}
