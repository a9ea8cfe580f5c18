package hushcount.cli.plan;

import hushcount.privacy.Parameters;
import hushcount.server.ledger.ListenerSize;
import hushcount.server.settings.Settings;
import hushcount.server.store.MemoryShares;
import java.util.Collections;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * What a cluster needs for an audience under one setting, over all copies. docs/reference/nodes.md gives the rules' sources.
 *
 * @param memoryBytes of listeners and keys
 * @param nodes with room for all of that, and to lead all shards without one of three zones
 */
record Cost(long memoryBytes, long diskBytes, int cores, int nodes) {
    private static final int COPIES = 3;
    private static final int KEYS_PER_LISTENER = 8;
    private static final int MEMORY_PER_KEY = 27;
    private static final int DISK_PER_KEY_AND_DAY = 32;
    /** The open day's history of counts, and rows on their way. */
    private static final int DISK_PER_COUNTED_EVENT = 6;

    private static final long DISK_PER_NODE = 4L << 30;
    private static final int DAYS_IF_ALL_ARE_KEPT = 30;

    // Of one core, in the slowest hours of the runs in docs/results.md: one at the defaults, and one with four rollups.
    private static final double SECONDS_PER_EVENT = 1.0 / 40_000;
    private static final double SECONDS_PER_EVENT_AND_ROLLUP = (1.0 / 19_000 - SECONDS_PER_EVENT) / 4;

    /** One copy of the listeners. */
    private record State(double memoryBytes, double diskBytes) {}

    static Cost of(Audience audience, Outlook outlook, Settings settings, CostOptions options) {
        State state = stateOf(audience, outlook.parameters());
        double counted = outlook.events() * (1 - outlook.forecast().cappedShare());
        double keys = options.keys != null
                ? options.keys
                : Math.min(counted, (double) KEYS_PER_LISTENER * audience.listeners());
        double peak = options.peak != null ? options.peak : Collections.max(outlook.eventsByHour()) / 3600.0;
        double ledgers = state.memoryBytes();
        double counters = COPIES * keys * MEMORY_PER_KEY;
        int rollups = outlook.parameters().rollups().size();
        int cores = (int) Math.ceil(peak * (SECONDS_PER_EVENT + rollups * SECONDS_PER_EVENT_AND_ROLLUP));

        long days = settings.retentionDays() == 0 ? DAYS_IF_ALL_ARE_KEPT : settings.retentionDays();
        double files = COPIES
                * (state.diskBytes() + counted * DISK_PER_COUNTED_EVENT + keys * DISK_PER_KEY_AND_DAY * (days + 1));
        int nodes = nodesFor(ledgers, counters, files, cores, options);
        return new Cost(Math.round(ledgers + counters), Math.round(files) + nodes * DISK_PER_NODE, cores, nodes);
    }

    private static int nodesFor(
            double ledgerBytes, double counterBytes, double fileBytes, int cores, CostOptions options) {
        MemoryShares node = new MemoryShares((long) options.nodeGib << 30);
        double byDisk =
                options.nodeDiskGib == null ? 0 : fileBytes / (((long) options.nodeDiskGib << 30) - DISK_PER_NODE);
        double filled = Math.max(
                (double) cores / options.nodeCores, Math.max(byDisk, counterBytes / node.countersBeforeSpilling()));
        // A zone's other nodes take over a lost one's copies. Three nodes have nowhere to put them.
        double withSpares = filled <= COPIES ? COPIES : filled + COPIES;
        double byLeads = (ledgerBytes * COPIES / (COPIES - 1) + counterBytes) / node.roomWhenBusy();
        return COPIES * (int) Math.ceil(Math.max(withSpares, byLeads) / COPIES);
    }

    /** It takes each listener apart, since a heavy one's state grows more slowly. */
    private static State stateOf(Audience audience, Parameters day) {
        Population sample = audience.sample();
        Trial trial = new Trial(day, sample, 1);
        LongAdder bytes = new LongAdder();
        LongAdder onDisk = new LongAdder();
        sample.forEachDiary(() -> trial, (_, diary) -> {
            boolean[] counted = new boolean[diary.size()];
            trial.bound(diary, new int[counted.length], counted);
            int events = (int) IntStream.range(0, counted.length)
                    .filter(event -> counted[event])
                    .count();
            bytes.add(ListenerSize.inMemory(day, events));
            onDisk.add(ListenerSize.onDisk(day, events));
        });
        return new State(bytes.sum() * audience.scale(), onDisk.sum() * audience.scale());
    }
}
