package hushcount.cli.privacy;

import com.fasterxml.jackson.annotation.JsonInclude;
import hushcount.cli.api.Failure;
import hushcount.privacy.Budget;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.Allowance;
import hushcount.privacy.adaptive.Guarantee;
import hushcount.privacy.adaptive.PossiblePlans;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/** The guarantee of so many days under the same settings, if each gets the costliest plan that those allow. */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
@JsonInclude(JsonInclude.Include.NON_NULL)
record Forecast(
        int days,
        double dailyEpsilon,
        double dailyDelta,
        double epsilon,
        double delta,
        @Nullable Fit within) {
    static final int MOST_DAYS = 3660;

    /**
     * The largest daily budget that a ceiling of this epsilon accepts.
     *
     * @param noiseFactor its noise over that of the present settings, at the same caps
     */
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    record Fit(double epsilon, double dailyEpsilon, double noiseFactor) {}

    static Forecast of(PossiblePlans plans, int days, @Nullable Double within) {
        Parameters settings = plans.settings();
        Guarantee total = plans.guaranteeOf(days);
        return new Forecast(
                days,
                settings.epsilon(),
                settings.delta(),
                total.epsilon(),
                days * settings.delta(),
                within == null ? null : fit(plans, days, within));
    }

    private static Fit fit(PossiblePlans plans, int days, double epsilon) {
        Parameters settings = plans.settings();
        double daily = new Allowance(epsilon, days, settings.delta())
                .largestEpsilonFor(plans)
                .orElseThrow(() -> new Failure(
                        "no daily epsilon that these caps allow keeps " + days + " days within " + epsilon));
        return new Fit(
                epsilon,
                daily,
                Budget.of(settings.withEpsilon(daily)).multiplier()
                        / Budget.of(settings).multiplier());
    }

    String describe() {
        String total = "At epsilon %s and delta %s a day, %s to epsilon %s and delta %s."
                .formatted(
                        upper(dailyEpsilon),
                        upper(dailyDelta),
                        days == 1 ? "1 day comes" : days + " days add up",
                        upper(epsilon),
                        upper(delta));
        return within == null
                ? total
                : total
                        + String.format(
                                Locale.ROOT,
                                "%nTo stay within %s, set privacy.epsilon = %s. The noise is then %.2f times the present one.",
                                upper(within.epsilon()),
                                upper(within.dailyEpsilon()),
                                within.noiseFactor());
    }

    /** A bound is rounded up, once the last bits that arithmetic has left are gone. */
    private static String upper(double bound) {
        BigDecimal rounded = BigDecimal.valueOf(bound)
                .round(new MathContext(12))
                .round(new MathContext(3, RoundingMode.CEILING))
                .stripTrailingZeros();
        return bound < 1e-3 ? rounded.toString().toLowerCase(Locale.ROOT) : rounded.toPlainString();
    }
}
