package hushcount.formats;

import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** JSON for control messages and small files. */
public final class Json {
    public static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private static final Pattern ADVICE_TO_PROGRAMMERS =
            Pattern.compile("(: enable|, from) `[^`]*`( to allow)?| \\([^()]*Feature[^()]*\\)");

    private Json() {}

    /** Why some text could not be parsed, without the parser's options, which no user can set. */
    public static String explain(JacksonException failure) {
        return ADVICE_TO_PROGRAMMERS
                .matcher(String.valueOf(failure.getOriginalMessage()))
                .replaceAll("");
    }

    public static byte[] write(Object value) {
        return MAPPER.writeValueAsBytes(value);
    }

    public static <T> T read(byte[] json, Class<T> type) {
        return MAPPER.readValue(json, type);
    }
}
