package hushcount.server.read.release;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A published minute, with what it takes to read it. */
public record Release(View view, View.Published day, int minute) {
    /** A day's newest release up to a minute, if it has one. */
    static Optional<Release> newestOf(View view, int day, int latest) {
        return view.newestOf(day)
                .map(newest -> new Release(
                        view, newest, Math.min(latest, newest.proof().minute())))
                .filter(release -> release.minute() >= release.firstOfDay());
    }

    /** The most minutes after its own in which its day counts an event. */
    public int latenessMinutes() {
        return (int) Math.ceilDiv(
                day.day().lateness().toMillis(), Duration.ofMinutes(1).toMillis());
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
     *
     * @param length of the period that is to end there, or 0. One that the rollup cannot cover also stays at this release.
     */
    public Release newestOf(Set<String> fields, int length) {
        int step = keys().namedBy(fields).map(KeySpec::minutesPerRelease).orElse(1);
        int newest = minute - (minute + 1) % step;
        return newest < minute
                        && length % step == 0
                        && view.standing(newest) instanceof View.Published earlier
                        && new DayKeys(earlier.day()).namedBy(fields).isPresent()
                ? new Release(view, earlier, newest)
                : this;
    }

    public DayKeys keys() {
        return new DayKeys(day.day());
    }
}
