package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.formats.Minutes;
import hushcount.formats.output.Column;
import hushcount.privacy.WatchList;
import hushcount.server.read.release.Counted;
import java.net.http.HttpHeaders;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;

/**
 * What a table says of a row: one figure, its 95% interval, and a word for its quality. The dashboard follows the same rules, in
 * answers.js.
 *
 * @param figure the estimate of all events or, where there is none, the count after caps; of the change, if the row has one
 * @param missingMinutes those of its period that have no release, and so are not in the figure
 * @param watch null unless the row is of the watch list
 */
public record Answer(
        JsonNode figure,
        @Nullable Long low,
        @Nullable Long high,
        Quality quality,
        long missingMinutes,
        @Nullable Watch watch) {
    private static final double GOOD_WITHIN = 0.1;
    private static final double FAIR_WITHIN = 0.3;

    public enum Quality {
        GOOD("the interval lies within 10% of the figure."),
        FAIR("the interval lies within 30% of the figure."),
        ROUGH("the interval reaches further than 30% from the figure."),
        AT_LEAST("quote the interval's lower end. The figure leaves out events that could not be estimated."),
        NOISE("noise alone could give this figure, and can make it negative."),
        UNWATCHED("the watch list did not count in this period, or not equally long in two that are compared."),
        DELAYED(
                "many events arrived late and count in another period than their own, so a rise or fall may be the feed's."),
        INCOMPLETE("an unknown number of this time's events were lost on their way."),
        DELAYED_AND_INCOMPLETE(
                "some events were lost and others count in another period than their own, so the truth may be higher or lower."),
        UNKNOWN(
                "a key is not listed and so not published, a sum's keys share events, an estimate could be several times off, or a movement has only counts after the caps."),
        ROSE("at most 1 in 20 of the rows that rose or fell is expected to be chance."),
        FELL(ROSE.meaning),
        UNCLEAR("the movement may be noise.");

        private final String meaning;

        Quality(String meaning) {
            this.meaning = meaning;
        }

        public String word() {
            return name().toLowerCase(Locale.ROOT).replace('_', ' ');
        }

        public String explained() {
            return word() + ": " + meaning;
        }
    }

    /**
     * How much of a figure's time the watch list counted.
     *
     * @param countedUntil the last minute whose events are in the figure; null before the watch
     * @param minutes how many of the figure's minutes lie in the watch
     * @param measured false if the figure only reflects when the watch began or ended
     */
    public record Watch(@Nullable String countedUntil, long minutes, boolean measured) {
        static @Nullable Watch of(JsonNode row) {
            if (!row.hasNonNull("watched_minutes")) {
                return null;
            }
            long minutes = row.get("watched_minutes").asLong();
            return new Watch(
                    row.hasNonNull("counted_until") ? row.get("counted_until").asString() : null,
                    minutes,
                    minutes > 0 && row.path("earlier_watched_minutes").asLong(minutes) == minutes);
        }

        /** No day may know who played on the day before, so such a figure has some listeners twice. */
        boolean crossesMidnight() {
            return countedUntil != null
                    && minutes
                            > Minutes.ofDay(Minutes.of(
                                            Instant.parse(countedUntil).toEpochMilli()))
                                    + 1;
        }
    }

    /** A count of listeners is given as it is. Its estimate is of events, which is another question. */
    public static Answer of(JsonNode row, boolean listeners) {
        if (row.has("movement")) {
            return ofMover(row);
        }
        String prefix = row.has("change") ? "change_" : "";
        JsonNode count = row.path(prefix.isEmpty() ? "count" : "change");
        long missingMinutes = row.path("missing_minutes").asLong(0);
        if (!count.isNumber()) {
            return new Answer(count, null, null, Quality.UNKNOWN, missingMinutes, Watch.of(row));
        }
        // It is null if nothing measured what the caps refused on one of the figure's days, as for an hourly rollup.
        boolean unmeasured = row.path(prefix + "saturated").isNull();
        boolean saturated = !listeners && (unmeasured || isSet(row, prefix + "saturated"));
        boolean estimated =
                !listeners && !saturated && row.path(prefix + "estimate").isNumber();
        JsonNode figure = estimated ? row.path(prefix + "estimate") : count;
        String ends = estimated ? prefix + "estimate_" : prefix;
        long low = row.required(ends + "low").asLong();
        long high = row.required(ends + "high").asLong();
        Watch watch = Watch.of(row);
        if (watch != null && watch.crossesMidnight()) {
            // At worst, every listener is in both days' counts. Only rows of days from 6.0.0 on allow for that
            // themselves.
            low = Math.min(low, Math.ceilDiv(2 * figure.asLong() - high, 2));
        }
        // The mark is about one key's total today. A longer period has its own interval to go by.
        boolean unconfirmed = isSet(row, "unconfirmed") && prefix.isEmpty();
        double reach = Math.max(high - figure.asDouble(), figure.asDouble() - low) / figure.asDouble();
        boolean incomplete = isSet(row, prefix + "incomplete");
        if (incomplete && isSet(row, "delayed")) {
            // A backlog that moved in can outweigh the loss, so not even the lower end holds.
            return new Answer(figure, null, null, Quality.DELAYED_AND_INCOMPLETE, missingMinutes, watch);
        }
        boolean unbounded = incomplete || saturated || isSet(row, "listed_only");
        Quality quality;
        if (incomplete) {
            quality = Quality.INCOMPLETE;
        } else if (isSet(row, "delayed")) {
            quality = Quality.DELAYED;
        } else if (unconfirmed || low <= 0) {
            quality = Quality.NOISE;
        } else if (unbounded) {
            quality = Quality.AT_LEAST;
        } else {
            quality = reach <= GOOD_WITHIN ? Quality.GOOD : reach <= FAIR_WITHIN ? Quality.FAIR : Quality.ROUGH;
        }
        return new Answer(
                figure, unbounded ? Math.max(0, low) : low, unbounded ? null : high, quality, missingMinutes, watch);
    }

    private static Answer ofMover(JsonNode row) {
        JsonNode movement = row.path("movement");
        Quality quality;
        if (isSet(row, "incomplete")) {
            quality = isSet(row, "delayed") ? Quality.DELAYED_AND_INCOMPLETE : Quality.INCOMPLETE;
        } else if (isSet(row, "delayed")) {
            quality = Quality.DELAYED;
        } else if (isSet(row, "moved")) {
            quality = movement.asLong() > 0 ? Quality.ROSE : Quality.FELL;
        } else {
            quality = row.path("moved").isBoolean() ? Quality.UNCLEAR : Quality.UNKNOWN;
        }
        JsonNode low = row.path("movement_low");
        return new Answer(
                movement,
                low.isNumber() ? low.asLong() : null,
                low.isNumber() ? row.required("movement_high").asLong() : null,
                quality,
                0,
                Watch.of(row));
    }

    /** As people are shown it. Outside its watch a key's published change is exactly 0, which they would take for no listeners. */
    public Answer shown() {
        return watch == null || watch.measured ? this : withheld(Quality.UNWATCHED);
    }

    /** The same with no figure, for this reason. */
    Answer withheld(Quality reason) {
        return new Answer(NullNode.getInstance(), null, null, reason, missingMinutes, watch);
    }

    /** Up to when these answers counted, if any is of the watch list. */
    public static Optional<String> noteOnWatch(Stream<Answer> answers) {
        List<Watch> watches =
                answers.map(Answer::watch).filter(Objects::nonNull).toList();
        String end = watches.stream()
                .map(Watch::countedUntil)
                .filter(Objects::nonNull)
                .max(Comparator.naturalOrder())
                .map(minute -> "Counted until " + minute + ". ")
                .orElse("");
        String again = watches.stream().anyMatch(Watch::crossesMidnight)
                ? " Whoever played on both sides of midnight UTC counts twice, so the interval reaches down to half."
                : "";
        return watches.isEmpty()
                ? Optional.empty()
                : Optional.of(end + "The watch list counts a track only for " + WatchList.MINUTES
                        + " minutes from its release." + again);
    }

    /** Says so if any of these answers covers only part of its period. */
    public static Optional<String> noteOnMissingMinutes(Stream<Answer> answers) {
        long most = answers.mapToLong(Answer::missingMinutes).max().orElse(0);
        return most == 0
                ? Optional.empty()
                : Optional.of(String.format(
                        Locale.ROOT,
                        "Some figures cover only part of their period, since up to %,d of its minutes have no release: see missing_minutes.",
                        most));
    }

    private static boolean isSet(JsonNode row, String flag) {
        return row.path(flag).asBoolean(false);
    }

    public static boolean areOfListeners(Api.Response response) {
        return areOfListeners(response.headers());
    }

    public static boolean areOfListeners(HttpHeaders headers) {
        return headers.allValues(Counted.HEADER).contains(Counted.LISTENERS.word());
    }

    public String spelt() {
        return figure.isNumber() ? String.format(Locale.ROOT, "%,d", figure.asLong()) : "";
    }

    public String interval() {
        return low == null
                ? ""
                : high == null
                        ? String.format(Locale.ROOT, "%,d or more", low)
                        : String.format(Locale.ROOT, "%,d to %,d", low, high);
    }

    /** The columns that a file of answers has only if one of them needs it. */
    public record Extras(boolean watch, boolean missingMinutes) {
        public static final Extras NONE = new Extras(false, false);

        public static Extras of(List<Answer> answers) {
            return new Extras(
                    answers.stream().anyMatch(answer -> answer.watch != null),
                    answers.stream().anyMatch(answer -> answer.missingMinutes > 0));
        }
    }

    /** Of a file whose rows end with an answer. */
    public static List<Column> columnsAfter(List<Column> leading, Extras extras) {
        List<Column> columns = new ArrayList<>(leading);
        Stream.of("figure", "low", "high").forEach(name -> columns.add(new Column(name, Column.Type.INTEGER)));
        columns.add(new Column("quality", Column.Type.TEXT));
        if (extras.watch) {
            columns.add(new Column("counted_until", Column.Type.TEXT));
            columns.add(new Column("watched_minutes", Column.Type.INTEGER));
        }
        if (extras.missingMinutes) {
            columns.add(new Column("missing_minutes", Column.Type.INTEGER));
        }
        return columns;
    }

    public @Nullable Object[] cellsAfter(Extras extras, @Nullable Object... leading) {
        List<@Nullable Object> cells = new ArrayList<>(Arrays.asList(leading));
        cells.add(figure.isNumber() ? figure.asLong() : null);
        cells.add(low);
        cells.add(high);
        cells.add(quality.word());
        if (extras.watch) {
            cells.add(watch == null ? null : watch.countedUntil);
            cells.add(watch == null ? null : watch.minutes);
        }
        if (extras.missingMinutes) {
            cells.add(missingMinutes);
        }
        return cells.toArray();
    }
}
