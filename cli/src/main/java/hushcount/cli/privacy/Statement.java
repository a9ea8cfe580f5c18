package hushcount.cli.privacy;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Status;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/**
 * What a cluster says of some days, for an auditor.
 *
 * @param issued by the cluster's clock
 * @param budget as {@code GET /v1/privacy/budget} gives it. It begins no earlier than the cluster, unless imports may be lost.
 * @param changes the audit log's entries of those days
 * @param oldestChange in the whole log, which forgets its oldest entries once it is full; null if it is empty
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
record Statement(
        String cluster,
        Instant issued,
        JsonNode budget,
        List<Day> days,
        List<JsonNode> changes,
        @Nullable Instant oldestChange) {
    static final int MOST_DAYS = 366;

    /**
     * One day's budget.
     *
     * @param recorded false if its settings were lost or it had none, so that its budget may be too small
     * @param onOperatorsWord whether it was published twice, under a second budget, if one of the orders was wrong
     * @param counts "kept", "expired" once they are past the retention, or "absent" if the cluster has no plan of the day
     */
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    record Day(LocalDate day, double epsilon, double delta, boolean recorded, boolean onOperatorsWord, String counts) {}

    static Statement of(Api api, LocalDate from, LocalDate to) {
        Status status = api.status();
        Instant now = status.clock();
        if (now == null || (status.withheld() != null && status.withheld().halted())) {
            throw new Failure("the cluster is halted or cannot tell the time, so its account may be an old one");
        }
        JsonNode budget = budgetOf(api, from, to);
        List<Day> days = LocalDate.parse(budget.required("from").asString())
                .datesUntil(to.plusDays(1))
                .map(day -> describe(api, day))
                .toList();
        List<JsonNode> log = api.admin(new AdminRequest.AuditLog())
                .required("entries")
                .valueStream()
                .toList();
        List<JsonNode> changes = log.stream()
                .filter(entry -> {
                    LocalDate day = LocalDate.ofInstant(timeOf(entry), ZoneOffset.UTC);
                    return !day.isBefore(from) && !day.isAfter(to);
                })
                .toList();
        return new Statement(
                status.cluster(), now, budget, days, changes, log.isEmpty() ? null : timeOf(log.getFirst()));
    }

    private static Day describe(Api api, LocalDate day) {
        JsonNode budget = budgetOf(api, day, day);
        Api.Response plan = api.read("/v1/privacy?day=" + day);
        String counts = switch (plan.status()) {
            case 200 -> "kept";
            case 410 -> "expired";
            case 404 -> "absent";
            default -> throw plan.refusal();
        };
        return new Day(
                day,
                budget.required("epsilon").asDouble(),
                budget.required("delta").asDouble(),
                budget.required("unrecorded_days").isEmpty(),
                !budget.path("days_on_operators_word").isEmpty(),
                counts);
    }

    private static JsonNode budgetOf(Api api, LocalDate from, LocalDate to) {
        return api.read("/v1/privacy/budget?from=" + from + "&to=" + to).require();
    }

    private static Instant timeOf(JsonNode entry) {
        return Instant.parse(entry.required("time").asString());
    }
}
