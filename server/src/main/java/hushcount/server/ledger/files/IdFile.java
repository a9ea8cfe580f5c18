package hushcount.server.ledger.files;

import hushcount.server.ledger.slot.ImageParts;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file of the ids that a slot's listeners had over some part of the day: {@link IdGroups} and an {@link IdIndex}. The halves of
 * a slot share it, each reading only its own part, until both have merged it into another.
 */
final class IdFile {

    private final StoredFile file;
    private final HashRange range;
    private final long ids;
    /** Kept from the first look-up on, so a follower holds none. */
    private volatile @Nullable IdIndex index;

    private IdFile(StoredFile file, HashRange range, long ids) {
        this.file = file;
        this.range = range;
        this.ids = ids;
    }

    /** Writes the range's part of the fresh groups and of the older files as one file. */
    static IdFile merge(DayFolder folder, HashRange range, Window fresh, List<IdFile> older) throws IOException {
        List<BlockReader> readers = new ArrayList<>();
        try (BlockWriter writer = folder.write(StoredFile.Kind.IDS)) {
            List<IdGroups> sources = new ArrayList<>(List.of(new IdGroups(fresh, range)));
            for (IdFile source : older) {
                readers.add(folder.read(source.file));
                sources.add(source.groupsOf(range, readers.getLast()));
            }
            var index = new IdIndex.Builder();
            long ids = join(sources, writer, index);
            return new IdFile(writer.finish(index.toBytes()), range, ids);
        } finally {
            for (BlockReader reader : readers) {
                reader.close();
            }
        }
    }

    static IdFile readFrom(ByteReader in) {
        return new IdFile(StoredFile.readFrom(in, StoredFile.Kind.IDS), Ranges.read(in), in.readVarlong());
    }

    void writeTo(ByteWriter out) {
        file.writeTo(out);
        Ranges.write(range, out);
        out.writeVarint(ids);
    }

    StoredFile file() {
        return file;
    }

    /** Exact for its whole range, and an estimate for a part. */
    long idsOf(HashRange part) {
        return Ranges.share(ids, part, range);
    }

    void visitAll(DayFolder folder, HashRange part, IdGroups.Visitor visitor) throws IOException {
        try (BlockReader reader = folder.read(file)) {
            for (IdGroups groups = groupsOf(part, reader); groups.next(); ) {
                groups.visitIds(visitor);
            }
        }
    }

    /** Takes one read for each listener that is sought, or for several that lie close together. */
    void search(DayFolder folder, IdSearch search) throws IOException {
        long[] listeners = search.openListeners();
        try (BlockReader reader = folder.read(file)) {
            IdIndex known = indexBy(reader);
            index = known;
            for (int from = 0, to; from < listeners.length; from = to) {
                long end = known.endFor(listeners[from]);
                for (to = from + 1;
                        to < listeners.length && known.startFor(listeners[to]) <= end + ImageParts.LARGEST_GAP_BYTES;
                        to++) {
                    end = known.endFor(listeners[to]);
                }
                var window = new Window(reader, known.startFor(listeners[from]), end);
                offer(new IdGroups(window, new HashRange(listeners[from], listeners[to - 1])), listeners, from, search);
            }
        }
    }

    private static void offer(IdGroups groups, long[] listeners, int from, IdSearch search) throws IOException {
        for (int next = from; groups.next(); ) {
            while (Long.compareUnsigned(listeners[next], groups.listenerHash()) < 0) {
                next++;
            }
            if (listeners[next] == groups.listenerHash()) {
                groups.visitIds(search::offer);
            }
        }
    }

    private IdGroups groupsOf(HashRange part, BlockReader reader) throws IOException {
        IdIndex known = indexBy(reader);
        return new IdGroups(new Window(reader, known.startFor(part.first()), known.endFor(part.last())), part);
    }

    private IdIndex indexBy(BlockReader reader) throws IOException {
        IdIndex known = index;
        return known != null ? known : new IdIndex(reader.readIndex(), file.bodyBytes());
    }

    /** Returns the number of ids. Two listeners with one hash may each be left with several groups, which does no harm. */
    private static long join(List<IdGroups> sources, BlockWriter writer, IdIndex.Builder index) throws IOException {
        List<IdGroups> open = new ArrayList<>();
        for (IdGroups source : sources) {
            if (source.next()) {
                open.add(source);
            }
        }
        byte[] head = new byte[IdGroups.HEAD_BYTES];
        long ids = 0;
        while (!open.isEmpty()) {
            IdGroups lowest = lowestOf(open);
            long hash = lowest.listenerHash();
            int tag = lowest.listenerTag();
            int count = 0;
            for (IdGroups source : open) {
                count += source.isOf(hash, tag) ? source.count() : 0;
            }
            index.noteGroup(hash, writer.position());
            IdGroups.putHead(head, 0, hash, tag, count);
            writer.write(head, 0, head.length);
            for (int number = open.size() - 1; number >= 0; number--) {
                IdGroups source = open.get(number);
                if (source.isOf(hash, tag)) {
                    source.copyIdsTo(writer);
                    if (!source.next()) {
                        open.remove(number);
                    }
                }
            }
            ids += count;
        }
        return ids;
    }

    private static IdGroups lowestOf(List<IdGroups> sources) {
        IdGroups lowest = sources.getFirst();
        for (IdGroups source : sources) {
            lowest = Long.compareUnsigned(source.listenerHash(), lowest.listenerHash()) < 0 ? source : lowest;
        }
        return lowest;
    }
}
