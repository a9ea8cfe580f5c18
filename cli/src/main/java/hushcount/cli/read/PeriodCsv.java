package hushcount.cli.read;

import hushcount.formats.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/**
 * Puts the figure that a table would show, with its interval and quality, in front of the other figures of a node's CSV. A
 * spreadsheet's first figure would otherwise be the last day's count, which passes for the period's.
 */
final class PeriodCsv {
    private static final List<String> ADDED = List.of("figure", "figure_low", "figure_high", "quality");

    private PeriodCsv() {}

    static String withFigures(String csv, boolean listeners) {
        List<List<String>> lines = cellsAsWritten(csv);
        List<String> header = lines.getFirst();
        int firstFigure = header.indexOf("count");
        StringBuilder out = new StringBuilder();
        for (int line = 0; line < lines.size(); line++) {
            List<String> cells = new ArrayList<>(lines.get(line));
            cells.addAll(firstFigure, line == 0 ? namesBeside(header) : answerOf(header, cells, listeners));
            out.append(String.join(",", cells)).append('\n');
        }
        return out.toString();
    }

    /** A key may have a field such as the sound's quality. */
    private static List<String> namesBeside(List<String> header) {
        return ADDED.stream()
                .map(name -> header.contains(name) ? "period_" + name : name)
                .toList();
    }

    private static List<String> answerOf(List<String> header, List<String> cells, boolean listeners) {
        ObjectNode row = Json.MAPPER.createObjectNode();
        for (int column = 0; column < header.size(); column++) {
            String name = header.get(column);
            switch (cells.get(column)) {
                case "" -> row.putNull(name);
                case "true", "false" -> row.put(name, Boolean.parseBoolean(cells.get(column)));
                case String number when number.matches("-?[0-9]{1,18}") -> row.put(name, Long.parseLong(number));
                case String text -> row.put(name, text);
            }
        }
        return Stream.of(Answer.of(row, listeners).shown().cellsAfter(Answer.Extras.NONE))
                .map(cell -> Objects.toString(cell, ""))
                .toList();
    }

    /** Each keeps its quotes, and its guard against formulas. */
    private static List<List<String>> cellsAsWritten(String csv) {
        List<List<String>> lines = new ArrayList<>();
        List<String> cells = new ArrayList<>();
        boolean isQuoted = false;
        for (int at = 0, start = 0; at < csv.length(); at++) {
            char sign = csv.charAt(at);
            isQuoted ^= sign == '"';
            if (!isQuoted && (sign == ',' || sign == '\n')) {
                cells.add(csv.substring(start, at));
                start = at + 1;
                if (sign == '\n') {
                    lines.add(cells);
                    cells = new ArrayList<>();
                }
            }
        }
        return lines;
    }
}
