package hushcount.server.read;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.privacy.Tallies;
import hushcount.privacy.TallyRule;
import hushcount.privacy.estimate.Waypoints;
import hushcount.privacy.estimate.filter.Estimators;
import hushcount.server.admin.Refusal;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.read.figure.Fetch;
import hushcount.server.read.release.Release;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells the operator when the caps refuse most of the day's events, by the published tallies of the latest release. */
public final class CapFit {
    private static final double MOST_REFUSED_SHARE = 0.6;

    /** A status must come when the counters are down, too. */
    private static final Duration FOR_TALLIES = Duration.ofMillis(500);

    private record Finding(int minute, Optional<String> problem) {}

    private final Environment env;
    private final CounterReader counters;
    private volatile @Nullable Finding latest;

    public CapFit(Environment env, CounterReader counters) {
        this.env = env;
        this.counters = counters;
    }

    /** Empty if the caps fit, or if that cannot be told just now. */
    public Optional<String> problem(View view) {
        Publication published = view.progress().published();
        if (published == null || !(view.standing(published.minute()) instanceof View.Published day)) {
            return Optional.empty();
        }
        Finding finding = latest;
        if (finding == null || finding.minute != published.minute()) {
            try {
                finding = new Finding(published.minute(), examine(new Release(view, day, published.minute())));
            } catch (Refusal unreadable) {
                return Optional.empty();
            }
            latest = finding;
        }
        return finding.problem;
    }

    private Optional<String> examine(Release release) {
        if (!release.parameters().estimation().enabled()) {
            return Optional.empty();
        }
        int minute = Minutes.ofDay(release.minute());
        int midnight = release.minute() - minute;
        int tiers = TallyRule.tiers(release.parameters().versions());
        List<byte[]> keys = Stream.of(false, true)
                .limit(release.calibration().preferredKeys() == null ? 1 : 2)
                .flatMap(preferred -> Tallies.keys(release.parameters(), 0, List.of(), preferred).stream())
                .toList();
        Fetch tallies = new Fetch(
                counters,
                release,
                keys,
                Estimators.tallyMinutes(release.calibration(), minute).map(each -> midnight + each));
        tallies.await(env, FOR_TALLIES);
        double refused = Estimators.ofEveryone(
                        release.calibration(),
                        0,
                        0,
                        (tier, at) -> IntStream.iterate(tier, key -> key < keys.size(), key -> key + tiers)
                                .mapToLong(key -> Objects.requireNonNullElse(tallies.count(key, midnight + at), 0L))
                                .sum(),
                        // Activity decides only whether an estimate is saturated.
                        (_, _) -> 0)
                .total(minute, Waypoints.NONE, 0)
                .refusedShare();
        return refused <= MOST_REFUSED_SHARE ? Optional.empty() : Optional.of(describe(release, refused));
    }

    private static String describe(Release release, double refused) {
        Caps caps = release.calibration().capsAt(0, Minutes.ofDay(release.minute()));
        return String.format(
                Locale.ROOT,
                "The caps do not fit: %,d points and %d per key have refused about %.0f%% of the events of %s. %s",
                caps.points(),
                caps.perKey(),
                100 * refused,
                Minutes.formatDay(Minutes.day(release.minute())),
                caps.selfSet()
                        ? "The next day's are raised as far as the nodes' memory allows. If this stays, add nodes, or see `hushcount plan`."
                        : "Leave caps.points out of the settings, so that they set themselves, or see `hushcount plan`.");
    }
}
