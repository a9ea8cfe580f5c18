package hushcount.cli.plan;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What one setting gives a whole audience.
 *
 * @param eventsByHour the raw events of each UTC hour
 * @param estimateBias by what share the listed keys' estimates add up to more than their raw counts, at the day's end
 * @param ofEstimates where the useful share of estimates lies
 */
record Outlook(
        Forecast forecast,
        Calibration calibration,
        List<Long> eventsByHour,
        double estimateBias,
        ShareRange ofEstimates,
        ShareRange ofCounts) {
    Parameters parameters() {
        return forecast.parameters();
    }

    /** Those that the day ends with. */
    Caps caps() {
        return calibration.capsAt(0, Minutes.PER_DAY - 1);
    }

    /** Analysts read both columns, so both count alike. Without estimates the two shares are the same. */
    double score() {
        return (forecast.usefulShare() + forecast.usefulShareOfCounts()) / 2;
    }

    long events() {
        return eventsByHour.stream().mapToLong(Long::longValue).sum();
    }

    /** Whether every busy hour counts at least a third as large a share of its events as the whole day does. */
    boolean keepsMoving() {
        long busy = events() / 100;
        return IntStream.range(0, eventsByHour.size())
                .filter(hour -> eventsByHour.get(hour) > busy)
                .allMatch(hour -> 3 * (1 - forecast.cappedByHour().get(hour)) >= 1 - forecast.cappedShare());
    }
}
