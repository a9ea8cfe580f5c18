package hushcount.server.view;

import hushcount.privacy.RuleVersions;
import hushcount.wire.Program;

/**
 * How far a cluster has been upgraded; see {@link Program#LEVELS}. Finalizing an upgrade takes two steps, so that no release which
 * lacks the new level can start on a member's folder once anything is written at it.
 *
 * @param current messages are written and days are planned at this level
 * @param ordered the folders are marked with this one. It becomes current once all of them are.
 */
public record Level(int current, int ordered) {
    /** Of a cluster that a release before 4.0.0 last ran. */
    public static final Level FIRST = at(4);

    private static final RuleVersions RULES_OF_RELEASE_4 = new RuleVersions(3, 4);

    public static Level at(int level) {
        return new Level(level, level);
    }

    /** While this holds, members may run 4.0.0 or go back to it, so nothing may be sent or logged that it cannot read. */
    public boolean admitsRelease4() {
        return current <= FIRST.current;
    }

    /** The rules of the days that are planned now. A release with new rules names the old ones here for the old level. */
    public RuleVersions rules() {
        if (admitsRelease4()) {
            return RULES_OF_RELEASE_4;
        }
        return RuleVersions.NEWEST;
    }
}
