package hushcount.server.settings;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lengths of time as people write them: "90s", "5m", "1h30m". */
public final class Durations {
    private static final Pattern FORM = Pattern.compile(
            " *(?:(\\d{1,6}) ?d *)?(?:(\\d{1,6}) ?h *)?(?:(\\d{1,6}) ?m *)?(?:(\\d{1,9}) ?s *)?(?:(\\d{1,9}) ?ms *)?");
    private static final List<ChronoUnit> UNITS =
            List.of(ChronoUnit.DAYS, ChronoUnit.HOURS, ChronoUnit.MINUTES, ChronoUnit.SECONDS, ChronoUnit.MILLIS);

    private Durations() {}

    public static Optional<Duration> parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (text.isBlank() || !parts.matches()) {
            return Optional.empty();
        }
        Duration total = Duration.ZERO;
        for (int i = 0; i < UNITS.size(); i++) {
            String amount = parts.group(i + 1);
            total = amount == null ? total : total.plus(Long.parseLong(amount), UNITS.get(i));
        }
        return Optional.of(total);
    }

    public static String format(Duration duration) {
        String text = part(duration.toHours(), "h")
                + part(duration.toMinutesPart(), "m")
                + part(duration.toSecondsPart(), "s")
                + part(duration.toMillisPart(), "ms");
        return text.isEmpty() ? "0s" : text;
    }

    private static String part(long amount, String unit) {
        return amount == 0 ? "" : amount + unit;
    }
}
