package hushcount.cli.e2e.guides;

import static java.util.stream.Collectors.joining;

import hushcount.cli.read.Answer.Quality;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A command that a guide shows after {@code $} in a {@code console} block, with the output that it shows below.
 *
 * @param shown may be an excerpt, in which {@code ...} stands for the rest
 */
record Step(String command, String shown) {
    /** A comment right above a block says why that block is not run. */
    private static final Pattern BLOCK = Pattern.compile("(?s)(?<!-->\n)```console\n(.*?)```");

    private static final Pattern COMMAND_AND_OUTPUT =
            Pattern.compile("(?m)^\\$ ((?:.*\\\\\n)*.*)\n((?:(?!\\$ ).*\n)*)");

    /** A cluster's id is random, and noise decides the numbers, the quality, and which of a row's figures are null. */
    private static final Pattern VARYING =
            Pattern.compile("-?\\b[0-9a-f]{8,}\\b|-?\\d+([,.]\\d+)*|,|\\b(null|true|false|to|or more|"
                    + Arrays.stream(Quality.values()).map(Quality::word).collect(joining("|")) + ")\\b|\"");

    static List<Step> allOf(String page) {
        return BLOCK.matcher(page)
                .results()
                .flatMap(block -> COMMAND_AND_OUTPUT.matcher(block.group(1)).results())
                .map(step -> new Step(step.group(1), step.group(2)))
                .toList();
    }

    /** A guide shows a failure by its message, which starts with the command's name. */
    int exitCode() {
        return shown.matches("(?s)hushcount [a-z ]+: .*") ? 1 : 0;
    }

    /** The shown lines whose words no line of the output has. Order is ignored, since noise can swap the rows of a ranking. */
    List<String> missingFrom(String output) {
        List<String> printed = output.lines().map(Step::shapeOf).toList();
        return shown.lines()
                .filter(line -> !line.isEmpty() && !line.equals("...") && !explainsAQuality(line))
                .filter(line -> !printed.contains(shapeOf(line)))
                .toList();
    }

    private static boolean explainsAQuality(String line) {
        return Arrays.stream(Quality.values()).map(Quality::explained).anyMatch(line::equals);
    }

    private static String shapeOf(String line) {
        return VARYING.matcher(line)
                .replaceAll(" ")
                .replaceAll("[\\s\\uFEFF]+", " ")
                .strip();
    }
}
