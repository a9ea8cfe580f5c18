package hushcount.server.read;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Estimation;
import hushcount.privacy.KeySpec;
import hushcount.privacy.ListingLadder;
import hushcount.privacy.Parameters;
import hushcount.privacy.Rise;
import hushcount.privacy.RollupRule;
import hushcount.privacy.adaptive.Guarantee;
import hushcount.server.admin.Refusal;
import hushcount.server.read.release.Releases;
import hushcount.server.view.Day;
import hushcount.server.view.Progress;
import hushcount.server.view.Schedule;
import hushcount.server.view.SpentBudget;
import hushcount.server.view.View;
import hushcount.server.view.View.Unreadable;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The public parameters of days. Each member is named here, so that a day's secret cannot slip in. */
public final class PrivacyReport {
    private final Releases releases;

    public PrivacyReport(Releases releases) {
        this.releases = releases;
    }

    /** The day of the next release, or of the latest if the next has no plan yet. */
    public int today() {
        View view = releases.view();
        int next = view.progress().nextMinute();
        return Minutes.day(view.schedule().day(Minutes.day(next)).isPresent() ? next : next - 1);
    }

    public Map<String, Object> ofDay(int number) {
        Day day = day(number);
        Calibration calibration = day.plan().calibration();
        Parameters parameters = calibration.parameters();
        Map<String, Object> report = new LinkedHashMap<>();
        report.put("day", Minutes.formatDay(number));
        report.put("epsilon", parameters.epsilon());
        report.put("delta", parameters.delta());
        report.put("lookups", parameters.lookups().name().toLowerCase(Locale.ROOT));
        report.put("estimate", describe(parameters.estimation()));
        report.putAll(describe(calibration, 0));
        report.put(
                "rollups",
                IntStream.range(1, parameters.keys().size())
                        .mapToObj(index -> describe(calibration, index))
                        .toList());
        report.put("caps_may_rise", parameters.caps().largestRise() > 1);
        report.put(
                "rises",
                calibration.rises().stream().map(rise -> describe(day, rise)).toList());
        report.put("known_keys", day.plan().knownKeys() != null);
        ListingLadder ladder = day.plan().listingLadder();
        if (ladder != null && day.plan().knownKeys() != null) {
            report.put("known_key_stddevs", ladder.thresholdWithoutPast());
        }
        report.put("mean_price", parameters.caps().meanPrice());
        report.put("paced", parameters.caps().paced());
        report.put("preferred_keys", day.plan().calibration().preferredKeys() != null);
        report.put("cap_rule_version", calibration.versions().capRule());
        report.put("estimator_version", calibration.versions().estimator());
        report.put("lateness_seconds", day.lateness().limit().toSeconds());
        if (day.lateness().wholeDay()) {
            report.put("accepts_whole_day", true);
        }
        report.put("earliness_seconds", day.earliness().toSeconds());
        return report;
    }

    /**
     * What the days from one to another add up to, deleted and lost ones too, for a listener who was active on each.
     *
     * @param until null for all days so far
     */
    public Map<String, Object> ofDays(@Nullable Integer from, @Nullable Integer until, long nowMillis) {
        OptionalInt afterLoss = lastDayOfLostHistory(nowMillis);
        int to = until != null ? until : afterLoss.orElseGet(this::today);
        if (from != null && to < from) {
            throw new Refusal(400, "from must not be after to.");
        }
        if (afterLoss.isEmpty() && (until == null || until > today())) {
            releases.requireCheckedStart();
        }
        View view = releases.viewOfImports(from == null ? 0 : Minutes.firstOf(from), Minutes.lastOf(to));
        int lastEnded = Minutes.day(view.progress().nextMinute()) - 1;
        boolean mayHaveForgotten = afterLoss.isPresent() || view.mayHaveForgottenDays();
        boolean mayLackImports = from != null && mayHaveForgotten;
        if ((to < firstDayThatMayHaveSpent(view, to) && !mayLackImports) || to > afterLoss.orElse(lastEnded)) {
            var _ = day(to); // Refuses a day before the cluster, or one without a plan yet.
            view = releases.view();
        }
        int earliest = firstDayThatMayHaveSpent(view, to);
        // A cluster that lost every disk may not know when it began.
        int firstCharged =
                from == null ? earliest : view.schedule().firstPossibleMinute() == 0 ? from : Math.max(from, earliest);
        return account(
                view,
                from != null && mayLackImports ? from : firstCharged,
                firstCharged,
                to,
                from == null && mayHaveForgotten);
    }

    /**
     * Nothing is known of the days before the first that is charged, not even that the cluster ran on them.
     *
     * @param mayBeginLate whether all days were asked for, and an import before the first may be lost
     */
    private static Map<String, Object> account(View view, int first, int firstCharged, int to, boolean mayBeginLate) {
        SpentBudget spent = view.schedule().spent();
        Set<Integer> doubted = view.unrecordedDaysThrough(to).boxed().collect(Collectors.toSet());
        int[] mayHaveRun = IntStream.rangeClosed(first, to)
                .filter(day ->
                        day >= view.firstLiveDay() || spent.byDay().containsKey(day) || !view.hasUnbrokenHistory())
                .toArray();
        List<String> unrecorded = IntStream.of(mayHaveRun)
                .filter(day -> doubted.contains(day) || !spent.byDay().containsKey(day))
                .mapToObj(Minutes::formatDay)
                .toList();
        Map<String, Object> report = new LinkedHashMap<>();
        report.put("from", Minutes.formatDay(first));
        report.put("to", Minutes.formatDay(to));
        report.put("days", to - first + 1);
        Guarantee together = Guarantee.ofDays(IntStream.of(mayHaveRun)
                .filter(day -> day >= firstCharged)
                .boxed()
                .flatMap(day -> spent.charges(day, day).stream())
                .toList());
        report.put("epsilon", together.epsilon());
        report.put("delta", together.delta());
        List<String> onWord = view.schedule().daysOnWord().stream()
                .filter(day -> day >= first && day <= to)
                .map(Minutes::formatDay)
                .toList();
        report.put("complete", unrecorded.isEmpty() && onWord.isEmpty() && !mayBeginLate);
        report.put("unrecorded_days", unrecorded);
        report.put("days_on_operators_word", onWord);
        return report;
    }

