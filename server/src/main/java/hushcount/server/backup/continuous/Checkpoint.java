package hushcount.server.backup.continuous;

import hushcount.formats.Minutes;
import hushcount.server.bucket.Bucket;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A day as the store holds it, up to one release. It is two objects: an index of the counter shards' files, which nodes can open,
 * and the plan with the day's secret, which only the authority's key opens. The plan is written last.
 *
 * @param history tells apart the days of clusters that were created again from the same folders
 * @param closed whether the day ended with that release
 */
public record Checkpoint(int minute, String history, boolean closed) implements Comparable<Checkpoint> {
    public static final String FOLDER = "days/";
    private static final Pattern PLAN = Pattern.compile(
            FOLDER + "(\\d{4}-\\d\\d-\\d\\d)\\.(\\p{XDigit}+)\\.(\\d\\d)(\\d\\d)\\.(open|closed)\\.plan");
    private static final Comparator<Checkpoint> ORDER = Comparator.comparingInt(Checkpoint::minute)
            .thenComparing(Checkpoint::closed)
            .thenComparing(Checkpoint::history);

    /** The oldest first. */
    public static NavigableSet<Checkpoint> listIn(Bucket bucket) throws IOException {
        return listIn(bucket, "");
    }

    public static NavigableSet<Checkpoint> listIn(Bucket bucket, String dayName) throws IOException {
        return among(bucket.list(FOLDER + dayName).keySet());
    }

    public static NavigableSet<Checkpoint> among(Collection<String> objectNames) {
        NavigableSet<Checkpoint> found = new TreeSet<>();
        for (String name : objectNames) {
            Matcher parts = PLAN.matcher(name);
            if (parts.matches()) {
                Instant time = Instant.parse("%sT%s:%s:00Z".formatted(parts.group(1), parts.group(3), parts.group(4)));
                found.add(new Checkpoint(
                        Minutes.of(time.toEpochMilli()),
                        parts.group(2),
                        parts.group(5).equals("closed")));
            }
        }
        return found;
    }

    @Override
    public int compareTo(Checkpoint other) {
        return ORDER.compare(this, other);
    }

    public int day() {
        return Minutes.day(minute);
    }

    /** The same for all checkpoints of one day and history. */
    public String dayName() {
        return dayName(day(), history);
    }

    static String dayName(int day, String history) {
        return Minutes.formatDay(day) + "." + history;
    }

    static int dayOf(String dayName) {
        return Math.toIntExact(
                LocalDate.parse(dayName.substring(0, dayName.indexOf('.'))).toEpochDay());
    }

    public String planName() {
        return name() + ".plan";
    }

    String indexName() {
        return name() + ".index";
    }

    private String name() {
        int ofDay = Minutes.ofDay(minute);
        return String.format(
                Locale.ROOT, "%s%s.%02d%02d.%s", FOLDER, dayName(), ofDay / 60, ofDay % 60, closed ? "closed" : "open");
    }
}
