package hushcount.server.read.keys;

import hushcount.formats.Json;
import hushcount.privacy.WatchList;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Room;
import hushcount.wire.EventRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/**
 * The body of a request for many keys. It is read twice, first for its options and then for its keys, because the
 * minute decides how keys are encoded and may come after them.
 */
public final class KeyListBody {
    private static final int MOST_MEMBERS = 16;
    private static final String KEYS = "keys";
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(8192)
                    .maxNameLength(1024)
                    .maxNestingDepth(8)
                    .build())
            .build();

    private final byte[] body;
    private final Set<String> members = new HashSet<>();
    private final List<String> optionNames;
    private final Map<String, String> options = new HashMap<>();
    private @Nullable List<String> groupBy;
    private int size;
    private Map<String, String> firstKey = Map.of();

    private Function<String, List<String>> valuesOfField = _ -> List.of();

    private Set<String> noLabels = Set.of();

    private KeyListBody(byte[] body, List<String> optionNames) {
        this.optionNames = optionNames;
        this.body = body;
    }

    public static KeyListBody parse(byte[] body, List<String> optionNames) {
        if (!EventRules.isWellFormed(body, 0, body.length)) {
            throw new Refusal(400, "The body is not valid UTF-8.");
        }
        KeyListBody parsed = new KeyListBody(body, optionNames);
        return parsed.read(parsed::readOptions);
    }

    /** Asks for one row: the sum over the keys that a query's parameters stand for. */
    public static KeyListBody ofSum(Map<String, String> query) {
        KeyListBody sum = parse(Json.write(Map.of(KEYS, List.of(query), "group_by", query.keySet())), List.of());
        sum.refuseAsLabels(query.keySet());
        return sum;
    }

    /** These names are meant to narrow a key. As mere labels, they would head the figure of all events. */
    public void refuseAsLabels(Set<String> names) {
        noLabels = names;
    }

    /** Takes the values of key fields that group_by names and keys leave out. It gives none for any other name. */
    public void spreadOver(Function<String, List<String>> values) {
        Map<String, List<String>> found = new HashMap<>();
        valuesOfField = name -> found.computeIfAbsent(name, values);
    }

    /** The members that are given, of those that {@link #parse} allowed. */
    public Map<String, String> options() {
        return options;
    }

    public int bytes() {
        return body.length;
    }

    /** Its keys as they are given. One may stand for many of the catalogue's items. */
    public int size() {
        return size;
    }

    public @Nullable List<String> groupBy() {
        return groupBy;
    }

    private <T> T read(Function<JsonParser, T> pass) {
        try (JsonParser json = FACTORY.createParser(ObjectReadContext.empty(), body)) {
            require(json.nextToken() == JsonToken.START_OBJECT, "The body must be a JSON object with \"keys\".");
            return pass.apply(json);
        } catch (StreamConstraintsException e) {
            throw new Refusal(400, "The body is nested too deeply, or has text longer than 1,024 bytes.");
        } catch (JacksonException e) {
            throw new Refusal(400, "The body is not valid JSON: " + Json.explain(e));
        }
    }

    private KeyListBody readOptions(JsonParser json) {
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            require(members.add(name), "The body gives \"" + name + "\" twice.");
            json.nextToken();
            switch (name) {
                case "group_by" -> groupBy = readNames(json);
                case KEYS -> countKeys(json);
                default -> {
                    require(
                            optionNames.contains(name),
                            "The body has \"" + name + "\", but takes only keys, " + String.join(", ", optionNames)
                                    + " and group_by.");
                    options.put(name, text(json, name));
                }
            }
        }
        require(json.nextToken() == null, "More follows the body's closing brace.");
        require(members.contains(KEYS), "The body needs \"keys\".");
        return this;
    }

    private static List<String> readNames(JsonParser json) {
        String rule = "\"group_by\" must be an array of up to " + MOST_MEMBERS / 2 + " different names.";
        require(json.isExpectedStartArrayToken(), rule);
        List<String> names = new ArrayList<>();
        while (json.nextToken() != JsonToken.END_ARRAY) {
            String name = text(json, "group_by");
            require(names.size() < MOST_MEMBERS / 2 && !names.contains(name), rule);
            names.add(name);
        }
        return names;
    }

    private void countKeys(JsonParser json) {
        String rule = "\"keys\" must be an array of objects.";
        require(json.isExpectedStartArrayToken(), rule);
        while (json.nextToken() != JsonToken.END_ARRAY) {
            require(json.isExpectedStartObjectToken(), rule);
            if (size == 0) {
                firstKey = skipToEnd(json);
            } else {
                json.skipChildren();
            }
            requireRoom(++size);
        }
    }

    /** Returns the object's members, or more of them than any key has. */
    private static Map<String, String> skipToEnd(JsonParser json) {
        Map<String, String> members = new HashMap<>();
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            json.nextToken();
            if (members.size() <= MOST_MEMBERS) {
                members.put(name, json.getValueAsString(""));
            }
            json.skipChildren();
        }
        return members;
    }

    /** The fields by which its first key is read. Those that only group_by names count if nothing but a rollup has them. */
    public Set<String> fieldsOfFirstKey(Release day, Catalogue catalogue) {
        Set<String> given = new HashSet<>(firstKey.keySet());
        given.removeIf(name -> groupNames().contains(name)
                && !name.equals(WatchList.FIELD)
                && !day.fields().contains(name)
                && !Catalogue.DETAILS.contains(name));
        Set<String> spread = new HashSet<>(given);
        groupNames().stream().filter(day.fields()::contains).forEach(spread::add);
        return day.keys().onlySourceOf(spread, catalogue).isPresent() ? spread : given;
    }

    /**
     * The fields of the rollup whose releases answer. There are none if items do, because group_by divides what the rollup counts
     * whole, or because its filter leaves the key out.
     */
    public Set<String> answeringFields(Release day, Catalogue catalogue) {
        Set<String> own = fieldsOfFirstKey(day, catalogue);
        Set<String> divided = new HashSet<>(own);
        groupNames().stream().filter(name -> !firstKey.containsKey(name)).forEach(divided::add);
        boolean isSlow = day.keys()
                .namedBy(own)
                .filter(rollup -> rollup.minutesPerRelease() > 1)
                .isPresent();
        boolean isDividedByColumn =
                Catalogue.DETAILS.stream().anyMatch(column -> divided.contains(column) && !own.contains(column));
        return isSlow && !isDividedByColumn ? day.keys().unlessFilteredOut(divided, firstKey) : Set.of();
    }

    private List<String> groupNames() {
        return groupBy == null ? List.of() : groupBy;
    }

    public static void requireRoom(int keys) {
        if (keys > Room.MOST_KEYS) {
            throw new Refusal(
                    413,
                    "A look-up takes at most 250,000 keys. Sums of separate look-ups add up, as do their variances.");
        }
    }

    public KeyList keysOf(Release release, KeyCompletion completion, Room room) {
        KeyList keys = new KeyList(release, completion, groupNames(), noLabels, room);
        forEachKey(keys::add);
        if (keys.needsItems()) {
            keys.restartByItems();
            forEachKey(keys::add);
        }
        keys.finish();
        return keys;
    }

    private void forEachKey(Consumer<Map<String, String>> action) {
        read(json -> {
            while (!KEYS.equals(json.nextName())) {
                json.nextToken();
                json.skipChildren();
            }
            json.nextToken();
            for (int index = 0; json.nextToken() != JsonToken.END_ARRAY; index++) {
                try {
                    spread(readMembers(json), action);
                } catch (Refusal e) {
                    throw size == 1 ? e : e.saying("keys[" + index + "]: " + e.getMessage());
                }
            }
            return this;
        });
    }

    /** A key that lacks a key field which group_by names stands for itself with each of that field's values. */
    private void spread(Map<String, String> key, Consumer<Map<String, String>> action) {
        for (String name : groupNames()) {
            List<String> values = key.containsKey(name) ? List.of() : valuesOfField.apply(name);
            for (String value : values) {
                Map<String, String> narrower = new HashMap<>(key);
                narrower.put(name, value);
                spread(narrower, action);
            }
            if (!values.isEmpty()) {
                return;
            }
        }
        action.accept(key);
    }

    private static Map<String, String> readMembers(JsonParser json) {
        Map<String, String> values = new HashMap<>();
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            json.nextToken();
            if (values.put(name, text(json, name)) != null) {
                throw new Refusal(400, "The key gives \"" + name + "\" twice.");
            }
            require(values.size() <= MOST_MEMBERS, "The key has too many fields.");
        }
        return values;
    }

    private static String text(JsonParser json, String name) {
        if (!json.hasToken(JsonToken.VALUE_STRING) && !json.hasToken(JsonToken.VALUE_NUMBER_INT)) {
            throw new Refusal(400, "\"" + name + "\" must be text.");
        }
        return json.getString();
    }

    private static void require(boolean condition, String detail) {
        if (!condition) {
            throw new Refusal(400, detail);
        }
    }
}
