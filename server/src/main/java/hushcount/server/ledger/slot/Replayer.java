package hushcount.server.ledger.slot;

import hushcount.server.store.RawMemory;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Applies effects to a slot, and skips those of listeners outside its range. Only a {@link Repacker} audits them.
 *
 * <p>It collects some megabytes of effects, and then takes them listener by listener. So a listener's head and tables are
 * fetched once for all of its effects, and the tables that it outgrows serve the next listener while they are still in the cache.
 */
public final class Replayer implements AutoCloseable {
    private static final long MOST_BATCH_BYTES = 4 << 20;
    /** As many as threads have replayed at once. */
    private static final Queue<Workspace.Area> SPARE_AREAS = new ConcurrentLinkedQueue<>();
    /** The cache lines of so many effects are fetched together, as the {@link Prefetcher} does for events. */
    private static final int BLOCK = 256;

    private final Slot slot;
    private final Region region;
    private final HeadLayout layout;
    private final long batchBytes;
    private final Workspace.Area area = Objects.requireNonNullElseGet(SPARE_AREAS.poll(), Workspace.Area::new);
    private @Nullable SortedTail batch;
    private long roomBytes;

    private final Lines lines;
    // For each of the block's effects.
    private final long[] effects = new long[BLOCK];
    private final long[] idHashes = new long[BLOCK];
    // For each of its listeners. The first effects end with the count of all.
    private final int[] firstEffects = new int[BLOCK + 1];
    private final long[] indexHashes = new long[BLOCK];
    private final int[] guesses = new int[BLOCK];
    private int listeners;

    /** @param expectedBytes about those of all effects */
    public Replayer(Slot slot, long expectedBytes) {
        this.slot = slot;
        region = slot.region();
        layout = region.layout;
        batchBytes = Math.min(MOST_BATCH_BYTES, expectedBytes);
        lines = new Lines(BLOCK * Math.max(Listeners.MOST_LINES_OF_HEAD, 2 * layout.keys));
    }

    /** Copies the next effects in the log's order. The slot may lack them until {@link #finish}. */
    public void add(Effects more) {
        if (batch == null || more.length() > roomBytes) {
            finish();
            roomBytes = Math.max(batchBytes, more.length());
            batch = new SortedTail(slot.range(), roomBytes, area);
        }
        batch.add(more);
        roomBytes -= more.length();
    }

    public void finish() {
        SortedTail sorted = batch;
        batch = null;
        for (int count; sorted != null && (count = sorted.nextEffects(effects)) > 0; ) {
            addIds(count);
            if (!slot.hasOnlyIds()) {
                findListeners(count);
                fetchHeads();
                fetchTables();
                for (int listener = 0; listener < listeners; listener++) {
                    applyAllOf(listener);
                }
            }
        }
    }

    /** Must come only once. */
    @Override
    public void close() {
        area.keepAtMost(2 * MOST_BATCH_BYTES);
        SPARE_AREAS.add(area);
    }

    private void addIds(int count) {
        for (int at = 0; at < count; at++) {
            idHashes[at] = IdFilter.hash(SortedTail.hash(effects[at]), RawMemory.getLong(effects[at], Effects.ID));
            region.filter.listForAdding(idHashes[at], lines);
        }
        lines.fetch();
        for (int at = 0; at < count; at++) {
            region.makeRoomForEffect();
            region.filter.add(idHashes[at]);
        }
    }

    private void findListeners(int count) {
        int found = 1;
        for (int at = 1; at < count; at++) {
            long differences = (SortedTail.hash(effects[at]) ^ SortedTail.hash(effects[at - 1]))
                    | (SortedTail.tag(effects[at]) ^ SortedTail.tag(effects[at - 1]));
            firstEffects[found] = at;
            found += Long.signum(differences) & 1;
        }
        firstEffects[found] = count;
        listeners = found;
    }

    private void fetchHeads() {
        for (int listener = 0; listener < listeners; listener++) {
            long effect = effects[firstEffects[listener]];
            indexHashes[listener] = Listeners.indexHash(region, SortedTail.hash(effect), SortedTail.tag(effect));
            Listeners.listIndex(region, indexHashes[listener], lines);
        }
        lines.fetch();
        for (int listener = 0; listener < listeners; listener++) {
            guesses[listener] = Listeners.guess(region, indexHashes[listener]);
            Listeners.listHead(region.head(guesses[listener]), layout.headBytes, lines);
        }
        lines.fetch();
    }

    private void fetchTables() {
        for (int listener = 0; listener < listeners; listener++) {
            long head = region.head(guesses[listener]);
            if (layout.keys > 1 || Account.sizeBits(Account.figures(layout.account(head, 0))) > 0) {
                for (int at = firstEffects[listener]; at < firstEffects[listener + 1]; at++) {
                    listTables(head, effects[at]);
                }
            }
        }
        lines.fetch();
    }

    private void listTables(long head, long effect) {
        long mainPlay = RawMemory.getLong(effect, Effects.CHANGES);
        listTable(head, 0, mainPlay);
        for (int at = Effects.LEAST_BYTES; at < Effects.bytesOf(mainPlay); at += Effects.CHANGE_BYTES) {
            long play = RawMemory.getLong(effect + at);
            if (Math.max(Play.keyIndex(play), Play.keyIndex(mainPlay)) >= layout.keys) {
                return;
            }
            listTable(head, Play.keyIndex(play), play);
        }
    }

    private void listTable(long head, int keyIndex, long play) {
        long account = layout.account(head, keyIndex);
        PlayTable.list(account, layout.fingerprinted(account, HeadLayout.hash(head), play), lines);
    }

    private void applyAllOf(int listener) {
        long first = effects[firstEffects[listener]];
        int number = Listeners.find(region, SortedTail.hash(first), SortedTail.tag(first), guesses[listener]);
        if (number == Listeners.ABSENT) {
            region.makeRoomForEffect();
            number = region.numberOf(Listeners.add(
                    region, SortedTail.hash(first), SortedTail.tag(first), RawMemory.getLong(first, Effects.CHANGES)));
        }
        for (int at = firstEffects[listener]; at < firstEffects[listener + 1]; at++) {
            apply(number, effects[at]);
        }
    }

    private void apply(int listener, long effect) {
        region.makeRoomForEffect();
        long head = region.head(listener);
        applyChange(head, 0, effect + Effects.CHANGES);
        int bytes = Effects.bytesOf(RawMemory.getLong(effect, Effects.CHANGES));
        for (int at = Effects.LEAST_BYTES, rollup = 0; at < bytes; at += Effects.CHANGE_BYTES) {
            rollup = layout.rollupOf(effect + at, rollup);
            applyChange(head, rollup, effect + at);
        }
    }

    private void applyChange(long head, int keyIndex, long change) {
        long account = layout.account(head, keyIndex);
        long play = RawMemory.getLong(change);
        Account.setCapState(account, RawMemory.getLong(change, Effects.CAP_STATE_IN_CHANGE));
        if (Play.isCounted(play)) {
            layout.noteOrigin(account, play);
            long sought = PlayTable.sought(
                    layout.fingerprinted(account, HeadLayout.hash(head), play), layout.precisions[keyIndex]);
            PlayTable.add(region, account, PlayTable.placeFor(account, sought), sought);
        }
    }
}
