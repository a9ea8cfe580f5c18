package hushcount.formats.input;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds what the zone's name in a time means. The JDK takes the first zone that uses an abbreviation (BST is then
 * Bougainville), and goes by that zone's season whatever the name says.
 */
final class ZoneNames {
    private static final DateTimeFormatter ABBREVIATION = DateTimeFormatter.ofPattern("z", Locale.US);
    private static final DateTimeFormatter FULL_NAME = DateTimeFormatter.ofPattern("zzzz", Locale.US);
    private static final Pattern UNAMBIGUOUS =
            Pattern.compile("(?<![a-z])(utc|gmt|z)(?![a-z])|[a-z]/[a-z]", Pattern.CASE_INSENSITIVE);

    private ZoneNames() {}

    /**
     * @param guess the JDK's reading of the text
     * @param given the only zone whose abbreviations are taken
     */
    static Optional<ZonedDateTime> resolve(
            String text, LocalDateTime local, ZonedDateTime guess, @Nullable ZoneId given) {
        if (guess.getZone() instanceof ZoneOffset || UNAMBIGUOUS.matcher(text).find()) {
            return Optional.of(guess);
        }
        return Optional.ofNullable(given)
                .flatMap(zone -> named(text, local, zone, ABBREVIATION))
                .or(() -> named(text, local, guess.getZone(), FULL_NAME));
    }

    private static Optional<ZonedDateTime> named(
            String text, LocalDateTime local, ZoneId zone, DateTimeFormatter name) {
        return zone.getRules().getValidOffsets(local).stream()
                .map(offset -> ZonedDateTime.ofStrict(local, offset, zone))
                .filter(time -> words(text).contains(words(name.format(time))))
                .findFirst();
    }

    private static String words(String text) {
        return " " + text.toLowerCase(Locale.ROOT).replaceAll("[^a-z]+", " ") + " ";
    }
}
