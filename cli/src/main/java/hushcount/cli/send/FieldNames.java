package hushcount.cli.send;

import hushcount.cli.api.Failure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads the values of {@code --field}. Picocli's own maps let the last of two values win. */
public final class FieldNames {
    private FieldNames() {}

    /** For each field that is named, its name in the input. */
    public static Map<String, String> parse(List<String> options) {
        Map<String, String> names = new LinkedHashMap<>();
        for (String option : options) {
            String[] parts = split("--field", option);
            String earlier = names.put(parts[0], parts[1]);
            if (earlier != null && !earlier.equals(parts[1])) {
                throw Failure.misuse("--field names %s twice, as %s and %s".formatted(parts[0], earlier, parts[1]));
            }
        }
        return names;
    }

    /** For each field that either option names, its names in the order that they are tried. */
    static Map<String, List<String>> withFallbacks(List<String> options, List<String> fallbacks) {
        Map<String, List<String>> names = new LinkedHashMap<>();
        parse(options).forEach((field, name) -> names.put(field, new ArrayList<>(List.of(name))));
        for (String fallback : fallbacks) {
            String[] parts = split("--fallback", fallback);
            names.computeIfAbsent(parts[0], field -> new ArrayList<>(List.of(field)))
                    .add(parts[1]);
        }
        return names;
    }

    private static String[] split(String option, String value) {
        String[] parts = value.split("=", 2);
        if (parts.length < 2) {
            throw Failure.misuse(option + " " + value + " is not FIELD=NAME, such as user=listener_id");
        }
        return parts;
    }
}
