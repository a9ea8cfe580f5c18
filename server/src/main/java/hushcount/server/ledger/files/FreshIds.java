package hushcount.server.ledger.files;

import hushcount.server.ledger.slot.Repacker;
import hushcount.wire.ByteWriter;

/** Collects the ids of a slot's tail while a checkpoint repacks it, in the layout of {@link IdGroups}. */
final class FreshIds implements Repacker.IdSink {
    /** With its share of its group's head, for a listener who has a few. */
    private static final int USUAL_BYTES_AN_ID = 14;

    private final ByteWriter groups;
    private int nextId;

    FreshIds(long expected) {
        groups = new ByteWriter(Math.toIntExact(expected * USUAL_BYTES_AN_ID));
    }

    @Override
    public void beginListener(long hash, int tag, int ids) {
        int head = groups.reserve(IdGroups.HEAD_BYTES + ids * IdGroups.ID_BYTES);
        IdGroups.putHead(groups.array(), head, hash, tag, ids);
        nextId = head + IdGroups.HEAD_BYTES;
    }

    @Override
    public void add(long id, int mark) {
        IdGroups.putId(groups.array(), nextId, id, mark);
        nextId += IdGroups.ID_BYTES;
    }

    Window window() {
        return new Window(groups.array(), groups.size());
    }
}
