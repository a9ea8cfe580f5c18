package hushcount.server.read.release;

import com.fasterxml.jackson.annotation.JsonProperty;
import hushcount.formats.Minutes;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Publishing;
import hushcount.server.view.Day;
import hushcount.server.view.View;
import hushcount.server.view.View.Unreadable;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * All that the cluster has published, in outline. Imports and restores add earlier days, and a loss can shorten one, so a reader
 * who keeps a copy compares it with this. openapi.yaml describes the members.
 */
public record PublishedDays(
        String cluster,
        @JsonProperty("sees_ahead") boolean seesAhead,
        @JsonProperty("expired_through") @Nullable String expiredThrough,
        @JsonProperty("in_doubt") @Nullable String inDoubt,
        List<Outline> days) {

    /** One day that has a release. */
    public record Outline(
            @JsonProperty("first_minute") String firstMinute,
            @JsonProperty("last_minute") String lastMinute,
            boolean ended,
            @JsonProperty("given_up") boolean givenUp,
            List<Key> keys) {}

    /** A filter's values may name what a scope hides, so it has only their fields. */
    public record Key(
            List<String> fields,
            @JsonProperty("minutes_per_release") int minutesPerRelease,
            @JsonProperty("from_catalogue") boolean fromCatalogue,
            @JsonProperty("filtered_by") List<String> filteredBy) {}

    /** The view must be fresh. */
    public static PublishedDays in(View view, int firstDay, String cluster, boolean seesAhead) {
        int lastExpired = view.schedule().firstReadableDay() - 1;
        boolean hasExpired = view.standing(Minutes.lastOf(lastExpired)) == Unreadable.PAST_RETENTION;
        Optional<Integer> inDoubt = view.progress().halted() && !view.latestKnown()
                ? Optional.of(Minutes.day(view.progress().nextMinute()))
                : view.newestDayInDoubt();
        return new PublishedDays(
                cluster,
                seesAhead,
                hasExpired ? Minutes.formatDay(lastExpired) : null,
                inDoubt.map(Minutes::formatDay).orElse(null),
                view.schedule().days().stream()
                        .filter(day -> day.number() >= firstDay)
                        .flatMap(day -> view.newestOf(day.number()).stream())
                        .filter(newest -> view.standing(newest.proof().minute()) instanceof View.Published)
                        .map(newest ->
                                outline(view, newest.day(), newest.proof().minute()))
                        .toList());
    }

    private static Outline outline(View view, Day day, int last) {
        return new Outline(
                Minutes.format(day.firstMinute()),
                Minutes.format(last),
                last == Minutes.lastOf(day.number()) || view.standing(last + 1) == Unreadable.ABANDONED,
                !day.givenUpShards().isEmpty() || day.pricesGivenUp(),
                new DayKeys(day)
                        .specs().stream()
                                .filter(spec -> spec.rule().publishing() != Publishing.WATCHED)
                                .map(PublishedDays::describe)
                                .toList());
    }

    private static Key describe(KeySpec spec) {
        return new Key(
                spec.fields(),
                spec.minutesPerRelease(),
                !spec.rule().fromCatalogue().isEmpty(),
                List.copyOf(spec.rule().where().keySet()));
    }
}
