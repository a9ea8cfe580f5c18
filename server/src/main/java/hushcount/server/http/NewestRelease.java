package hushcount.server.http;

import hushcount.formats.Minutes;
import hushcount.privacy.KeySpec;
import hushcount.server.read.release.Cadence;
import hushcount.server.read.release.LocalDays;
import hushcount.server.read.release.Release;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The release that a request means if it names none. That is the newest of its hourly or daily rollup, if the rollup can answer
 * the whole question there, and otherwise the cluster's.
 *
 * @param fields of the key that is asked for
 */
record NewestRelease(Reply reply, Release latest, Set<String> fields) {
    /** @param since the start of a period that ends there, as the request gives it */
    Release since(@Nullable String since, LocalTimes times) {
        return ofRollupIf(end -> since == null || canStartAt(times.startOfPeriod(since, end), end));
    }

    /** For the end of a series, which has periods or else steps. */
    Release ofSeries(@Nullable Integer from, @Nullable Cadence per, int step, LocalDays days) {
        return ofRollupIf(end -> {
            int first = from != null ? from : days.startOfDayAt(end.minute());
            return first <= end.minute()
                    && (per == null
                            ? isWhole(first + 1) && isWhole(step)
                            : isWhole(per.startOf(first, days)) && isWhole(per.leastMinutes()));
        });
    }

    private boolean canStartAt(int minute, Release end) {
        return minute <= end.minute() && isWhole(minute);
    }

    private boolean isWhole(int minutes) {
        return minutes % rollup().minutesPerRelease() == 0;
    }

    private KeySpec rollup() {
        return latest.keys().namedBy(fields).orElseThrow();
    }

    /** An answer that is taken back to an earlier release says so, or it would pass for the latest. */
    private Release ofRollupIf(Predicate<Release> answers) {
        Release newest = latest.newestOf(fields);
        if (newest.minute() == latest.minute() || !answers.test(newest)) {
            return latest;
        }
        reply.header("Hushcount-Rollup", rollup().rule().publishing().name().toLowerCase(Locale.ROOT));
        reply.header("Hushcount-Latest", Minutes.format(latest.minute()));
        return newest;
    }
}
