package hushcount.simulation;

import java.time.Instant;
import java.util.List;

/** One event, and what its producers have been told of it. */
final class Play {
    static final int NOT_COUNTED = -1;

    final int number;
    final String user;
    final String track;
    final String region;
    final long timeMillis;

    /** The minute that an acknowledgement named. */
    int minute = NOT_COUNTED;

    /** Calls that have no verdict, or ended without one. Any of them may have counted it. */
    int unansweredCalls;

    /** Whether one of the operator's ways out may have dropped it. */
    boolean mayBeLost;

    boolean toldCounted;
    boolean capped;

    Play(int number, String user, String track, String region, long timeMillis) {
        this.number = number;
        this.user = user;
        this.track = track;
        this.region = region;
        this.timeMillis = timeMillis;
    }

    String id() {
        return "e" + number;
    }

    String field(String name) {
        return name.equals("track") ? track : region;
    }

    List<String> key(List<String> fields) {
        return fields.stream().map(this::field).toList();
    }

    boolean isSurelyCounted() {
        return minute != NOT_COUNTED && !mayBeLost;
    }

    /** Whether it may be counted in some minute that nobody was told. */
    boolean isInDoubt() {
        return mayBeLost || (minute == NOT_COUNTED && unansweredCalls > 0);
    }

    @Override
    public String toString() {
        return id() + " of " + user + " on " + track + "/" + region + " at " + Instant.ofEpochMilli(timeMillis);
    }
}
