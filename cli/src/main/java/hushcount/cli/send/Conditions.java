package hushcount.cli.send;

import hushcount.cli.api.Failure;
import hushcount.formats.input.Condition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads the values of {@code --where}. */
final class Conditions {
    private Conditions() {}

    static List<Condition> parse(List<String> options) {
        Map<String, List<String>> values = new LinkedHashMap<>();
        for (String option : options) {
            String[] parts = option.split("=", 2);
            if (parts.length < 2 || parts[0].isBlank() || !parts[0].equals(parts[0].strip())) {
                throw Failure.misuse("--where " + option + " is not NAME=VALUE or NAME!=VALUE, such as type=track");
            }
            values.computeIfAbsent(parts[0], _ -> new ArrayList<>()).add(parts[1]);
        }
        return values.entrySet().stream()
                .map(entry -> condition(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static Condition condition(String name, List<String> values) {
        return name.endsWith("!")
                ? Condition.noneOf(name.substring(0, name.length() - 1), values)
                : Condition.oneOf(name, values);
    }
}
