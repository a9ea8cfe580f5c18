package hushcount.server.read;

/** The heap that the catalogue's details take while one answer is written. A single row can have megabytes of them. */
final class DetailsRoom {
    /** The text is joined, encoded, and copied by the format's writer. */
    private static final int BYTES_PER_CHARACTER = 8;

    /** Parquet gathers rows in groups of 4 MiB, in buffers that double. */
    private static final long MOST_GATHERED_BYTES = 8 << 20;

    private final Room room;
    private final long mostGathered;
    private long widest;
    private long total;
    private long claimed;

    private DetailsRoom(Room room, long mostGathered) {
        this.room = room;
        this.mostGathered = mostGathered;
    }

    static DetailsRoom ofAnswer(Room room) {
        return new DetailsRoom(room, MOST_GATHERED_BYTES);
    }

    /** A download has the room for a group of rows from its start. */
    static DetailsRoom ofDownload(Room room) {
        return new DetailsRoom(room, 0);
    }

    /** Before the next row's details are joined. */
    void makeRoomFor(long characters) {
        widest = Math.max(widest, characters);
        total += characters;
        long needed = BYTES_PER_CHARACTER * widest + Math.min(2 * total, mostGathered);
        if (needed > claimed) {
            room.reserve(needed - claimed);
            claimed = needed;
        }
    }

    void giveBack() {
        room.reuse(claimed);
        claimed = 0;
    }
}
