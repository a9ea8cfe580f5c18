package hushcount.server.ledger.legacy.table;

import static hushcount.server.ledger.legacy.table.EventLists.UNCOUNTED;
import static hushcount.server.ledger.legacy.table.FingerprintTable.NOWHERE;

import hushcount.privacy.Tree;
import hushcount.server.store.RawMemory;
import hushcount.wire.HashRange;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a table holds of the listeners in one range of hashes, in flat regions. A listener's first events are in a
 * list. When that is full the listener is unpacked for good: its ids go into one table for the whole slot, and its keys into
 * another or, if the layout is bounded, into a filter. From that table ids may move on to an {@link IdArchive}.
 */
final class Slot {
    private static final int FEWEST_TO_ARCHIVE = 1 << 14;
    /** An archive is written anew once it would grow by this share, so each id is written about nine times. */
    static final double ARCHIVE_GROWTH = 0.125;

    final HashRange range;
    /** From 0 to 1. Slots grow alike, so this shifts their limits. Otherwise all would be rebuilt in the same second. */
    final double stagger;

    final Listeners listeners;
    final FingerprintTable ids;
    final FingerprintTable keys;
    final PlayFilter filter;
    EventLists lists;

    @Nullable
    IdArchive archive;

    private final IdArchive.Home home;
    private final PagePool pool;
    private final Layout layout;
    private int firstLiveMinute;

    Slot(IdArchive.Home home, Layout layout, HashRange range) {
        this.home = home;
        this.pool = home.pool();
        this.layout = layout;
        long salt = home.salt();
        this.range = range;
        stagger = (Scramble.spread(range.last(), 0) >>> 1) / (double) Integer.MAX_VALUE;
        listeners = new Listeners(pool, layout.recordBytes(), salt, stagger);
        lists = new EventLists(pool, layout.shape());
        ids = new FingerprintTable(pool, -1, salt, stagger);
        keys = new FingerprintTable(pool, layout.shape().keyBits, salt, stagger);
        filter = new PlayFilter(pool, layout);
    }

    /** For a slot that is not to be loaded. */
    void begin() {
        listeners.begin(listedAtFirst());
    }

    /** What a dump holds, in its order. */
    List<Region> regions() {
        return List.of(listeners.records, lists.lines, ids.lines, keys.lines, filter.lines);
    }

    /** For a slot that is being loaded. The archive must then get that many ids of each listener. */
    void beginArchive(int[] counts) {
        archive = new IdArchive(home, counts);
    }

    void finishLoading() {
        listeners.reindex();
        lists.countDead(listeners);
        ids.recount();
        keys.recount();
    }

    long bytes() {
        return (long) PagePool.PAGE_BYTES
                * (listeners.pages()
                        + lists.lines.pages()
                        + ids.lines.pages()
                        + keys.lines.pages()
                        + filter.lines.pages()
                        + (archive == null ? 0 : archive.filter.pages()));
    }

    long archivedBytes() {
        return archive == null ? 0 : archive.fileBytes();
    }

    /** The minute of an id in the archive, or -1. */
    int archivedMinute(int listener, long id) {
        return archive == null ? -1 : archive.find(listener, id);
    }

    /** Returns the listener's number, after entering it if need be. */
    int enter(long hash, int tag) {
        int listener = listeners.find(hash, tag);
        return listener != Listeners.NONE ? listener : listeners.add(hash, tag, listedAtFirst());
    }

    private int listedAtFirst() {
        return layout.hasLists() ? 0 : Head.UNPACKED;
    }

    /** Tells dumps of the head and the list's link, before an event changes them. */
    void beforeWrite(long head) {
        pool.beforeWrite(head, Head.BYTES + EventLists.LINK_BYTES);
    }

    boolean hasId(int listener, long head, long id) {
        return Head.listed(head) == Head.UNPACKED
                ? ids.find(listener, id) != NOWHERE || archivedMinute(listener, id) >= 0
                : lists.search(head, id, 0, firstLiveMinute) < 0;
    }

    /** A filter holds only a key's first plays. The few keys with more are in the table too. */
    private int plays(int listener, long head, long key) {
        if (filter.lines.size() == 0) {
            return exactPlays(listener, key);
        }
        int plays = filter.get(head, key);
        return Plays.count(plays) < PlayFilter.MOST_PLAYS ? plays : Math.max(plays, exactPlays(listener, key));
    }

    private boolean goesInFilter(int playsBefore) {
        return layout.bounded() && Plays.count(playsBefore) < PlayFilter.MOST_PLAYS;
    }

    /** Adds an event that was not found. With {@link EventLists#UNCOUNTED} in its minute, it adds the id alone. */
    void addUnpacked(int listener, long head, long id, long key, int playsBefore, int minute) {
        addId(listener, id, minute);
        if (minute < UNCOUNTED && goesInFilter(playsBefore)) {
            filter.add(head, key, Plays.count(playsBefore), minute);
        } else if (minute < UNCOUNTED) {
            setExactPlays(listener, key, Plays.after(playsBefore, minute));
        }
    }

