package hushcount.bench;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.LinkedHashMap;
import java.util.Map;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A benchmark's results, in the order they were put. */
public final class Figures {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
            .build();

    private final Map<String, Object> values = new LinkedHashMap<>();

    /** Adds anything that Jackson can write. A double keeps four digits, and other figures become a nested object. */
    public Figures put(String name, Object value) {
        values.put(
                name,
                switch (value) {
                    case Double number
                    when Double.isFinite(number) -> BigDecimal.valueOf(number).round(new MathContext(4));
                    case Figures nested -> nested.values;
                    default -> value;
                });
        return this;
    }

    public Figures putAll(Figures others) {
        values.putAll(others.values);
        return this;
    }

    public JsonNode json() {
        return JSON.readTree(JSON.writeValueAsString(values));
    }

    /** Prints one line of JSON. */
    public void print() {
        System.out.println(JSON.writeValueAsString(values));
    }
}
