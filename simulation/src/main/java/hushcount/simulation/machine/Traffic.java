package hushcount.simulation.machine;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/** The messages that one machine has sent and received over some time, without those to itself. */
public final class Traffic {
    private static final int METHODS = 256;

    private final int[] byMethod = new int[METHODS];
    private final BitSet peers = new BitSet();
    private long messages;

    public long messages() {
        return messages;
    }

    /** Requests and answers. */
    public Map<Integer, Long> messagesByMethod() {
        Map<Integer, Long> counts = new TreeMap<>();
        for (int method = 0; method < METHODS; method++) {
            counts.put(method, (long) byMethod[method]);
        }
        return counts;
    }

    /** How many other machines they went to or came from. */
    public int peers() {
        return peers.cardinality();
    }

    void count(int peer, int method) {
        messages++;
        peers.set(peer);
        byMethod[method]++;
    }
}
