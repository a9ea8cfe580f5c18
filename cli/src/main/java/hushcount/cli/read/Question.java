package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The query of a read: key fields and options. */
public record Question(Map<String, String> parameters) {
    public static Question about(List<String> fieldsAndValues) {
        Map<String, String> fields = new LinkedHashMap<>();
        for (String pair : fieldsAndValues) {
            String[] parts = pair.split("=", 2);
            if (parts.length < 2 || parts[0].isEmpty()) {
                throw Failure.misuse("'" + pair + "' is not FIELD=VALUE, such as region=US");
            }
            if (fields.put(parts[0], parts[1]) != null) {
                throw Failure.misuse(parts[0] + " is given twice");
            }
        }
        return new Question(fields);
    }

    /** The underscore marks an option even where a key field has the same name. */
    Question with(String option, @Nullable Object value) {
        Map<String, String> more = new LinkedHashMap<>(parameters);
        if (value != null) {
            more.put("_" + option, value.toString());
        }
        return new Question(more);
    }

    String at(String path) {
        return Api.withQuery(path, parameters);
    }
}
