package hushcount.server.ledger.slot;

/** A cursor over an image's {@linkplain HeadLayout records}. */
final class Records {
    private final HeadLayout layout;
    private final long end;
    private long address;

    Records(HeadLayout layout, long first, long bytes) {
        this.layout = layout;
        address = first;
        end = first + bytes;
    }

    long address() {
        return address;
    }

    boolean hasMore() {
        return address < end;
    }

    boolean isAt(long hash, int tag) {
        return hasMore() && HeadLayout.is(address, hash, tag);
    }

    void skip() {
        address = layout.nextRecord(address);
    }

    void skipBefore(long hash) {
        var _ = skipBefore(hash, Integer.MIN_VALUE);
    }

    /** Goes to that listener, or to where it would be, and returns how many it passed. */
    int skipBefore(long hash, int tag) {
        int skipped = 0;
        for (;
                hasMore() && HeadLayout.isBefore(HeadLayout.hash(address), HeadLayout.tag(address), hash, tag);
                skipped++) {
            skip();
        }
        return skipped;
    }

    /** Goes past all listeners up to that hash, and returns how many it passed. */
    int skipThrough(long hash) {
        int skipped = 0;
        for (; hasMore() && Long.compareUnsigned(HeadLayout.hash(address), hash) <= 0; skipped++) {
            skip();
        }
        return skipped;
    }
}
