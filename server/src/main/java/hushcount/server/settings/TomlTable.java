package hushcount.server.settings;

import hushcount.formats.Json;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One table of a settings file. A getter gives null for an absent setting, and refuses one of the wrong kind. */
final class TomlTable {
    private static final int MOST_TYPOS = 2;
    private static final Pattern NAME_SEPARATOR = Pattern.compile("[,;|\\t\\n，、]");
    private static final Pattern PADDING = Pattern.compile("^[\\h\\v\\p{Cf}'\"]+|[\\h\\v\\p{Cf}'\"]+$");

    private final String prefix;
    private final JsonNode node;
    private final List<String> known;

    /** @param known every setting's dotted name; any other in this table is refused */
    TomlTable(String prefix, JsonNode node, List<String> known) {
        this.prefix = prefix;
        this.node = node;
        this.known = known;
        for (String name : node.propertyNames()) {
            String path = prefix + name;
            if (name.contains(".") || paths().noneMatch(path::equals)) {
                throw new IllegalArgumentException("unknown setting " + path + suggestion(name));
            }
        }
    }

    /** This table, in which the setting of that name is a table, or a list of tables, with these members. */
    TomlTable withMembers(String name, String... members) {
        Stream<String> paths = Stream.of(members).map(member -> prefix + name + "." + member);
        return new TomlTable(prefix, node, Stream.concat(known.stream(), paths).toList());
    }

    TomlTable table(String name) {
        JsonNode value = node.path(name);
        if (!value.isMissingNode() && !value.isObject()) {
            throw wrong(name, "a table, headed [" + name + "]");
        }
        return new TomlTable(prefix + name + ".", value, known);
    }

    List<TomlTable> tables(String name) {
        JsonNode value = node.path(name);
        if (!value.isMissingNode() && !(value.isArray() && value.valueStream().allMatch(JsonNode::isObject))) {
            throw wrong(name, "tables, each headed [[" + name + "]]");
        }
        return value.valueStream()
                .map(table -> new TomlTable(prefix + name + ".", table, known))
                .toList();
    }

    @Nullable
    String text(String name) {
        return read(name, "text in quotes", JsonNode::stringValueOpt);
    }

    @Nullable
    Double number(String name) {
        return read(
                name,
                "a number",
                value -> Optional.of(value)
                        .filter(JsonNode::isNumber)
                        .map(number -> number.numberValue().doubleValue()));
    }

    @Nullable
    Integer positiveInteger(String name, int most) {
        return read(
                name,
                String.format(Locale.ROOT, "a whole number from 1 to %,d", most),
                value -> value.intValueOpt().stream()
                        .filter(n -> n > 0 && n <= most)
                        .boxed()
                        .findAny());
    }

    @Nullable
    Duration duration(String name) {
        return read(
                name,
                "a length of time with its unit, such as \"90s\", \"5m\" or \"1h30m\"",
                value -> value.stringValueOpt().flatMap(Durations::parse));
    }

    @Nullable
    Lateness lateness(String name) {
        return read(
                name,
                "a length of time with its unit, such as \"90s\" or \"1h30m\", or \"day\"",
                value -> value.stringValueOpt()
                        .flatMap(text -> text.equals(Lateness.DAY_WORD)
                                ? Optional.of(Lateness.DAY)
                                : Durations.parse(text).map(Lateness::of)));
    }

    /** Refuses a name that is most likely several, or that has a stray space: no event would have such a field. */
    @Nullable
    List<String> fieldNames(String name) {
        List<String> names = read(
                name,
                "a list of field names, such as [\"track\", \"region\"]",
                value -> Optional.of(value)
                        .filter(list -> list.isArray() && list.valueStream().allMatch(JsonNode::isString))
                        .map(list ->
                                list.valueStream().map(JsonNode::stringValue).toList()));
        if (names != null) {
            List<String> meant = names.stream()
                    .flatMap(NAME_SEPARATOR::splitAsStream)
                    .map(field -> PADDING.matcher(field).replaceAll(""))
                    .filter(field -> !field.isEmpty())
                    .toList();
            if (!meant.isEmpty() && !meant.equals(names)) {
                throw new IllegalArgumentException(
                        prefix + name + " must list each field's name on its own, with nothing around it, not "
                                + listOf(names) + "; did you mean " + listOf(meant) + "?");
            }
        }
        return names;
    }

