package hushcount.cli.api;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What the name of a file to be written asks for. A format's ending is its constant's name. */
public record OutputName(Path path) {
    private static final String GZIP = ".gz";

    /** It starts with a letter, unlike a date or a serial number after a dot. */
    private static final Pattern ENDING = Pattern.compile("\\.([a-z][a-z0-9]*)$");

    public boolean isCompressed() {
        return name().endsWith(GZIP);
    }

    /** The usual format for a name without an ending. Any other ending than a format's is refused. */
    public <F extends Enum<F>> F format(F usual) {
        F[] formats = usual.getDeclaringClass().getEnumConstants();
        return ending().map(ending -> knownFormat(formats).orElseThrow(() -> unknown(ending, formats)))
                .orElse(usual);
    }

    public <F extends Enum<F>> Optional<F> knownFormat(F[] formats) {
        return ending().map(ending -> ending.equals("jsonl") ? "ndjson" : ending)
                .flatMap(ending -> Arrays.stream(formats)
                        .filter(format -> format.name().equalsIgnoreCase(ending))
                        .findAny());
    }

    private Failure unknown(String ending, Enum<?>[] formats) {
        String known = Arrays.stream(formats)
                .map(format -> "." + format.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(", "));
        return Failure.misuse(
                "%s: cannot write a .%s file. End the name in one of %s, with or without %s, or give --format."
                        .formatted(path, ending, known, GZIP));
    }

    private Optional<String> ending() {
        String name = name();
        Matcher ending = ENDING.matcher(name).region(0, name.length() - (isCompressed() ? GZIP.length() : 0));
        return ending.find() ? Optional.of(ending.group(1)) : Optional.empty();
    }

    private String name() {
        return String.valueOf(path.getFileName()).toLowerCase(Locale.ROOT);
    }
}
