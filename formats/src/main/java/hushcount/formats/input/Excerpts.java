package hushcount.formats.input;

import java.util.List;
import java.util.stream.Collectors;

/** Parts of an input, short and safe enough to stand in a message. */
final class Excerpts {
    private static final int MOST_CHARACTERS = 40;
    private static final int MOST_NAMES = 12;

    private Excerpts() {}

    static String of(String text) {
        StringBuilder shown = new StringBuilder();
        text.codePoints()
                .limit(MOST_CHARACTERS)
                .forEach(c -> shown.appendCodePoint(Character.isISOControl(c) ? '?' : c));
        return shown.toString();
    }

    static String ofNames(List<String> names) {
        return names.stream()
                .limit(MOST_NAMES)
                .map(name -> '"' + of(name) + '"')
                .collect(Collectors.joining(", ", "", names.size() > MOST_NAMES ? " and more" : ""));
    }
}
