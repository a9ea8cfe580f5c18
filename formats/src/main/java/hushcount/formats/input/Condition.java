package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.formats.input.ParsedEvent.Value;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** What a record must hold under one name to be an event. Other records are skipped. */
public final class Condition {
    private final String name;
    private final List<byte[]> values;
    private final boolean wanted;

    private Condition(String name, Collection<String> values, boolean wanted) {
        this.name = name;
        this.values = values.stream().map(value -> value.getBytes(UTF_8)).toList();
        this.wanted = wanted;
    }

    public static Condition oneOf(String name, Collection<String> values) {
        return new Condition(name, values, true);
    }

    public static Condition noneOf(String name, Collection<String> values) {
        return new Condition(name, values, false);
    }

    String name() {
        return name;
    }

    static boolean anyLists(List<Condition> conditions, String value) {
        byte[] sought = value.getBytes(UTF_8);
        return conditions.stream()
                .flatMap(condition -> condition.values.stream())
                .anyMatch(listed -> Arrays.equals(listed, sought));
    }

    /** A missing or null value is taken as empty. */
    boolean holdsFor(Value value) {
        for (byte[] listed : values) {
            if ((listed.length == 0 && value.spellsNull)
                    || Arrays.equals(listed, 0, listed.length, value.bytes, 0, Math.max(value.length, 0))) {
                return wanted;
            }
        }
        return !wanted;
    }
}
