package hushcount.server.read.row;

import hushcount.server.read.release.Room;

/** The heap that the catalogue's details take while one answer is written. A single row can have megabytes of them. */
public final class DetailsRoom {
    /** The text is joined, encoded, and copied by the format's writer. */
    private static final int BYTES_PER_CHARACTER = 8;

    /** Parquet gathers rows in groups of 4 MiB, in buffers that double. */
    private static final long MOST_GATHERED_BYTES = 8 << 20;

    /** Narrower rows claim nothing: a refusal in mid-answer cuts it off, and a hundred of them fit a read's free first step. */
    private static final int ORDINARY_CHARACTERS = 4096;

    private final Room room;
    private long widest;
    private long total;
    private long claimed;

    public DetailsRoom(Room room) {
        this.room = room;
    }

    /** Before the next row's details are joined. */
    void makeRoomFor(long characters) {
        if (characters <= ORDINARY_CHARACTERS) {
            return;
        }
        widest = Math.max(widest, characters);
        total += characters;
        long needed = BYTES_PER_CHARACTER * widest + Math.min(2 * total, MOST_GATHERED_BYTES);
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
