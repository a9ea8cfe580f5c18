package hushcount.generator;

import java.util.List;

/** What people play within a session. Every answer is a function of its arguments alone. */
interface Habits {
    EventType type(long session, int position);

    /**
     * The track at a position of a session.
     *
     * @param start when the session began, in minutes since day 0
     */
    int track(int listener, int region, long session, int position, int start);

    /** The start to go by once a session that began at this one has run past midnight. */
    int startAfterMidnight(int start);

    /** Whether the next event follows within seconds, and not after a whole track. */
    boolean isBrief(long session, int position);

    /** The tracks that come out during a day, largest first. */
    List<Hit> hits(int day);
}
