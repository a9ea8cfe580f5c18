package hushcount.client;

import hushcount.wire.RouteTable;

/** A route, and the way from a listener's hash to its shard. Immutable. */
final class ShardIndex {
    private static final int BUCKET_BITS = 12;

    private final RouteTable route;
    private final long[] lastHashes;
    // The first shard that each prefix of a hash can fall in; a binary search would mispredict at every step.
    private final int[] firstOfBucket = new int[1 << BUCKET_BITS];

    ShardIndex(RouteTable route) {
        this.route = route;
        lastHashes =
                route.shards().stream().mapToLong(shard -> shard.range().last()).toArray();
        for (int bucket = 1; bucket < firstOfBucket.length; bucket++) {
            firstOfBucket[bucket] = search((long) bucket << (Long.SIZE - BUCKET_BITS), firstOfBucket[bucket - 1]);
        }
    }

    RouteTable route() {
        return route;
    }

    /** The shard's position in the route. */
    int positionOf(long listenerHash) {
        return search(listenerHash, firstOfBucket[(int) (listenerHash >>> (Long.SIZE - BUCKET_BITS))]);
    }

    private int search(long hash, int from) {
        int position = from;
        while (Long.compareUnsigned(hash, lastHashes[position]) > 0) {
            position++;
        }
        return position;
    }
}
