package hushcount.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What became of an event. */
public enum Verdict {
    /** No verdict yet. Sending the event again is always safe. */
    RETRY(0, "retry", null),
    COUNTED(1, "counted", null),
    /** This user's event id was counted before. */
    DUPLICATE(2, "duplicate", null),
    /** This send did not count. Nor did an earlier one, unless {@link Verdicts#mayHaveCounted} says so. */
    LATE(
            3,
            "late",
            "its time is more than time.lateness behind the cluster's clock. If its day also ended that long ago,"
                    + " an earlier send may have counted"),
    EARLY(4, "early", "its time is more than time.earliness ahead of the cluster's clock"),
    /** This and the next two are about the main key. Hourly and daily rollups and the watch list have caps of their own. */
    CAPPED_POINTS(5, "capped", "the user has too few of the day's points left (caps.points)"),
    CAPPED_PER_KEY(6, "capped", "the user has reached the day's limit for this key (caps.per_key)"),
    CAPPED_PER_HOUR(7, "capped", "the user has reached this hour's limit (caps.per_hour)"),
    INVALID(8, "invalid", "the event is malformed");

    // Declared in the order of their codes.
    private static final List<Verdict> BY_CODE = List.of(values());

    private final byte code;
    private final String status;
    private final @Nullable String reason;

    Verdict(int code, String status, @Nullable String reason) {
        this.code = (byte) code;
        this.status = status;
        this.reason = reason;
    }

    static Verdict of(int code) {
        if (code >= BY_CODE.size()) {
            throw new MalformedException("unknown verdict " + code);
        }
        return BY_CODE.get(code);
    }

    /** The number on the wire, from 0 without gaps. */
    public byte code() {
        return code;
    }

    /** The name in the HTTP interface. */
    public String status() {
        return status;
    }

    /** Why the event was refused; null if it was not. */
    public @Nullable String reason() {
        return reason;
    }

    /** Whether the event is durable and counted exactly once. */
    public boolean acknowledged() {
        return this == COUNTED || this == DUPLICATE;
    }

    public boolean refused() {
        return reason != null;
    }
}
