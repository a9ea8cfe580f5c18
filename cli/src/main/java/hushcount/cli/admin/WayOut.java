package hushcount.cli.admin;

import java.util.Locale;

/**
 * One order that {@code admin recover} offers.
 *
 * @param name what the operator types to confirm it
 * @param command the same order as it is given by hand, after {@code hushcount admin}; empty if it is only a choice
 * @param condition what the operator must know to be true, since the cluster cannot
 */
record WayOut(Name name, String command, String condition, String cost, Parts.Work order) {
    enum Name {
        RESTORE,
        FIRST_START,
        BEGIN,
        NO_BACKUP,
        ABANDON_DAY,
        ABANDON_PAST_DAY,
        DECLARE_MOVED,
        SKIP_STORE_CHECK,
        DECLARE_DEAD,
        DECLARE_LOST,
        DECLARE_CONTROLLER_LOST,
        ADD_NODE,
        GIVE_UP,
        GIVE_UP_DAYS,

        TAKE_OVER_STORE,
        REHEARSAL;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    String describe() {
        return "%s%n  Only if  %s%n  Cost     %s%n  Order    %s%n"
                .formatted(name, condition, cost, command.isEmpty() ? "none" : "hushcount admin " + command);
    }
}
