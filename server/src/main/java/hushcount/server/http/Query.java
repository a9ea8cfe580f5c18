package hushcount.server.http;

import hushcount.formats.Minutes;
import hushcount.formats.output.RowFormat;
import hushcount.server.admin.Refusal;
import hushcount.server.read.Selection;
import hushcount.server.read.release.Cadence;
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
    private static final Pattern STEP = Pattern.compile("([1-9][0-9]{0,5})([mhdw]?)");
    private static final Pattern WEEKS_OR_MONTHS = Pattern.compile("([1-9][0-9]{0,5})(w|mo)");
    /** Keeps minutes, and their differences, within an int. It is in the year 3871. */
    static final int FARTHEST_MINUTE = 1_000_000_000;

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

    /** Takes the parameters whose names start so, and gives them without that start. */
    Map<String, String> prefixed(String start) {
        Map<String, String> taken = new LinkedHashMap<>();
        for (String name : List.copyOf(left.keySet())) {
            if (name.startsWith(start) && !keyFields.contains(name)) {
                taken.put(name.substring(start.length()), left.remove(name));
            }
        }
        return taken;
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
    static @Nullable Integer length(String text) {
        Matcher length = STEP.matcher(text);
        return length.matches() && !length.group(2).isEmpty() ? lengthOf(length) : null;
    }

    /** A date, in days since the epoch. */
    @Nullable
    Integer day(String name) {
        String text = option(name);
        return text == null ? null : LocalTimes.day(name, text);
    }
}
