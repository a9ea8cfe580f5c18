package hushcount.cli.send;

import hushcount.cli.api.Failure;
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
            String[] parts = option.split("=", 2);
            if (parts.length < 2) {
                throw new Failure("--field " + option + " is not FIELD=NAME, such as user=listener_id");
            }
            String earlier = names.put(parts[0], parts[1]);
            if (earlier != null && !earlier.equals(parts[1])) {
                throw new Failure("--field names %s twice, as %s and %s".formatted(parts[0], earlier, parts[1]));
            }
        }
        return names;
    }
}
