package hushcount.server.store;

import hushcount.rpc.RpcConnection;
import hushcount.rpc.RpcServer;

/**
 * The most heap that each of a node's queues and caches may take, in bytes. Each limit holds for all of the node's shards together, since
 * limits for each shard would add up to more than the heap once shards have split. Together they fit the heap of a node of 4 GiB or
 * more. The readers' caches come on top, since an {@link LruCache} is emptied before the heap runs out.
 */
public record HeapShares(long heap) {
    /** The unanswered requests of one binary port, that of the producers or that of the peers. Beyond it the port stops reading. */
    public long port() {
        return Math.max(heap / RpcServer.HEAP_DIVISOR, Math.min(heap / 8, RpcConnection.MAX_MESSAGE_BYTES));
    }

    /** Of a {@link #port}'s, those that wait for this node's verdicts. Beyond it producers are told that the node is busy. */
    public long requests() {
        return port() / 2;
    }

    /** Of a {@link #port}'s, those that it passes on to other nodes of its cell. */
    public long forwardedRequests() {
        return port() / 2;
    }

    /** Judged entries that wait for room in their logs. Beyond it the rest of a round gets {@code retry}. */
    public long heldBackEntries() {
        return heap / 32;
    }

    /** Logged entries that a slow follower or machine has yet to take. The rest are read back from the disk. */
    public long cachedEntries() {
        return heap / 16;
    }

    /** Effects that are in no file yet. Beyond it a copy writes its own before it applies more. */
    public long unwrittenEffects() {
        return heap / 10;
    }

    /** Effects that are kept for slots which are being opened in the background. Beyond it those openings are given up. */
    public long effectsForOpenings() {
        return heap / 48;
    }

    /** The rows of events that are ahead of the clock, which wait for their minute. Beyond it further such events get {@code retry}. */
    public long rowsAhead() {
        return heap / 16;
    }

    /** Rows that are on their way to the counters, or wait to be counted. The more ledgers there are, the shorter each answer is. */
    public long uncountedRows() {
        return heap / 16;
    }

    /** The same for the rows that a relay fetches for its cell. */
    public long relayedRows() {
        return heap / 32;
    }

    /** What a relay keeps of those for the nodes that ask later. */
    public long cachedRows() {
        return Math.min(heap / 32, 32 << 20);
    }

    /** Applied entries that wait for the judging threads. Beyond it followers let their slots go, and so need not replay. */
    public long entriesToReplay() {
        return heap / 20;
    }

    /** What the ledger of an older format needs to take entries back. It has no {@link #unwrittenEffects} on that day. */
    public long olderLedgersUndo() {
        return Math.min(heap / 16, 512 << 20);
    }

    /** The counters' journal entries that wait for the disk. */
    public long unwrittenJournal() {
        return heap / 32;
    }

    /** All HTTP requests together, whatever their lanes allow. */
    public long allHttpRequests() {
        return heap / 8 * 3;
    }

    /** The HTTP requests that bring events, and again those that read. */
    public long largeHttpLane() {
        return heap / 8;
    }

    public long streamsLane() {
        return heap / 16;
    }

    /** The HTTP requests of monitors, and again those of operators. */
    public long smallHttpLane() {
        return heap / 32;
    }

    /** One request at a time may go beyond its lane, up to this. All analysts' requests together get no more, so that ingest goes on. */
    public long largestHttpRequest() {
        return heap / 3;
    }

    /** The counter shards' recent releases, kept for readers. */
    public long cachedReleases() {
        return heap / 8;
    }

    public long cachedCharts() {
        return heap / 10;
    }

    public long cachedLookUps() {
        return heap / 32;
    }

    public long cachedFieldValues() {
        return heap / 256;
    }

    public long cachedAnswers() {
        return heap / 32;
    }

    /** The listed keys' exact counts at the ends of long spans, and again their published ones. */
    public long cachedSpanTotals() {
        return heap / 32;
    }
}
