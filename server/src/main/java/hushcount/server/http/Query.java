package hushcount.server.http;

import hushcount.formats.Minutes;
import hushcount.formats.input.Rfc3339;
import hushcount.formats.output.RowFormat;
import hushcount.server.admin.Refusal;
import hushcount.server.read.Selection;
import hushcount.server.read.release.Cadence;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Releases;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.util.UrlEncoded;
import org.jspecify.annotations.Nullable;

/**
 * A request's parameters. Options are taken out one by one, and what remains are key fields. Where a key field has an
 * option's name, the name means the field, and the option is written with an underscore in front.
 */
final class Query {
    static final String LATEST = "latest";
    private static final Pattern STEP = Pattern.compile("([1-9][0-9]{0,5})([mhdw]?)");
    private static final Pattern WEEKS_OR_MONTHS = Pattern.compile("([1-9][0-9]{0,5})(w|mo)");
    private static final Pattern DAY = Pattern.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}");
    private static final Pattern LOST_PLUS = Pattern.compile("(?<=.{16}) (?=[0-9]{2}:[0-9]{2}$)");
    /** Keeps minutes, and their differences, within an int. It is in the year 3871. */
    private static final int FARTHEST_MINUTE = 1_000_000_000;

    private final Map<String, String> left = new LinkedHashMap<>();
    private final Set<String> keyFields;

    Query(Exchange exchange, Set<String> keyFields) {
        this.keyFields = keyFields;
        String text = Objects.requireNonNullElse(exchange.request().getHttpURI().getQuery(), "");
        try {
            UrlEncoded.decodeUtf8To(text, 0, text.length(), this::put, false, false, false);
        } catch (IllegalArgumentException e) {
            throw new Refusal(400, "The query is not percent-encoded UTF-8.");
        }
    }

    /** Of the options in a request's body. */
    Query(Map<String, String> options) {
        keyFields = Set.of();
        left.putAll(options);
    }

    private void put(String name, String value) {
        if (left.put(name, value) != null) {
            throw new Refusal(400, "The query gives \"" + name + "\" twice.");
        }
    }

    @Nullable
    String option(String name) {
        return left.containsKey("_" + name) || keyFields.contains(name) ? left.remove("_" + name) : left.remove(name);
    }

    /** The parameters that no option has taken. */
    Map<String, String> fields() {
        return left;
    }

    void requireNoMore() {
        if (!left.isEmpty()) {
            throw new Refusal(
                    400,
                    "This request takes no parameter \""
                            + left.keySet().iterator().next() + "\".");
        }
    }

    /** Takes all that remains, so it comes last. */
    Selection selection() {
        List<String> key = names("key");
        String search = Objects.requireNonNullElse(option("search"), "");
        List<String> without = Objects.requireNonNullElse(names("without"), List.of());
        left.forEach((name, value) -> {
            if (value.isEmpty()) {
                throw new Refusal(
                        400, "The filter \"" + name + "\" must not be empty. Leave it out to get every value.");
            }
            if (without.contains(name)) {
                throw new Refusal(400, "Give \"" + name + "\" as a filter or in without, not both.");
            }
        });
        Map<String, String> filters = new LinkedHashMap<>(left);
        without.forEach(name -> filters.put(name, ""));
        return new Selection(key == null ? null : Set.copyOf(key), filters, search);
    }

    /** Apart by commas. */
    @Nullable
    List<String> names(String name) {
        String text = option(name);
        return text == null ? null : List.of(text.split(",", -1));
    }

    RowFormat format(RowFormat usual) {
        String name = option("format");
        for (RowFormat format : RowFormat.values()) {
            if (name == null ? format == usual : format.extension().equalsIgnoreCase(name)) {
                return format;
            }
        }
        throw new Refusal(400, "format must be json, ndjson, csv or parquet.");
    }

    int integer(String name, int usual) {
        String text = option(name);
        if (text != null && !text.matches("[1-9][0-9]{0,8}")) {
            throw new Refusal(400, name + " must be a whole number from 1 to 999,999,999.");
        }
        return text == null ? usual : Integer.parseInt(text);
    }

    boolean flag(String name) {
        String text = Objects.requireNonNullElse(option(name), "false");
        if (!text.equals("true") && !text.equals("false")) {
            throw new Refusal(400, name + " must be true or false.");
        }
        return text.equals("true");
    }

    @Nullable
    Integer minutes(String name) {
        String text = option(name);
        return text == null ? null : minutes(name, text);
    }

    @Nullable
    Cadence cadence(String name) {
        String text = option(name);
        if (text == null) {
            return null;
        }
        Matcher calendar = WEEKS_OR_MONTHS.matcher(text);
        return calendar.matches()
                ? new Cadence(
                        Integer.parseInt(calendar.group(1)),
                        calendar.group(2).equals("w") ? Cadence.Unit.WEEKS : Cadence.Unit.MONTHS)
                : new Cadence(minutes(name, text), Cadence.Unit.MINUTES);
    }

    private static int minutes(String name, String text) {
        Matcher step = STEP.matcher(text);
        if (!step.matches()) {
            throw new Refusal(400, name + " must be whole minutes, hours, days or weeks, such as 15m, 1h or 1d.");
        }
        return lengthOf(step);
    }

    private static int lengthOf(Matcher step) {
        long minutes = Long.parseLong(step.group(1))
                * switch (step.group(2)) {
                    case "w" -> 7 * Minutes.PER_DAY;
                    case "d" -> Minutes.PER_DAY;
                    case "h" -> 60;
                    default -> 1;
                };
        return (int) Math.min(minutes, FARTHEST_MINUTE);
    }

    /** Null unless it is a length of time with its unit, such as 1h. */
    private static @Nullable Integer length(String text) {
        Matcher length = STEP.matcher(text);
        return length.matches() && !length.group(2).isEmpty() ? lengthOf(length) : null;
    }

    /** The time up to a release: of some length, from the start of a date, or after an earlier minute. */
    static @Nullable Period since(@Nullable String text, Release release) {
        if (text == null) {
            return null;
        }
        Integer length = DAY.matcher(text).matches()
                ? Integer.valueOf(release.minute() + 1 - Minutes.firstOf(day("since", text)))
                : length(text);
        return length != null
                ? Period.ofLength(length, release)
                : Period.since(Objects.requireNonNull(minute("since", text)), release);
    }

    /** How long before a release an earlier period ends, which is given as that length or as its last minute. */
    static int against(String text, Release release) {
        Integer length = length(text);
        return length != null ? length : release.minute() - Objects.requireNonNull(minute("against", text));
    }

    @Nullable
    Integer day(String name) {
        String text = option(name);
        return text == null ? null : day(name, text);
    }

    private static int day(String name, String text) {
        long millis = DAY.matcher(text).matches() ? Rfc3339.parseMillis(text + "T00:00Z") : Rfc3339.MALFORMED;
        if (millis == Rfc3339.MALFORMED) {
            throw new Refusal(400, name + " must be a date, such as 2026-03-06.");
        }
        return Minutes.day(minuteWithinReach("The day " + text, millis));
    }

    /** The minute that a time falls in, or a date's first. */
    @Nullable
    Integer from(Releases releases) {
        return time("from", releases, 0);
    }

    /** The minute that a time falls in, or a date's last. */
    @Nullable
    Integer to(Releases releases) {
        return time("to", releases, Minutes.PER_DAY - 1);
    }

    private @Nullable Integer time(String name, Releases releases, int minuteOfDate) {
        String text = option(name);
        if (text == null) {
            return null;
        }
        if (DAY.matcher(text).matches()) {
            return Minutes.firstOf(day(name, text)) + minuteOfDate;
        }
        return text.equals(LATEST) ? releases.latest().minute() : minuteOf(millis(name, text));
    }

    /** A minute, named by its start, or a date's last. */
    static @Nullable Integer minute(String name, @Nullable String text) {
        if (text == null) {
            return null;
        }
        if (DAY.matcher(text).matches()) {
            return Minutes.lastOf(day(name, text));
        }
        long millis = millis(name, text);
        int minute = minuteWithinReach("The minute " + text, millis);
        if (millis % Minutes.MILLIS != 0) {
            throw new Refusal(400, name + " must be the start of a minute, such as " + Minutes.format(minute) + ".");
        }
        return minute;
    }

    static long millis(String name, String text) {
        // An offset's plus sign that was not percent-encoded arrives as a space.
        long millis = Rfc3339.parseMillis(LOST_PLUS.matcher(text).replaceFirst("+"));
        if (millis == Rfc3339.MALFORMED) {
            throw new Refusal(400, name + " must be an RFC 3339 time with an offset, such as 2026-03-06T05:00:00Z.");
        }
        return millis;
    }

    /** For a time that an answer may name, which must be the one asked for. */
    private static int minuteWithinReach(String subject, long millis) {
        int minute = minuteOf(millis);
        if (minute == FARTHEST_MINUTE) {
            throw new Refusal(404, subject + " is far in the future: nothing is planned or published for it.");
        }
        return minute;
    }

    private static int minuteOf(long millis) {
        return Math.clamp(Math.floorDiv(millis, Minutes.MILLIS), -FARTHEST_MINUTE, FARTHEST_MINUTE);
    }
}