    /** A table of fields, each with one value or a list of them. It is empty if it is left out. */
    Map<String, List<String>> valuesByField(String name) {
        String expected =
                "fields with their values in quotes, such as { type = \"save\" } or { type = [\"play\", \"save\"] }";
        if (node.has(name) && !node.get(name).isObject()) {
            throw wrong(name, expected);
        }
        Map<String, List<String>> byField = new TreeMap<>();
        for (Map.Entry<String, JsonNode> field : node.path(name).properties()) {
            List<JsonNode> values =
                    field.getValue().isArray() ? field.getValue().valueStream().toList() : List.of(field.getValue());
            if (!values.stream().allMatch(JsonNode::isString)) {
                throw wrong(name, expected);
            }
            byField.put(
                    field.getKey(),
                    values.stream().map(JsonNode::stringValue).distinct().toList());
        }
        return byField;
    }

    static String listOf(List<String> names) {
        return names.stream().map(Json.MAPPER::writeValueAsString).collect(Collectors.joining(", ", "[", "]"));
    }

    <E extends Enum<E>> @Nullable E choice(String name, Class<E> type) {
        return choice(name, Arrays.asList(type.getEnumConstants()));
    }

    <E extends Enum<E>> @Nullable E choice(String name, List<E> choices) {
        String expected = choices.stream()
                .map(choice -> "\"" + choice.name().toLowerCase(Locale.ROOT) + "\"")
                .collect(Collectors.joining(" or "));
        return read(
                name,
                expected,
                value -> value.stringValueOpt()
                        .flatMap(text -> choices.stream()
                                .filter(choice -> choice.name().equalsIgnoreCase(text))
                                .findAny()));
    }

    /** False if it is left out. */
    boolean isOn(String name) {
        return Objects.requireNonNullElse(read(name, "true or false", JsonNode::booleanValueOpt), false);
    }

    boolean isOff(String name) {
        return node.has(name) && !isOn(name);
    }

    private <T> @Nullable T read(String name, String expected, Function<JsonNode, Optional<T>> convert) {
        return node.has(name) ? convert.apply(node.get(name)).orElseThrow(() -> wrong(name, expected)) : null;
    }

    private IllegalArgumentException wrong(String name, String expected) {
        return new IllegalArgumentException(prefix + name + " must be " + expected + ", not " + node.get(name));
    }

    /** The known settings, and the tables that hold them. */
    private Stream<String> paths() {
        return Stream.concat(known.stream(), known.stream().map(path -> path.replaceFirst("\\..*", "")))
                .distinct();
    }

    private String suggestion(String name) {
        String typed = name.toLowerCase(Locale.ROOT);
        return paths().filter(path -> distance(typed, leaf(path)) <= Math.min(MOST_TYPOS, typed.length() / 2))
                .min(Comparator.comparingInt((String path) -> distance(typed, leaf(path)))
                        .thenComparing(path -> !path.equals(prefix + leaf(path))))
                .map(path -> "; did you mean " + placed(path) + "?")
                .orElse("; the settings are " + String.join(", ", known));
    }

    private String placed(String path) {
        if (path.equals(prefix + leaf(path))) {
            return path;
        }
        return path
                + (path.contains(".") ? ", under [" + path.replaceFirst("\\..*", "") + "]" : ", above the first table");
    }

    private static String leaf(String path) {
        return path.substring(path.lastIndexOf('.') + 1);
    }

    /** Levenshtein's. */
    private static int distance(String a, String b) {
        int[] above = IntStream.rangeClosed(0, b.length()).toArray();
        for (int i = 0; i < a.length(); i++) {
            int[] row = new int[above.length];
            row[0] = i + 1;
            for (int j = 0; j < b.length(); j++) {
                int replace = above[j] + (a.charAt(i) == b.charAt(j) ? 0 : 1);
                row[j + 1] = Math.min(replace, Math.min(above[j + 1], row[j]) + 1);
            }
            above = row;
        }
        return above[b.length()];
    }
}
