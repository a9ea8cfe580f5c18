package hushcount.server.ingest;

import hushcount.server.view.Schedule;
import java.util.List;

/**
 * What producers are told of each retained or planned day's key fields. Days are counted from 1970.
 *
 * @param days in order
 */
public record PlannedFields(List<OfDay> days, int today) {
    public static final String HTTP_PATH = "/v1/ingest/fields";

    public record OfDay(int day, List<String> fields) {}

    static PlannedFields of(Schedule schedule, int today) {
        return new PlannedFields(
                schedule.days().stream()
                        .map(day -> new OfDay(
                                day.number(),
                                day.plan().calibration().parameters().fields()))
                        .toList(),
                today);
    }

    /** Whether the plans go as far as a day, so that its {@link #nearest} fields stay as they are. */
    public boolean reaches(int day) {
        return !days.isEmpty() && day <= days.getLast().day;
    }

    public boolean lacksToday() {
        return !reaches(today);
    }

    /** The fields of that day, else of the next one that has a plan, else of the last. There must be a day. */
    public List<String> nearest(int day) {
        int index = days.size() - 1;
        while (index > 0 && days.get(index - 1).day >= day) {
            index--;
        }
        return days.get(index).fields;
    }
}
