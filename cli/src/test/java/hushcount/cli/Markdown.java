package hushcount.cli;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;

/** Turns text that was written for a terminal into Markdown. */
final class Markdown {
    private Markdown() {}

    /** Sets 'quoted commands', --options and $VARIABLES as code. */
    static String prose(String... lines) {
        return String.join(" ", lines)
                .replaceAll("\\s+", " ")
                .replaceAll("(?<!\\w)'([^']+)'(?!\\w)|(?<![\\w-])(--[a-z][a-z-]*|\\$[A-Z_]+)", "`$1$2`")
                .strip();
    }

    static String code(String text) {
        return "`" + text + "`";
    }

    static String table(List<String> headings, Stream<List<String>> rows) {
        return row(headings) + "|---".repeat(headings.size()) + "|\n"
                + rows.map(Markdown::row).collect(joining());
    }

    private static String row(List<String> cells) {
        return cells.stream().map(cell -> cell.replace("|", "\\|")).collect(joining(" | ", "| ", " |\n"));
    }
}
