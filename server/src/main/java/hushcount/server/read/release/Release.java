package hushcount.server.read.release;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** A published minute, with what it takes to read it. */
public record Release(View view, View.Published day, int minute) {
    /** A day's newest release up to a minute, if it has one. */
    static Optional<Release> newestOf(View view, int day, int latest) {
        return view.newestOf(day)
                .map(newest -> new Release(
                        view, newest, Math.min(latest, newest.proof().minute())))
                .filter(release -> release.minute() >= release.firstOfDay());
    }

    /** The last of these releases on each of their days, the latest day first. */
    public static List<Release> lastOfEachDay(List<Release> releases) {
        Map<Integer, Release> byDay = new TreeMap<>(Comparator.reverseOrder());
        releases.forEach(release -> byDay.merge(
                Minutes.day(release.minute), release, BinaryOperator.maxBy(Comparator.comparingInt(Release::minute))));
        return List.copyOf(byDay.values());
    }

    /** The most minutes after its own in which this release's day counts an event of that minute. */
    public int latenessMinutesOf(int ownMinute) {
        return day.day().lateness().wholeDay() && Minutes.day(ownMinute) == Minutes.day(minute)
                ? Minutes.PER_DAY
                : limitMinutes();
    }

    /** The longest delay of an event that its day has counted so far. */
    public int longestDelayMinutes() {
        return Math.max(limitMinutes(), day.day().lateness().wholeDay() ? Minutes.ofDay(minute) : 0);
    }

    /** The delay that its day accepts of any event, also of yesterday's. */
    public int limitMinutes() {
        return (int) Math.ceilDiv(
                day.day().lateness().limit().toMillis(), Duration.ofMinutes(1).toMillis());
    }

    /** The first published minute of its day. */
    public int firstOfDay() {
        return day.day().firstMinute();
    }

    public int firstReadOfDay() {
        return day.day().firstReadMinute();
    }

    /** Before a day's first minute, its values are noise around zero. The newest estimator reads them, to take that noise out. */
    public int firstWithValues() {
        return parameters().versions().scalesBySpan() ? Minutes.firstOf(Minutes.day(minute)) : firstReadOfDay();
    }

    public Topology topology() {
        return view.topology();
    }

    public Calibration calibration() {
        return day.day().plan().calibration();
    }

    public Parameters parameters() {
        return calibration().parameters();
    }

    /** Of all its day's keys and rollups. */
    public List<String> fields() {
        return parameters().fields();
    }

    /** By key index. */
    public List<List<String>> keyFields() {
        return keys().fieldsByIndex();
    }

    /**
     * The newest release, up to this one, of the hourly or daily rollup with these fields. It is this one for any other key, and if the
     * rollup has had none.
     */
    public Release newestOf(Set<String> fields) {
        int step = keys().namedBy(fields).map(KeySpec::minutesPerRelease).orElse(1);
        int newest = minute - (minute + 1) % step;
        return newest < minute
                        && view.standing(newest) instanceof View.Published earlier
                        && new DayKeys(earlier.day()).namedBy(fields).isPresent()
                ? new Release(view, earlier, newest)
                : this;
    }

    /** Whether its day has a key or rollup of these fields, and that has a value in this minute. */
    public boolean publishes(Set<String> fields) {
        return keys().has(fields) && keys().specs().get(keys().keyIndex(fields)).isPublishedAt(minute);
    }

    public DayKeys keys() {
        return new DayKeys(day.day());
    }
}