    private static int firstDayThatMayHaveSpent(View view, int lastDay) {
        return Stream.concat(
                        view.unrecordedDaysThrough(lastDay).boxed(), view.schedule().spent().byDay().keySet().stream())
                .reduce(Integer.MAX_VALUE, Math::min);
    }

    /** While the cluster is halted for a history that it may have lost, that may have run until now. */
    private OptionalInt lastDayOfLostHistory(long nowMillis) {
        View view = releases.view();
        Progress progress = view.progress();
        if (!progress.halted()
                || !(progress.rolledBack()
                        || progress.copied()
                        || progress.holds(Progress.Hold.RESTORED)
                        || progress.holds(Progress.Hold.UNBEGUN))) {
            return OptionalInt.empty();
        }
        return IntStream.concat(
                        IntStream.of(
                                today(), Minutes.day(Minutes.of(nowMillis)), Minutes.day(progress.lostThroughMinute())),
                        view.schedule().expired().stream().mapToInt(Schedule.Spending::lastDay))
                .max();
    }

    private Day day(int number) {
        View view = releases.viewOfImports(Minutes.firstOf(number), Minutes.lastOf(number));
        String subject = "The day " + Minutes.formatDay(number);
        if (view.standing(Minutes.lastOf(number)) == Unreadable.IMPORTABLE) {
            throw Releases.refusal(Unreadable.IMPORTABLE, subject);
        }
        if (number < Minutes.day(view.firstPossibleMinute())) {
            throw Releases.refusal(Unreadable.NEVER, subject);
        }
        if (number < view.schedule().firstReadableDay()) {
            throw Releases.refusal(Unreadable.PAST_RETENTION, subject);
        }
        Optional<Day> known = view.schedule().day(number);
        if (known.isEmpty() && number < Minutes.day(view.progress().nextMinute())) {
            Releases.requireKnown(view, Minutes.lastOf(number));
        }
        return known.or(() -> releases.freshView().schedule().day(number))
                .orElseThrow(() ->
                        new Refusal(404, subject + " has no plan. A day's plan is fixed an hour before it starts."));
    }

    private static Map<String, @Nullable Object> describe(Caps caps) {
        Map<String, @Nullable Object> report = new LinkedHashMap<>();
        report.put("points", caps.points());
        report.put("per_key", caps.perKey());
        report.put("per_hour", caps.perHour() == 0 ? null : caps.perHour());
        report.put("repeats", caps.repeats().name().toLowerCase(Locale.ROOT));
        report.put("self_set", caps.selfSet());
        return report;
    }

    private static Map<String, Object> describe(Day day, Rise rise) {
        Caps caps = day.plan().calibration().capsAt(0, rise.minute());
        Map<String, Object> report = new LinkedHashMap<>();
        report.put("from", Minutes.format(Minutes.firstOf(day.number()) + rise.minute()));
        report.put("points", caps.points());
        report.put("per_key", caps.perKey());
        return report;
    }

    private static Map<String, Object> describe(Estimation estimation) {
        Map<String, Object> report = new LinkedHashMap<>();
        report.put("share", estimation.share());
        report.put("by", estimation.by());
        return report;
    }

    private static Map<String, Object> describe(Calibration calibration, int keyIndex) {
        KeySpec key = calibration.parameters().keys().get(keyIndex);
        DoubleSummaryStatistics stddev = IntStream.range(0, Minutes.PER_DAY)
                .mapToDouble(minute -> calibration.stddev(keyIndex, minute))
                .summaryStatistics();
        var threshold = IntStream.range(0, Minutes.PER_DAY)
                .mapToLong(minute -> calibration.threshold(keyIndex, minute))
                .summaryStatistics();
        Map<String, Object> report = new LinkedHashMap<>();
        report.put("key", key.fields());
        report.put("share", key.share());
        report.put("caps", describe(calibration.parameters().capsOf(keyIndex)));
        if (!key.rule().equals(RollupRule.PLAIN)) {
            report.put("from_catalogue", key.rule().fromCatalogue());
            // A filter's values may name a label or an unreleased album, which a token's scope would hide. Types do
            // not.
            report.put("filtered_by", key.rule().where().keySet());
            Optional.ofNullable(key.rule().where().get("type")).ifPresent(types -> report.put("types", types));
            report.put("publish", key.rule().publishing().name().toLowerCase(Locale.ROOT));
        }
        report.put("floor", calibration.floor(keyIndex));
        report.put("min_stddev", stddev.getMin());
        report.put("max_stddev", stddev.getMax());
        report.put("min_threshold", threshold.getMin());
        report.put("max_threshold", threshold.getMax());
        return report;
    }
}