    void setExactPlays(int listener, long key, int plays) {
        long word = layout.keyWord(key, Plays.count(plays));
        long entry = keys.find(listener, word);
        if (entry == NOWHERE) {
            keys.add(listener, word, Plays.latestMinute(plays));
        } else {
            keys.change(entry, word, Plays.latestMinute(plays));
        }
    }

    private int exactPlays(int listener, long key) {
        return playsIn(keys.find(listener, layout.keyWord(key, 0)));
    }

    /** What an entry of the keys' table says, or the lack of one. */
    static int playsIn(long entry) {
        return entry == NOWHERE ? 0 : Plays.of((char) FingerprintTable.word(entry), FingerprintTable.minute(entry));
    }

    private void addId(int listener, long id, int minute) {
        if (layout.ids()) {
            ids.add(listener, id, minute & ~UNCOUNTED);
        }
    }

    void unpack(int listener, long head, int now) {
        long[] playedKeys = new long[EventLists.MOST_EVENTS];
        int[] minutes = new int[EventLists.MOST_EVENTS];
        int[] played = {0};
        lists.forEach(head, (id, key, minute) -> {
            addId(listener, id, minute);
            if (minute < UNCOUNTED) {
                playedKeys[played[0]] = key;
                minutes[played[0]++] = minute;
            }
        });
        pool.beforeWrite(head, Head.RECORD_BYTES);
        lists.drop(head);
        if (layout.bounded()) {
            int first = Arrays.stream(minutes, 0, played[0]).min().orElse(Tree.MINUTES);
            filter.begin(head, played[0], first, now);
        }
        for (int play = 0; play < played[0]; play++) {
            long key = playedKeys[play];
            int before = plays(listener, head, key);
            if (goesInFilter(before)) {
                filter.restore(head, key, Plays.count(before), minutes[play]);
            } else {
                setExactPlays(listener, key, Plays.after(before, minutes[play]));
            }
        }
    }

    void expireIdsBefore(int minute) {
        firstLiveMinute = minute;
        ids.expireBefore(minute);
    }

    /** Afterwards only the ids are right, and nothing may be added. */
    void forgetPlays() {
        keys.clear();
        filter.lines.clear();
    }

    /** Moves the table's ids to the archive if that is worth the work, and says whether it did. A failure changes nothing. */
    boolean archiveIds() {
        double due = (archive == null ? 0 : archive.file.size) * ARCHIVE_GROWTH * (0.75 + stagger / 2);
        if (!layout.bounded() || layout.older() || ids.size() < Math.max(FEWEST_TO_ARCHIVE, due)) {
            return false;
        }
        IdArchive merged = IdArchive.merge(home, archive, ids, listeners.size());
        dropArchive();
        archive = merged;
        ids.clear();
        return true;
    }

    /** Says whether it did, which takes an archive in memory and a disk with room. */
    boolean moveArchiveToDisk() {
        return archive != null && archive.file.moveToDisk();
    }

    void dropArchive() {
        if (archive != null) {
            archive.clear();
            archive = null;
        }
    }

    /** Frees the memory of expired ids or unpacked lists if that is worth the work, and says whether it did. */
    boolean compact() {
        if (lists.deadBytes() < Math.max(PagePool.PAGE_BYTES, bytes() / 32)) {
            return ids.shrink() || keys.shrink();
        }
        EventLists old = lists;
        lists = new EventLists(pool, layout.shape());
        for (int listener = 0; listener < listeners.size(); listener++) {
            if (Head.listed(listeners.head(listener)) != Head.UNPACKED) {
                lists.adopt(listeners.head(listener), old);
            }
        }
        old.lines.clear();
        return true;
    }

    /** A new slot with copies of the listeners in one of so many equal parts of the range. */
    Slot copyOf(HashRange part, int parts) {
        Slot copy = new Slot(home, layout, part);
        copy.begin();
        copy.expireIdsBefore(firstLiveMinute);
        int[] numbers = new int[listeners.size()];
        for (int listener = Listeners.NONE + 1; listener < numbers.length; listener++) {
            long head = listeners.head(listener);
            numbers[listener] = part.contains(Head.hash(head)) ? copy.adopt(head, this) : Listeners.NONE;
        }
        copy.listeners.reindex();
        copyEntries(ids, copy.ids, numbers, parts);
        copyEntries(keys, copy.keys, numbers, parts);
        try {
            copy.archive = archive == null ? null : archive.copy(home, numbers, copy.listeners.size());
        } catch (RuntimeException e) {
            copy.clear();
            throw e;
        }
        return copy;
    }

    private int adopt(long original, Slot from) {
        int listener = listeners.records.add(1);
        long head = listeners.head(listener);
        RawMemory.copy(original, head, listeners.recordBytes);
        if (Head.listed(head) != Head.UNPACKED) {
            lists.adopt(head, from.lists);
        } else if (from.filter.lines.size() > 0) {
            filter.adopt(head, from.filter);
        }
        return listener;
    }

    private static void copyEntries(FingerprintTable from, FingerprintTable to, int[] numbers, int parts) {
        to.reserve(from.size() / parts);
        from.forEach((owner, word, minute) -> {
            if (numbers[owner] != Listeners.NONE) {
                to.add(numbers[owner], word, minute);
            }
        });
    }

    void clear() {
        listeners.clear();
        regions().forEach(Region::clear);
        dropArchive();
    }
}
