package hushcount.cli.read.postgres;

import hushcount.formats.Minutes;

/** The minutes of one UTC day that a set of rows covers. The last one is published, so on an abandoned day it comes early. */
record Period(Kind kind, int first, int last) {
    static final int HOUR = 60;

    enum Kind {
        /** The day's running total, which is never marked as delayed. */
        LATEST("latest_rows", Minutes.PER_DAY),
        HOURLY("hourly_rows", HOUR),
        DAILY("daily_rows", Minutes.PER_DAY);

        final String table;
        final int minutes;

        Kind(String table, int minutes) {
            this.table = table;
            this.minutes = minutes;
        }

        Period endingAt(int last) {
            return new Period(this, last - last % minutes, last);
        }
    }

    int day() {
        return Minutes.day(first);
    }

    boolean isFull() {
        return last - first + 1 == kind.minutes;
    }

    /** Whether both are of the same hour or day, however far they reach. */
    boolean hasPlaceOf(Period other) {
        return kind == other.kind && first == other.first;
    }
}
