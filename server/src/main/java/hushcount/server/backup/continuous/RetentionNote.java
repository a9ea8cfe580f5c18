package hushcount.server.backup.continuous;

import hushcount.server.bucket.Bucket;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * An empty object whose name says for how long a writer meant to keep a day. Nodes cannot read the settings in the store, and a
 * successor that has only older ones must not delete the day by those.
 *
 * @param days 0 for ever
 */
record RetentionNote(String dayName, String writer, int days) {
    private static final String FOLDER = "retention/";
    private static final Pattern NAME =
            Pattern.compile(FOLDER + "(\\d{4}-\\d\\d-\\d\\d\\.\\p{XDigit}+)\\.(\\p{XDigit}+)\\.(\\d{1,9})");

    /** By the day's name. */
    static Map<String, List<RetentionNote>> listIn(Bucket bucket) throws IOException {
        return bucket.list(FOLDER).keySet().stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new RetentionNote(name.group(1), name.group(2), Integer.parseInt(name.group(3))))
                .collect(Collectors.groupingBy(RetentionNote::dayName));
    }

    String name() {
        return FOLDER + dayName + "." + writer + "." + days;
    }
}
