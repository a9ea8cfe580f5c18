package hushcount.server.catalogue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads a list as a program prints it into one cell: {@code ["Ada", "Bo"]} in JSON, {@code ['Ada', 'Bo']} from pandas and
 * ClickHouse, {@code ['Ada' 'Bo']} from NumPy, {@code {Ada,Bo}} from PostgreSQL, {@code [Ada, Bo]} from DuckDB, Spark and Trino,
 * and {@code c("Ada", "Bo")} from R.
 */
final class PrintedLists {
    private static final Map<String, String> CLOSING_BRACKETS = Map.of("[", "]", "{", "}", "(", ")", "c(", ")");
    private static final String QUOTED = "\"((?:[^\"\\\\]++|\\\\.)*+)\"|'((?:[^'\\\\]++|\\\\.)*+)'";
    private static final Pattern QUOTED_ELEMENT =
            Pattern.compile("\\s*(?:" + QUOTED + "|None|null|NULL|nan|NA)(?:\\s*,\\s*|\\s+|$)", Pattern.DOTALL);
    private static final Pattern ANY_ELEMENT =
            Pattern.compile("\\s*(?:" + QUOTED + "|([^,\\[{][^,]*|\\[[^,'\"\\]]+]))\\s*(?:,|$)", Pattern.DOTALL);
    /** NumPy pads them, and writes whole floats as 11. */
    private static final Pattern NUMBERS = Pattern.compile("\\[\\s*+(?:-?[0-9]++\\.?+(?:\\s++|(?=])))++]");

    /** How Python, R and Spark print a value that is no plain list of names. */
    private static final Pattern CONSTRUCTOR =
            Pattern.compile("(?:np\\.\\w+|array|list|Row|WrappedArray|ArraySeq)\\(.*\\)", Pattern.DOTALL);

    private static final Pattern ESCAPE =
            Pattern.compile("\\\\(x\\p{XDigit}{2}|u\\p{XDigit}{4}|U000\\p{XDigit}{5}|.)", Pattern.DOTALL);

    private PrintedLists() {}

    /** Empty text if the cell is not in brackets. */
    static String openingBracket(String cell) {
        String opening = cell.isEmpty() ? "" : cell.substring(0, cell.startsWith("c(") ? 2 : 1);
        String closing = CLOSING_BRACKETS.get(opening);
        return closing != null && cell.endsWith(closing) ? opening : "";
    }

    /** The elements of a list whose names are all in quotes. No name looks like that. */
    static Optional<List<String>> withQuotes(String cell) {
        if (cell.matches("(character|integer)\\(0\\)")) {
            return Optional.of(List.of());
        }
        return elements(cell, QUOTED_ELEMENT).filter(names -> !names.isEmpty() || cell.matches("\\[]|\\{}"));
    }

    /** The same if names may be bare. Then a name such as {@code [unknown]} passes for a list too. */
    static Optional<List<String>> inAnyForm(String cell) {
        return withQuotes(cell).or(() -> cell.startsWith("(") ? Optional.empty() : elements(cell, ANY_ELEMENT));
    }

    /** For a column of ids, where {@code [11 12]} is two. */
    static Optional<List<String>> ofNumbers(String cell) {
        return Optional.of(cell)
                .filter(NUMBERS.asMatchPredicate())
                .map(list -> List.of(list.replaceAll("[\\[\\].]", "").strip().split("\\s+")));
    }

    /** Whether no name is written so. A single word in square brackets may be one, as {@code [unknown]} is. */
    static boolean isPrintout(String name) {
        return CONSTRUCTOR.matcher(name).matches()
                || switch (openingBracket(name)) {
                    case "{" -> true;
                    case "[" -> name.matches("(?s)\\[[^\\]]*,.*|\\[(['\"{\\[]|np\\.).*");
                    default -> false;
                };
    }

    private static Optional<List<String>> elements(String cell, Pattern form) {
        String opening = openingBracket(cell);
        if (opening.isEmpty()) {
            return Optional.empty();
        }
        List<String> names = new ArrayList<>();
        Matcher element = form.matcher(cell);
        int end = cell.length() - 1;
        for (int at = opening.length(); at < end; at = element.end()) {
            if (!element.region(at, end).lookingAt()) {
                return Optional.empty();
            }
            String quoted = element.group(1) != null ? element.group(1) : element.group(2);
            if (quoted != null) {
                names.add(ESCAPE.matcher(quoted).replaceAll(PrintedLists::unescaped));
            } else if (element.groupCount() > 2 && element.group(3).matches("(?s)'.*'\\s*")) {
                // Its quotes did not pair up.
                return Optional.empty();
            } else if (element.groupCount() > 2 && !element.group(3).matches("NULL|null|None|nan")) {
                names.add(element.group(3));
            }
        }
        return Optional.of(names);
    }

    private static String unescaped(MatchResult escape) {
        String code = escape.group(1);
        int control = "btnfr".indexOf(code);
        return Matcher.quoteReplacement(
                code.length() > 2
                        ? Character.toString(Integer.parseInt(code.substring(1), 16))
                        : control >= 0 ? "\b\t\n\f\r".substring(control, control + 1) : code);
    }
}
