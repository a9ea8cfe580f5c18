package hushcount.server.view;

import hushcount.privacy.RuleVersions;
import hushcount.server.settings.Settings;
import hushcount.wire.Program;

/**
 * How far a cluster has been upgraded; see {@link Program#LEVELS}. Finalizing an upgrade takes two steps, so that no release which
 * lacks the new level can start on a member's folder once anything is written at it.
 *
 * @param current messages are written and days are planned at this level
 * @param ordered the folders are marked with this one. It becomes current once all of them are.
 */
public record Level(int current, int ordered) {
    /** Of a cluster that a release before 5.0.0 last ran. The controller raises it unasked. */
    public static final Level FIRST = at(4);

    private static final int OF_RELEASE_5 = 5;
    private static final int OF_RELEASE_6 = 6;
    private static final RuleVersions RULES_OF_RELEASE_6 = new RuleVersions(3, 6);

    public static Level at(int level) {
        return new Level(level, level);
    }

    /** While this holds, members may run 6.0.0 or go back to it, so nothing may be sent or logged that it cannot read. */
    public boolean admitsRelease6() {
        return current <= OF_RELEASE_6;
    }

    /** Such a cluster has not yet named its store's writer, nor recorded its former retention. */
    public boolean predatesRelease5() {
        return current < OF_RELEASE_5;
    }

    /** A newer release's command may name rules that the nodes which may yet go back could not read. */
    public Settings admitted(Settings given) {
        return given.atMost(rules());
    }

    /** The rules of the days that are planned now. A release with new rules names the old ones here for the old level. */
    public RuleVersions rules() {
        if (admitsRelease6()) {
            return RULES_OF_RELEASE_6;
        }
        return RuleVersions.NEWEST;
    }
}
